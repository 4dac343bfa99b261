package handoff

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A client behind a cut looks just like a forged SYN, so a drain can neither wait for a handshake nor
// give it up. So one that is still unfinished soon after its bucket has left goes in a follow-up, as an
// Opening: its numbers and options, with no socket. The owner's gate keeps that, and reports the client's
// answer. Only then is a socket made and given to a worker, in a handoff from the owner to itself.

type (
	// KeepOpening has the gate keep the answer to a handshake from the kernel, and note it.
	KeepOpening struct{ steering.Opening }

	// ForgetOpening undoes that. The kernel is still not to finish it, though it may have made its cookie.
	ForgetOpening struct{ steering.OpeningKey }

	// ReadAcks takes those notes, and is answered by Acknowledged.
	ReadAcks struct{}

	// Acknowledged names the kept handshakes whose clients have answered, and those that they have reset.
	Acknowledged struct{ Keys, Reset []steering.OpeningKey }

	// Establish makes a dormant socket, as the listener of Like would have. It is answered by Restored.
	Establish struct {
		Handoff ID
		Opening steering.Opening
		Like    WorkerID
	}
)

func (KeepOpening) action()   {}
func (ForgetOpening) action() {}
func (ReadAcks) action()      {}
func (Establish) action()     {}

// openingsOf returns every handshake that e's client may believe in, or none if they are not known.
func (n *Node) openingsOf(e *entry) []steering.Opening {
	own, known := n.opening(e.flow)
	if e.greeted && !known {
		return nil // it may have just finished here
	}
	if known && n.now < own.Sent+handshakeLife && e.openingAt(own.Seq) < 0 {
		own.Doubtful = e.doubtful || len(e.openings) > 0
		return append(slices.Clip(e.openings), own)
	}
	return e.openings
}

func (n *Node) canMoveOpenings(e *entry) bool {
	return !n.mustFinishHere(e) && len(n.openingsOf(e)) > 0
}

// mustFinishHere reports whether e's server takes no connection from an agent, so that no owner could finish its handshake.
func (n *Node) mustFinishHere(e *entry) bool {
	service := e.flow.Service
	listens := func(w *worker) bool { return w.port == service.Port() && w.listensAt(service.Addr()) }
	if len(e.openings) > 0 || slices.ContainsFunc(n.workers, func(w *worker) bool { return listens(w) && !w.stationary }) {
		return false
	}
	return slices.ContainsFunc(n.workers, listens) || slices.Contains(n.openPorts, service.Port()) ||
		n.now < n.relinkBy // its worker has yet to say
}

func (e *entry) openingAt(seq uint32) int {
	return slices.IndexFunc(e.openings, func(o steering.Opening) bool { return o.Seq == seq })
}

func (n *Node) mayBeAnswered(o steering.Opening) bool { return n.now < o.Sent+handshakeLife }

// tendOpenings takes a handshake that has no connection. It reports whether that needs no socket to go on.
func (n *Node) tendOpenings(e *entry, seen KernelState) bool {
	b := e.bucket
	if len(e.openings) > 0 {
		_, known := n.opening(e.flow)
		e.greeted = known || seen == HalfOpen || e.greeted && n.now < e.cookie
	}
	kept := slices.ContainsFunc(e.openings, n.mayBeAnswered)
	switch {
	case !kept && seen != HalfOpen && e.cookie == 0:
		return false
	case e.route.Kind == steering.Local && !b.awaiting && n.now >= b.fullUntil && n.canMoveOpenings(e):
		b.hasOpenings = b.hasOpenings || kept || n.now >= b.leftAt+finishingFor
		return true
	case kept && b.awaiting && e.openingAt(e.acked) >= 0:
		return true // its client has answered, and it is only that wait which keeps it from its owner
	}
	return kept && !n.overdue(e)
}

// On the source.

// demandForOpenings has an owner refuse the follow-up if it has no worker to finish them. It cannot say so later, for the
// Prepare takes them from this kernel. What this gateway lacks too is not asked for.
func (s *source) demandForOpenings(b *bucket) (demand []Demand) {
	if !b.hasOpenings {
		return nil
	}
	for _, e := range b.entries {
		if service := e.flow.Service; e.state == handshaking && !slices.Contains(s.announced, service) && s.canMoveOpenings(e) {
			if s.announced = append(s.announced, service); s.hasWorker(service.Port()) {
				demand = append(demand, Demand{Port: service.Port(), VIP: service.Addr()})
			}
		}
	}
	return demand
}

