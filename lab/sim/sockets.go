package sim

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// This file is sockets.go and hear.go of server/internal/daemon/agent, over a model of server/internal/kernel/repair.

// A borrowed is a group that the agent has been lent, or has asked for.
type borrowed struct {
	lender handoff.WorkerID
	legs   []handoff.Leg // that it asked for
	fds    []*socket     // nil until it is lent
	kept   []*socket     // instead, if it is lent in place
	cargo  []int
	frozen bool // fenced or dormant
}

type socketKey struct {
	handoff handoff.ID
	socket  handoff.SocketID
}

func keyOf(l handoff.Loan) socketKey { return socketKey{l.Handoff, l.Socket} }

// A snapshot travels as its index in the world's list.
type snapshot struct {
	sockets []socket
	cargo   []int
}

// background does n pieces of work, between which anything may happen, and then done.
func (a *agent) background(n int, work func(i int), done func()) {
	var from func(i int)
	from = func(i int) {
		delay := a.between(10*µs, a.latency)
		if a.chance(a.slowRepair) {
			delay = a.between(0, 300*ms)
		}
		a.later(delay, func() {
			if i == n {
				done()
				return
			}
			work(i)
			a.checkSenders()
			a.burnFuse()
			from(i + 1)
		})
	}
	from(0)
}

func (a *agent) yield(y handoff.Yield) {
	for _, g := range y.Groups {
		a.borrowed[keyOf(g.Loan)] = &borrowed{lender: g.Worker, legs: g.Legs}
		a.links[g.Worker].tell(nil, func(w *worker) { w.yield(g.Loan, w.inPlace && y.ToDump()) })
		if a.burnFuse(); a.dead {
			return
		}
	}
}

func (a *agent) hearYielded(loan handoff.Loan, fds []*socket, cargo []int) (_ handoff.Answered, wanted bool) {
	b, answer := a.borrowed[keyOf(loan)], handoff.Answered{Loan: loan}
	switch {
	case b == nil || b.lender != loan.Worker || b.fds != nil:
		a.close(fds...)
		return answer, false
	case !slices.Equal(legsOf(fds), b.legs):
		a.close(fds...)
		answer.Declined = reason.Socket.Because("its worker lent other sockets")
	case slices.ContainsFunc(fds, func(s *socket) bool { return s.broken }):
		a.close(fds...)
		answer.Declined = reason.Closed.Because("it is closed")
	default:
		b.fds, b.cargo = fds, cargo
	}
	if fds[0].conn.big {
		answer.Size = 300 << 10
	}
	return answer, true
}

func (a *agent) hearSuspended(p handoff.Suspended, fds []*socket) {
	if a.suspended[p.Loan] != nil {
		a.close(fds...)
		return
	}
	a.activity[SuspendedSockets]++
	a.suspended[p.Loan] = &borrowed{fds: fds, frozen: true}
	a.step(p)
}

func (a *agent) forgetWorker(id handoff.WorkerID) {
	delete(a.links, id)
	var loans []handoff.Loan
	for loan := range a.suspended {
		if loan.Worker == id {
			loans = append(loans, loan)
		}
	}
	slices.SortFunc(loans, func(l, m handoff.Loan) int { return int(l.Socket) - int(m.Socket) })
	for _, loan := range loans {
		a.close(a.suspended[loan].fds...)
		delete(a.suspended, loan)
	}
	a.step(handoff.Left{Worker: id})
	a.later(a.between(0, 80*ms), func() { a.do(func() { a.step(handoff.Survivors{Beacons: a.beacons()}) }) })
}

func (a *agent) dump(d handoff.Dump) {
	all, results := make([]*borrowed, len(d.Loans)), make([]handoff.Result, len(d.Loans))
	for i, loan := range d.Loans {
		all[i] = a.borrowed[keyOf(loan)]
		all[i].frozen = true
	}
	a.readInPlace(d, all, results, func() {
		a.background(len(all), func(i int) {
			if all[i].kept == nil {
				results[i] = a.dumpGroup(all[i], d)
			}
		}, func() { a.post(handoff.Dumped{Handoff: d.Handoff, Results: results}) })
	})
}

