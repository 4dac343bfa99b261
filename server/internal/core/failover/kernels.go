package failover

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A death needs the word of every front and every successor, and their daemons may be stopped. To wait for
// those would hang clients, and to go without could end a living gateway's. So a front asks their kernels.

// An Errand is for the kernel of a ward: a front whose daemon cannot see a grace period out.
// That sends the gateway a heartbeat, or stops vouching for it.
type Errand struct {
	Front   fleet.Front
	Gateway steering.Peer
	Refuse  bool
}

// LongAgo is the age of what a kernel does not remember.
const LongAgo = Never / 2

// A WardsReply answers an Errand.
type WardsReply struct {
	Front   netip.Addr
	Gateway steering.Peer
	Heard   time.Duration // ago, at least
	Refuses bool
}

// A Question asks a gate when a client last showed it that an unheard gateway serves. With no About, any gateway will do.
type Question struct{ Gate, About netip.Addr }

// A GatesReply answers a Question.
type GatesReply struct {
	Question
	Proof, Hearsay time.Duration // ago, at least
}

// Replies answer the errands and questions of the last [Hearing].
type Replies struct {
	Wards []WardsReply
	Gates []GatesReply
}

// Hear takes the replies for the next round.
func (d *Detector) Hear(r Replies) { d.replies = r }

// A ward is what is known of one, since a gateway was marked as unheard.
type ward struct {
	replies int
	missed  int // rounds since the last
	refused int // rounds since it stopped vouching
}

// tendWards plans the errands about g, and returns the wards that confirm the next step of its death.
func (s *gate) tendWards(g fleet.Gateway, m fleet.Members, e Evidence, replies []WardsReply, h *Hearing) (confirming []string) {
	if !g.Down() || g.Incarnation == fleet.Missing {
		s.wards = nil
		return nil
	}
	wards := map[string]ward{}
	for _, f := range m.Fronts {
		// One whose daemon has restarted stays a ward, for it may keep doing so.
		w, known := s.wards[f.Name]
		if r, counts := e.Fronts[f.Name]; !known && (!counts || r != nil && !slices.Contains(r.Unsure, g.Peer)) {
			continue
		}
		if w.missed++; w.refused > 0 {
			w.refused++
		}
		for _, r := range replies {
			if r.Front != f.Addr {
				continue
			}
			s.heedSign(r.Heard)
			if w.replies, w.missed, w.refused = w.replies+1, 0, max(w.refused, 1); !r.Refuses {
				w.refused = 0
			}
		}
		wards[f.Name] = w
		h.Errands = append(h.Errands, Errand{f, g.Peer, g.Life == fleet.Dying})
		if g.Life == fleet.Dying && w.refused > rounds(LeaseOver) ||
			g.Life == fleet.Alive && w.replies > rounds(UnheardAfter+LateAnswer) && w.missed == 0 {
			confirming = append(confirming, f.Name)
		}
	}
	s.wards = wards
	return confirming
}

// heedSign has the grace period run from a sign that is so old, unless it began later.
func (s *gate) heedSign(age time.Duration) {
	undone := s.graced - (rounds(age)+1)*int(Usual)
	if undone <= 0 {
		return
	}
	s.graced, s.unreported = s.graced-undone, max(s.unreported-undone, 0)
	for name := range s.heardBy {
		s.heardBy[name] -= undone
	}
}

// heedGates takes their replies about one gateway, and reports whether they have hearsay.
func (s *gate) heedGates(replies []GatesReply) (hearsay bool) {
	for _, r := range replies {
		s.heedSign(r.Proof)
		// A straggler gives that all the time. What is from before the mark may be from before a crash.
		hearsay = hearsay || r.Hearsay < leastHearsay && rounds(r.Hearsay) < s.marked
	}
	return hearsay
}

// freshSign is how long after a gate's last sign it is asked whose that was.
const freshSign = time.Minute

// questions asks every gate whether it has seen anybody, and only those that have about each of the unheard.
func (d *Detector) questions(m fleet.Members, heard []steering.Peer) (all []Question) {
	unheard := m.Addrs(func(g fleet.Gateway) bool { return g.Life == fleet.Alive && g.Unheard != 0 && !g.SurelyDrained() })
	if len(unheard) == 0 {
		return nil
	}
	for _, p := range heard {
		all = append(all, Question{Gate: p.Addr})
	}
	for _, r := range d.replies.Gates {
		if !r.About.IsValid() && min(r.Proof, r.Hearsay) < freshSign {
			for _, addr := range unheard {
				all = append(all, Question{r.Gate, addr})
			}
		}
	}
	return all
}

// sortReplies returns them by the gateway that they are about, and notes which gates give any. One of an earlier release does not.
func (d *Detector) sortReplies() (map[steering.Peer][]WardsReply, map[netip.Addr][]GatesReply) {
	wards, gates, telling := map[steering.Peer][]WardsReply{}, map[netip.Addr][]GatesReply{}, map[netip.Addr]int{}
	for _, r := range d.replies.Wards {
		wards[r.Gateway] = append(wards[r.Gateway], r)
	}
	for addr, left := range d.telling {
		if left > 1 {
			telling[addr] = left - 1
		}
	}
	for _, r := range d.replies.Gates {
		gates[r.About], telling[r.Gate] = append(gates[r.About], r), rounds(UnheardAfter)
	}
	d.telling = telling
	return wards, gates
}

// cannotSpeak reports whether neither g's agent nor its gate would tell of a client's proof.
func (d *Detector) cannotSpeak(e Evidence) func(fleet.Gateway) bool {
	return func(g fleet.Gateway) bool { return slices.Contains(e.Away, g.Name) && d.telling[g.Addr] == 0 }
}
