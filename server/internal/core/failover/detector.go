package failover

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Detector is one front's failure detector. It counts rounds, not time, so a
// front that is paused or short of CPU is slower to accuse, never quicker.
type Detector struct {
	grace int
	gates map[steering.Peer]gate
}

type gate struct {
	missed       int   // rounds in a row
	graced       int   // rounds of its grace period that have passed
	refused      int   // rounds since this front stopped vouching for it
	mark         int64 // the store's, if that has it as unheard
	marked       int   // rounds since that mark appeared
	answered     bool
	accepts      bool
	everAnswered bool
}

// An Answer is a gate's reply to a heartbeat.
type Answer struct {
	steering.Peer
	Stranger bool // it would drop what this front tunnels to it
}

// A Report is what a front tells the others, through the store.
type Report struct {
	Silent  []steering.Peer `json:",omitempty"` // for [UnheardAfter]
	Overdue []steering.Peer `json:",omitempty"` // for the grace period too
	Fenced  []steering.Peer `json:",omitempty"` // dying, and any lease from this front has run out
	Unsure  []steering.Peer `json:",omitempty"` // they have never answered this daemon, which has only just begun to ask
}

// Equal reports whether r and other say the same.
func (r Report) Equal(other Report) bool {
	return slices.Equal(r.Silent, other.Silent) && slices.Equal(r.Overdue, other.Overdue) &&
		slices.Equal(r.Fenced, other.Fenced) && slices.Equal(r.Unsure, other.Unsure)
}

// A Hearing is the outcome of a round.
type Hearing struct {
	Report
	Ping     []steering.Peer // the gates to send the next heartbeat to
	Heard    []steering.Peer // those that answered the last
	Suspects []steering.Peer // those that have been silent for a second
	Refusing []steering.Peer // those that answer, but would drop what this front tunnels
	Recent   []steering.Peer // the overdue that no successor has had time to speak for
	Many     bool            // so many are silent that no grace period is running
	Welcome  bool            // every gate that answers accepts this front's tunnel
}

func rounds(d time.Duration) int { return int((d + Round - 1) / Round) }

// NewDetector returns a detector that allows an unheard gateway the given grace period.
func NewDetector(grace time.Duration) *Detector { return &Detector{grace: rounds(grace)} }

// Round takes the answers to the last heartbeats. The front must already have
// stopped vouching for the gateways that m says are dying.
//
// A gateway that is missing from a wiped store holds up its restoration. So it gets
// no grace if vacant says that this front knows it to have no clients. But a drain may
// have been undone since, so that counts only if nobody remembers otherwise, or yet may.
func (d *Detector) Round(m fleet.Members, answers []Answer, vacant func(fleet.Gateway) bool) Hearing {
	d.count(m, answers)
	awaited := slices.ContainsFunc(m.Gateways, func(g fleet.Gateway) bool {
		return g.Incarnation == fleet.Missing && g.Life == fleet.Alive && g.Mode != fleet.Drained
	})
	spent := func(g fleet.Gateway) bool {
		doubtful := g.Mode == fleet.Drained && (g.Disputed || awaited)
		return g.Incarnation == fleet.Missing && d.silent(g) && !doubtful && vacant(g)
	}
	h := Hearing{Welcome: true, Many: TooMany(m, func(g fleet.Gateway) bool { return d.silent(g) && !spent(g) })}
	// One that has only just come to its notice may turn out to be silent too.
	unsure := TooMany(m, func(g fleet.Gateway) bool { return (d.silent(g) || !d.gates[g.Peer].everAnswered) && !spent(g) })
	for _, g := range m.Gateways {
		state, watched := d.gates[g.Peer]
		switch {
		case !watched:
		case g.Life == fleet.Alive:
			if state.graced++; h.Many || !d.silent(g) {
				state.graced = 0
			}
			d.gates[g.Peer] = state
			h.note(g, state, state.graced > d.grace && !unsure || spent(g))
		case state.refused > rounds(LeaseOver):
			h.Fenced = append(h.Fenced, g.Peer)
		}
	}
	return h
}

func (d *Detector) silent(g fleet.Gateway) bool {
	return g.Life == fleet.Alive && d.gates[g.Peer].missed >= rounds(UnheardAfter)
}

func (d *Detector) count(m fleet.Members, answers []Answer) {
	latest := make(map[steering.Peer]Answer, 2*len(answers))
	for _, a := range answers {
		latest[a.Peer], latest[steering.Peer{Addr: a.Addr, Incarnation: fleet.Missing}] = a, a
	}
	gates := make(map[steering.Peer]gate, len(m.Gateways))
	for _, g := range m.Gateways {
		if g.Life == fleet.Dead || g.Incarnation == fleet.NeverBooted {
			continue
		}
		state, asked := d.gates[g.Peer]
		a, answered := latest[g.Peer]
		switch state.answered = answered; {
		case g.Life == fleet.Dying:
			state.refused++
		case answered:
			state.missed, state.accepts, state.everAnswered = 0, !a.Stranger, true
		case asked:
			state.missed++
		}
		if state.marked++; g.Unheard == 0 || g.Unheard != state.mark {
			state.mark, state.marked = g.Unheard, 0
		}
		gates[g.Peer] = state
	}
	d.gates = gates
}

func (h *Hearing) note(g fleet.Gateway, state gate, overdue bool) {
	p := g.Peer
	h.Ping = append(h.Ping, p)
	if state.answered {
		h.Heard = append(h.Heard, p)
	}
	if state.missed >= rounds(time.Second) {
		h.Suspects = append(h.Suspects, p)
	} else if !state.accepts {
		h.Welcome = false
		if state.everAnswered {
			h.Refusing = append(h.Refusing, p)
		}
	}
	// A drained gateway has nothing to take over. If every front reported each reboot of a roll, that would be most of the store's writes.
	if state.missed >= rounds(UnheardAfter) && (overdue || g.Mode != fleet.Drained || !g.Current()) {
		h.Silent = append(h.Silent, p)
	}
	if !state.everAnswered && state.missed > 0 && state.missed < rounds(UnheardAfter) && g.Mode != fleet.Drained {
		h.Unsure = append(h.Unsure, p)
	}
	if overdue {
		h.Overdue = append(h.Overdue, p)
	}
	// Nobody succeeds a gateway that is drained, and nobody need succeed one that is missing from a wiped store.
	if overdue && state.marked < rounds(LeastUnheard) && g.Mode != fleet.Drained && g.Incarnation != fleet.Missing {
		h.Recent = append(h.Recent, p)
	}
}

// TooMany reports whether more than a tenth of the gateways, and more than one, are unheard.
// Then the network is the likelier culprit. The drained and the dead do not count.
func TooMany(m fleet.Members, unheard func(fleet.Gateway) bool) bool {
	var all, lost int
	for _, g := range m.Gateways {
		if g.Life == fleet.Alive && !g.SurelyDrained() && g.Incarnation != fleet.NeverBooted {
			if all++; unheard(g) {
				lost++
			}
		}
	}
	return lost > 1 && lost*10 > all
}
