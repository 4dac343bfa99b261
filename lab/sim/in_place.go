package sim

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// This file is in_place.go of server/internal/daemon/agent and of internal/worker, over a model of server/internal/kernel/peek.

// inPlaceSeeds is the first seed whose workers lend quiet groups in place. Like GroupSeeds, it can be added to any other.
const inPlaceSeeds = 1 << 56

const lendPatience, unplugPatience = 50 * ms, time.Second

// A shortcut is a step of these that a planted bug leaves out.
type shortcut string

const (
	noSecondLook shortcut = "the worker's word that it is quiet"
	noUnplugging shortcut = "a worker that only says it has unplugged, and an agent that believes it"
	noGivingUp   shortcut = "an agent that leaves a silent worker's sockets alone"
	noNote       shortcut = "no note of a socket that was given up"
)

// isFound reports whether a lookup of its addresses leads to it.
func (s *socket) isFound() bool { return s.state == handoff.Open }

func (s *socket) isQuiet() bool {
	return s.isFound() && !s.repair && !s.eof && !s.closed && s.read == s.received && !s.outstanding() && s.unsent == writing{s.written, false}
}

func allQuiet(sockets []*socket) bool {
	return !slices.ContainsFunc(sockets, func(s *socket) bool { return !s.isQuiet() })
}

// lendInPlace reports whether it has.
func (g *group) lendInPlace(cargo []int) bool {
	loan, sockets := g.loan(), g.sockets()
	if g.inPlace = g.mayKeep && !sockets[0].conn.big && allQuiet(sockets); g.inPlace {
		g.worker.link.answer(loan.Handoff, nil, func(a *agent) (handoff.Answered, bool) { return a.hearKept(loan, sockets, cargo) })
	}
	return g.inPlace
}

func (a *agent) hearKept(loan handoff.Loan, sockets []*socket, cargo []int) (_ handoff.Answered, wanted bool) {
	b, answer := a.borrowed[keyOf(loan)], handoff.Answered{Loan: loan}
	switch {
	case b == nil || b.lender != loan.Worker || b.fds != nil || b.kept != nil:
		return answer, false
	case !slices.Equal(legsOf(sockets), b.legs):
		answer.Declined = reason.Socket.Because("its worker lent other sockets")
	default:
		b.kept, b.cargo = sockets, cargo
	}
	return answer, true
}

// awaitReplies asks a worker about each of n groups, and calls done when all have replied, or it is too late.
func (a *agent) awaitReplies(n int, patience time.Duration, ask func(i int, reply func() (inTime bool)), done func()) {
	missing, over := n, false
	end := func() {
		if !over {
			over = true
			done()
		}
	}
	for i := range n {
		ask(i, func() bool {
			if missing--; missing == 0 {
				a.later(0, end)
			}
			return !over
		})
		if a.burnFuse(); a.dead {
			return
		}
	}
	if n == 0 {
		end()
		return
	}
	a.later(oneOf(&a.clock, patience/50, patience), end) // as when a link is lost, or the host is slow
}

// readInPlace makes the snapshots of the groups that are quiet, and asks for the others' descriptors.
func (a *agent) readInPlace(d handoff.Dump, all []*borrowed, results []handoff.Result, then func()) {
	var busy []int
	for i, b := range all {
		if b.kept == nil {
			continue
		}
		snap := snapshot{cargo: b.cargo}
		for _, s := range b.kept {
			if snap.sockets = append(snap.sockets, *s); s.isFound() {
				s.mark = d.Handoff
			}
		}
		if allQuiet(b.kept) {
			results[i].Snapshot = a.pack(snap)
		} else if a.plant.shortcut == noSecondLook {
			for j := range snap.sockets { // its queues were not read
				snap.sockets[j].read = snap.sockets[j].received
			}
			results[i].Snapshot = a.pack(snap)
		} else {
			busy, results[i].Failed = append(busy, i), reason.Socket.Because("its worker did not lend it in time")
		}
	}
	a.awaitReplies(len(busy), lendPatience, func(i int, reply func() bool) {
		loan, b := d.Loans[busy[i]], all[busy[i]]
		a.links[loan.Worker].tell(nil, func(w *worker) {
			g := w.group(loan.Socket)
			if g == nil || !g.inPlace || g.handoff != loan.Handoff {
				return
			}
			fds := g.sockets()
			g.inPlace = false
			w.link.call(fds, func(a *agent) {
				if !reply() || slices.ContainsFunc(fds, func(s *socket) bool { return s.broken }) {
					a.close(fds...)
					return
				}
				a.activity[LentAfterAll]++
				b.fds, b.kept = fds, nil
			})
		})
	}, then)
}

func (a *agent) thawInPlace(sockets []*socket) {
	for _, s := range sockets {
		if s.isFound() {
			s.mark = 0
			s.send(false)
		}
	}
}

// unplug is what a worker does first when it releases a group.
func (g *group) unplug() {
	if w := g.worker; g.inPlace && w.plant.shortcut == noUnplugging {
		w.dup(g.sockets()...)
	} else if g.inPlace {
		for _, s := range g.sockets() {
			s.discard()
		}
	}
}

func (a *agent) releaseInPlace(all []settlement, then func()) {
	confirmed := make([]bool, len(all))
	a.awaitReplies(len(all), unplugPatience, func(i int, reply func() bool) {
		a.activity[MovedInPlace]++
		all[i].link.tell(nil, func(w *worker) {
			w.release(all[i].Loan)
			if !w.dead {
				w.link.call(nil, func(*agent) { confirmed[i] = reply() })
			}
		})
	}, func() {
		for i, s := range all {
			if confirmed[i] && (a.plant.shortcut == noUnplugging || !slices.ContainsFunc(s.kept, (*socket).isFound)) || a.plant.shortcut == noGivingUp {
				continue
			}
			a.activity[NotUnplugged]++
			a.oneByOne(s.kept, func(s *socket) {
				s.noted = a.plant.shortcut != noNote
				if s.isFound() {
					s.reset()
				}
			})
		}
		if !a.dead {
			then()
		}
	})
}

// givenUpInPlace goes by the gate's notes alone, as the agent must.
func (s *socket) givenUpInPlace(id handoff.ID) bool {
	return s.mark == id && (s.noted || !s.isFound() && s.host.gate.committed[id] && s.leftBy != id) || s.discarded && !s.noted
}

// checkStayed runs when a group is resumed. Even one whose sockets have ended has its cargo.
func (g *group) checkStayed() {
	for _, s := range g.sockets() {
		if g.inPlace && s.conn.home != s {
			g.worker.fail(OneServer, "%v serves the cargo of %v, which has left", g.worker, s.conn)
		}
	}
	g.inPlace = false
}