// holdOpenings lets no more packets reach the handshakes that a follow-up may take.
func (s *source) holdOpenings(b *bucket) {
	if !b.hasOpenings {
		return
	}
	b.hasOpenings = false
	room := min(s.room, s.roomForOpenings())
	for _, e := range b.entries {
		if e.state != handshaking || !slices.Contains(s.announced, e.flow.Service) || !s.canMoveOpenings(e) {
			continue
		}
		if room--; room < 0 {
			b.fullUntil = s.now + 2*handshakeTimeout
			return
		}
		s.routeFlow(e, steering.Route{Kind: steering.InHandoff, Slot: s.slot})
		s.unfinished = append(s.unfinished, movingHandshake{entry: e})
	}
}

// A movingHandshake is one that a follow-up has held.
type movingHandshake struct {
	*entry
	own bool // this kernel has answered its SYN
}

// packOpenings pins those that have finished meanwhile. It takes the rest from the kernel for good, since no cookie can be withdrawn.
func (s *source) packOpenings() (all []steering.Opening) {
	held := s.unfinished
	s.unfinished = nil
	for _, m := range held {
		sent := s.openingsOf(m.entry)
		if m.state != handshaking || len(sent) == 0 {
			if m.live() {
				s.pin(m.entry)
			}
			continue
		}
		if m.own = len(sent) > len(m.openings); m.own {
			s.keepOpening(m.entry, sent[len(sent)-1])
		}
		s.unfinished, all = append(s.unfinished, m), append(all, sent...)
	}
	for i := range all {
		all[i].Sent = min(all[i].Sent-s.now, 0)
	}
	return all
}

func (s *source) holdsOpening(e *entry) bool {
	return e.route.Kind == steering.InHandoff && slices.ContainsFunc(s.unfinished, func(m movingHandshake) bool { return m.entry == e })
}

var finishedLate = reason.Handshake.Because("a handshake finished as it was leaving")

// openingsStand is false if a segment that was past the gate at the hold has finished one here.
func (s *source) openingsStand() bool {
	stand := true
	for _, m := range s.unfinished {
		if _, known := s.opening(m.flow); m.own && !known && m.state == handshaking {
			s.become(m.entry, unattended)
		}
		stand = stand && m.state == handshaking
	}
	return stand
}

func (s *source) giveUpOpenings() {
	for _, m := range s.unfinished {
		s.do(Destroy{[]steering.Flow{m.flow}})
		s.become(m.entry, gone)
	}
}

// On the owner.

// reserveOpenings allows for every straggler that the source has.
func (t *target) reserveOpenings() {
	spare := min(maxOpenings-t.openings, t.roomForOpenings())
	for _, other := range t.targets {
		spare -= other.room
	}
	for _, e := range t.parts[0].entries {
		if e.heldBy(t.peer.Addr) && t.room < spare {
			t.room++
		}
	}
}

// keepOpenings takes those of a Prepare, whose flows are fenced.
func (t *target) keepOpenings(all []steering.Opening) {
	for _, o := range all {
		if e := t.bucketOf(o.Flow).entry(o.Flow); e != nil && e.route.Kind == steering.InHandoff && e.route.Slot == t.slot && !e.lent {
			o.Sent += t.now
			o.Doubtful = o.Doubtful || e.bucket.route.Quiet
			t.keepOpening(e, o)
		}
	}
}

func (n *Node) keepOpening(e *entry, o steering.Opening) {
	n.do(KeepOpening{o})
	n.addOpening(e, o)
}

func (n *Node) addOpening(e *entry, o steering.Opening) {
	e.openings = append(e.openings, o)
	n.openings++
	e.born, e.until, e.askedAt = n.now, n.now+handshakeTimeout, 0
	n.become(e, handshaking)
}

// recallOpenings is for a new agent.
func (n *Node) recallOpenings(all []steering.Opening) {
	for _, o := range all {
		if e := n.entryFor(o.Flow); e != nil {
			n.addOpening(e, o)
		} else {
			n.do(ForgetOpening{o.Key()})
		}
	}
}

// dropOpenings does nothing while e is still a handshake, or a handoff may yet leave it one.
func (l *ledger) dropOpenings(e *entry) {
	if e.state == handshaking || e.route.Kind == steering.InHandoff {
		return
	}
	for _, o := range e.openings {
		l.do(ForgetOpening{o.Key()})
	}
	l.openings -= len(e.openings)
	e.openings = nil
}