func (a *agent) dumpGroup(b *borrowed, d handoff.Dump) (r handoff.Result) {
	snap := snapshot{cargo: b.cargo}
	for _, s := range b.fds {
		switch {
		case s.state != handoff.Open && !s.mayMoveEnded(slices.Contains(d.Ended, b.fds[0].id)):
			return handoff.Result{Failed: reason.Closed.Because("it is closed")}
		case !d.Insist && a.chance(a.repairFails):
			return handoff.Result{Failed: reason.Socket.Because("not now")}
		case a.kernel.sight(s.conn.tuple).State == handoff.TimeWait:
			r.TimeWaits = append(r.TimeWaits, s.conn.flow)
		}
		s.repair = true
		snap.sockets = append(snap.sockets, *s)
	}
	r.Snapshot = a.pack(snap)
	return r
}

// oneByOne lets the agent die between two sockets of a group.
func (a *agent) oneByOne(fds []*socket, work func(*socket)) {
	for i, s := range fds {
		if i > 0 && !a.healed && a.chance(a.tornVerdicts) {
			a.kill()
		}
		if !a.dead {
			work(s)
		}
	}
}

// mayMoveEnded leaves out a connection that was reset, since nothing is checked of its input.
func (s *socket) mayMoveEnded(allowed bool) bool {
	holder := s.host.kernel.sight(s.conn.tuple).State
	return allowed && !s.broken && (holder == handoff.NoSocket || holder == handoff.TimeWait)
}

// givenUp is what a new agent can tell of a suspended group. One that its peers have reset altogether may as well have been.
func givenUp(fds []*socket, id handoff.ID) bool {
	if slices.ContainsFunc(fds, func(s *socket) bool { return s.mark == id && !s.repair }) {
		return slices.ContainsFunc(fds, func(s *socket) bool { return s.givenUpInPlace(id) })
	}
	return !slices.ContainsFunc(fds, func(s *socket) bool { return !s.broken }) || slices.ContainsFunc(fds, func(s *socket) bool {
		return s.discarded || s.repair && s.state != handoff.Open && s.host.gate.committed[id] && s.leftBy != id
	})
}

func (w *world) pack(s snapshot) []byte {
	w.snapshots = append(w.snapshots, s)
	return binary.AppendUvarint(nil, uint64(len(w.snapshots)-1))
}

func (w *world) snapshotOf(c handoff.Conn) snapshot {
	index, _ := binary.Uvarint(c.Snapshot)
	return w.snapshots[index]
}

// withOldSnapshots is a faulty holder, which tries a follow-up again with what it
// dumped last time. Only a connection's own epoch can tell.
func (a *agent) withOldSnapshots(m handoff.Message) handoff.Message {
	p, ok := m.Body.(handoff.Prepare)
	if !ok || !a.chance(a.oldSnapshots) {
		return m
	}
	p.Conns = slices.Clone(p.Conns)
	for i, c := range p.Conns {
		if old, ok := a.restored[a.tupleOf(c.Flow)]; ok && a.snapshotOf(old).sockets[0].conn == a.snapshotOf(c).sockets[0].conn {
			p.Conns[i] = old
			a.activity[OldSnapshots]++
		}
	}
	m.Body = p
	return m
}

func (a *agent) restore(r handoff.Restore) {
	results := make([]handoff.Result, len(r.Conns))
	for _, c := range r.Conns {
		if t := a.tupleOf(c.Flow); a.gate.buckets[t.bucket].Kind == steering.Local {
			a.restored[t] = c
		}
	}
	a.background(len(r.Conns), func(i int) {
		results[i] = a.restoreGroup(a.snapshotOf(r.Conns[i]), r.Handoff)
	}, func() { a.post(handoff.Restored{Handoff: r.Handoff, Results: results}) })
}

