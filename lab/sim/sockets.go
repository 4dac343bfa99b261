package sim

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// This file is sockets.go and hear.go of server/internal/daemon/agent, over a model of server/internal/kernel/repair.

// A borrowed is a socket that the agent has been lent, or has asked for.
type borrowed struct {
	lender handoff.WorkerID
	fd     *socket // nil until it is lent
	cargo  int
	frozen bool // fenced or dormant
}

type socketKey struct {
	handoff handoff.ID
	socket  handoff.SocketID
}

func keyOf(l handoff.Loan) socketKey { return socketKey{l.Handoff, l.Socket} }

// A snapshot travels as its index in the world's list.
type snapshot struct {
	socket socket
	cargo  int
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
	a.borrowed[keyOf(y.Loan)] = &borrowed{lender: y.Worker}
	a.links[y.Worker].tell(nil, func(w *worker) { w.yield(y.Loan) })
}

func (a *agent) hearYielded(loan handoff.Loan, fd *socket, cargo int) {
	b, answer := a.borrowed[keyOf(loan)], handoff.Answered{Loan: loan}
	switch {
	case b == nil || b.lender != loan.Worker || b.fd != nil:
		a.close(fd)
		return
	case fd.state != handoff.Open:
		a.close(fd)
		answer.Declined = reason.Closed.Because("it is closed")
	default:
		b.fd, b.cargo = fd, cargo
	}
	if fd.conn.big {
		answer.Size = 300 << 10
	}
	a.step(answer)
}

func (a *agent) hearSuspended(p handoff.Suspended, fd *socket) {
	if a.suspended[p.Loan] != nil {
		a.close(fd)
		return
	}
	a.activity[SuspendedSockets]++
	a.suspended[p.Loan] = &borrowed{fd: fd, frozen: true}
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
		a.close(a.suspended[loan].fd)
		delete(a.suspended, loan)
	}
	a.step(handoff.Left{Worker: id})
}

func (a *agent) dump(d handoff.Dump) {
	all, results := make([]*borrowed, len(d.Loans)), make([]handoff.Result, len(d.Loans))
	for i, loan := range d.Loans {
		all[i] = a.borrowed[keyOf(loan)]
		all[i].frozen = true
	}
	a.background(len(all), func(i int) {
		switch s := all[i].fd; {
		case s.state != handoff.Open:
			results[i].Failed = reason.Closed.Because("it is closed")
		case !d.Insist && a.chance(a.repairFails):
			results[i].Failed = reason.Socket.Because("not now")
		default:
			s.repair = true
			results[i].Snapshot = binary.AppendUvarint(nil, uint64(len(a.snapshots)))
			a.snapshots = append(a.snapshots, snapshot{*s, all[i].cargo})
		}
	}, func() { a.post(handoff.Dumped{Handoff: d.Handoff, Results: results}) })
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
		if old, ok := a.restored[a.tupleOf(c.Flow)]; ok && a.snapshotOf(old).socket.conn == a.snapshotOf(c).socket.conn {
			p.Conns[i] = old
			a.activity[OldSnapshots]++
		}
	}
	m.Body = p
	return m
}

func (a *agent) restore(r handoff.Restore) {
	results, dumped := make([]handoff.Result, len(r.Conns)), a.now-r.Age
	for _, c := range r.Conns {
		if t := a.tupleOf(c.Flow); a.gate.buckets[t.bucket].Kind == steering.Local {
			a.restored[t] = c
		}
	}
	a.background(len(r.Conns), func(i int) {
		snap := a.snapshotOf(r.Conns[i])
		old := snap.socket
		if state := a.kernel.sight(old.conn.tuple).State; state == handoff.Open || state == handoff.HalfOpen || a.chance(a.repairFails) {
			results[i].Failed = reason.Socket.Because("the kernel refused")
			return
		}
		s := a.kernel.open(old.conn, old.isn, handoff.Open)
		s.endpoint, s.read, s.unsent, s.closedFirst = old.endpoint, old.read, old.unsent, old.closedFirst
		s.repair, s.restoredBy = true, r.Handoff
		s.born = r.Conns[i].Born(dumped)
		a.gate.births[r.Conns[i].Flow] = s.born
		a.dup(s)
		a.borrowed[socketKey{r.Handoff, s.id}] = &borrowed{fd: s, cargo: snap.cargo, frozen: true}
		results[i].Socket = s.id
	}, func() { a.post(handoff.Restored{Handoff: r.Handoff, Results: results}) })
}

func (a *agent) adopt(ad handoff.Adopt) {
	b := *a.borrowed[keyOf(ad.Loan)]
	a.links[ad.Worker].tell(b.fd, func(w *worker) { w.adopt(ad.Loan, b.fd, b.cargo) })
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
	a.settleAll(r.Handoff, all, func(s settlement) {
		defer a.close(s.fd)
		if s.suspended && s.fd.broken {
			s.link.tell(nil, func(w *worker) { w.release(s.Loan) })
			a.step(handoff.Closed{Worker: s.Worker, Socket: s.Socket})
			return
		}
		if s.frozen && s.fd.state == handoff.Open {
			s.fd.repair = false
			s.fd.send(false)
			s.fd.push()
		}
		s.link.tell(nil, func(w *worker) { w.resume(s.Verdict) })
	})
}

func (a *agent) release(r handoff.Release) {
	all := make([]settlement, len(r.Loans))
	for i, loan := range r.Loans {
		all[i] = a.take(handoff.Verdict{Loan: loan})
	}
	a.settleAll(r.Handoff, all, func(s settlement) {
		if r.Discard && s.fd != nil && s.fd.state == handoff.Open {
			s.fd.abort()
		}
		a.close(s.fd)
		s.link.tell(nil, func(w *worker) { w.release(s.Loan) })
	})
}
