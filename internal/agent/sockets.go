package agent

import (
	"cmp"
	"time"

	"github.com/tidewater/relay/internal/handoff"
	"github.com/tidewater/relay/internal/steering"
	"github.com/tidewater/relay/internal/workerlink"
)

// The actions on sockets. The agent holds none: it tells their workers what to do.

const (
	dumpPatience   = 250 * time.Millisecond
	settlePatience = time.Second
)

// A loan is a socket that its worker has been asked to park.
type loan struct {
	flow   steering.Flow
	frozen bool // its verdict has work for the kernel
}

// An arrival is a snapshot that has no worker yet.
type arrival struct {
	handoff.Conn
	dumpedBy time.Duration
}

func (l *loop) yield(a handoff.Yield) {
	l.loans[a.Loan] = loan{flow: a.Flow}
	l.workers[a.Worker].yield(a.Loan)
}

// dump comes after the fence.
func (l *loop) dump(a handoff.Dump) {
	results := make([]handoff.Result, len(a.Loans))
	shares := map[handoff.WorkerID][]int{}
	for i, name := range a.Loans {
		results[i].Failed = "its worker did not dump it in time"
		if l.workers[name.Worker] != nil {
			l.loans[name] = loan{l.loans[name].flow, true}
			shares[name.Worker] = append(shares[name.Worker], i)
		}
	}
	e := &errand{
		awaited: map[handoff.WorkerID]func(*workerlink.Done){},
		finish:  func() { l.queued = append(l.queued, handoff.Dumped{Handoff: a.Handoff, Results: results}) },
	}
	for w, share := range shares {
		e.awaited[w] = func(done *workerlink.Done) {
			if len(done.GetDumped()) != len(share) {
				return
			}
			for k, d := range done.Dumped {
				results[share[k]] = handoff.Result{Snapshot: d.Frozen, Failed: d.Failed}
			}
		}
	}
	request := l.await(e, dumpPatience)
	asked := 0
	for w, share := range shares {
		order := &workerlink.Dump{Request: request, Handoff: uint64(a.Handoff), Insist: a.Insist}
		for _, i := range share {
			order.Sockets = append(order.Sockets, cookieOf(a.Loans[i].Socket))
		}
		l.workers[w].dump(order)
		asked++
		progress[handoff.Dump](asked, len(shares))
	}
}

// restore only names the sockets. A worker makes each as it adopts it, so
// restoring and adopting take one round trip between them.
func (l *loop) restore(a handoff.Restore) {
	results := make([]handoff.Result, len(a.Conns))
	dumpedBy := now() - a.Age
	for i, c := range a.Conns {
		l.lastName++
		const aboveAllCookies = 1 << (cookieBits - 1)
		results[i].Socket = socketID(c.Flow.Service.Port(), l.lastName|aboveAllCookies)
		l.arriving[results[i].Socket] = arrival{c, dumpedBy}
		progress[handoff.Restore](i+1, len(a.Conns))
	}
	l.queued = append(l.queued, handoff.Restored{Handoff: a.Handoff, Results: results})
}

func (l *loop) adopt(a handoff.Adopt) {
	arrived, ok := l.arriving[a.Socket]
	if !ok {
		l.queued = append(l.queued, handoff.Answered{Loan: a.Loan, Declined: "sockets cannot pass between the workers of one host"})
		return
	}
	delete(l.arriving, a.Socket)
	l.loans[a.Loan] = loan{a.Flow, true}
	l.workers[a.Worker].adopt(a.Loan, arrived)
}

// frozenFlows are those that each worker has to wake or discard.
type frozenFlows map[handoff.WorkerID][]steering.Flow

func (l *loop) endLoan(name handoff.Loan, frozen frozenFlows) {
	if ended := l.loans[name]; ended.frozen && l.workers[name.Worker] != nil {
		frozen[name.Worker] = append(frozen[name.Worker], ended.flow)
	}
	delete(l.loans, name)
	delete(l.arriving, name.Socket)
}

func (l *loop) resume(a handoff.Resume) {
	frozen := frozenFlows{}
	for i, v := range a.Verdicts {
		l.endLoan(v.Loan, frozen)
		l.workers[v.Worker].resume(v)
		progress[handoff.Resume](i+1, len(a.Verdicts))
	}
	l.awaitVerdicts(a.Handoff, frozen, false)
}

func (l *loop) release(a handoff.Release) {
	frozen := frozenFlows{}
	for i, name := range a.Loans {
		l.endLoan(name, frozen)
		l.workers[name.Worker].release(name, a.Discard)
		progress[handoff.Release](i+1, len(a.Loans))
	}
	l.awaitVerdicts(a.Handoff, frozen, a.Discard)
}

// awaitVerdicts settles when the workers have obeyed. What one fails to discard
// the agent destroys by its tuple, but it cannot wake a socket for a worker.
func (l *loop) awaitVerdicts(id handoff.ID, frozen frozenFlows, discard bool) {
	e := &errand{
		awaited: map[handoff.WorkerID]func(*workerlink.Done){},
		finish:  func() { l.queued = append(l.queued, handoff.Settled{Handoff: id}) },
	}
	for w, flows := range frozen {
		e.awaited[w] = func(done *workerlink.Done) {
			if done == nil && discard {
				l.failure = cmp.Or(l.failure, l.destroy(flows))
			}
		}
	}
	request := l.await(e, settlePatience)
	for w := range frozen {
		l.workers[w].confirm(request)
	}
}