func (a *agent) restoreGroup(snap snapshot, id handoff.ID) handoff.Result {
	var fds []*socket
	var ids []handoff.SocketID
	for _, old := range snap.sockets {
		if state := a.kernel.sight(old.conn.tuple).State; state == handoff.Open || state == handoff.HalfOpen || a.chance(a.repairFails) {
			a.close(fds...)
			return handoff.Result{Failed: reason.Socket.Because("the kernel refused")}
		}
		s := a.kernel.open(old.conn, old.isn, handoff.Open)
		s.endpoint, s.read, s.unsent, s.closedFirst = old.endpoint, old.read, old.unsent, old.closedFirst
		s.repair, s.restoredBy, s.ended = true, id, old.state != handoff.Open
		a.dup(s)
		fds, ids = append(fds, s), append(ids, s.id)
	}
	a.borrowed[socketKey{id, ids[0]}] = &borrowed{fds: fds, cargo: snap.cargo, frozen: true}
	return handoff.Result{Socket: ids[0], Legs: ids[1:]}
}

func (a *agent) adopt(ad handoff.Adopt) {
	for _, g := range ad.Groups {
		b := *a.borrowed[keyOf(g.Loan)]
		a.links[g.Worker].tell(b.fds, func(w *worker) { w.adopt(g.Loan, b.fds, b.cargo) })
		if a.burnFuse(); a.dead {
			return
		}
	}
}

// A settlement is the end of one loan.
type settlement struct {
	handoff.Verdict
	borrowed        // zero if it was never lent, or has been settled with another worker
	link      *link // nil if the worker has left
	suspended bool
}

func (a *agent) take(v handoff.Verdict) settlement {
	s := settlement{Verdict: v, link: a.links[v.Worker]}
	if b := a.suspended[v.Loan]; b != nil {
		s.borrowed, s.suspended = *b, true
		delete(a.suspended, v.Loan)
	} else if b := a.borrowed[keyOf(v.Loan)]; b != nil {
		s.borrowed = *b
		delete(a.borrowed, keyOf(v.Loan))
	}
	return s
}

func (a *agent) settleAll(id handoff.ID, all []settlement, settle func(settlement)) {
	if slices.ContainsFunc(all, func(s settlement) bool { return s.frozen && !s.suspended }) {
		a.background(len(all), func(i int) { settle(all[i]) }, func() { a.post(handoff.Settled{Handoff: id}) })
		return
	}
	for _, s := range all {
		settle(s)
	}
	a.step(handoff.Settled{Handoff: id})
}

func (a *agent) resume(r handoff.Resume) {
	all := make([]settlement, len(r.Verdicts))
	for i, v := range r.Verdicts {
		all[i] = a.take(v)
	}
	if len(all) == 1 && !all[0].suspended && all[0].frozen {
		for _, s := range slices.Concat(all[0].fds, all[0].kept) {
			s.leftBy = r.Handoff
		}
	}
	a.settleAll(r.Handoff, all, func(s settlement) {
		defer a.close(s.fds...)
		if s.suspended && givenUp(s.fds, s.Handoff) {
			s.link.tell(nil, func(w *worker) { w.release(s.Loan) })
			for _, fd := range s.fds {
				a.step(handoff.Closed{Worker: s.Worker, Socket: fd.id})
			}
			return
		}
		if s.frozen {
			a.thawInPlace(s.kept)
			a.oneByOne(s.fds, (*socket).wake)
		}
		s.link.tell(nil, func(w *worker) { w.resume(s.Verdict) })
	})
}

func (s *socket) wake() {
	switch s.repair = false; {
	case s.state != handoff.Open:
	case s.ended:
		s.host.activity[MovedEnded]++
		s.become(handoff.NoSocket)
	default:
		s.send(false)
		s.push()
	}
}

func (a *agent) release(r handoff.Release) {
	var all, kept []settlement
	for _, loan := range r.Loans {
		if s := a.take(handoff.Verdict{Loan: loan}); r.Discard && s.kept != nil {
			kept = append(kept, s)
		} else {
			all = append(all, s)
		}
	}
	settle := func(s settlement) {
		if r.Discard {
			a.oneByOne(s.fds, (*socket).discard)
		}
		a.close(s.fds...)
		s.link.tell(nil, func(w *worker) { w.release(s.Loan) })
	}
	if kept == nil {
		a.settleAll(r.Handoff, all, settle)
		return
	}
	unfinished := 2
	finish := func() {
		if unfinished--; unfinished == 0 {
			a.post(handoff.Settled{Handoff: r.Handoff})
		}
	}
	a.releaseInPlace(kept, finish)
	a.background(len(all), func(i int) { settle(all[i]) }, finish)
}
