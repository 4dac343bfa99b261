package agent

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// A worker that holds its socket's lock holds up that socket's dump. Others are frozen with it, so
// after a while they go on without it. One that moves alone may be big, and freezes nobody else.
const (
	dumpPatience, loneDumpPatience = time.Second, 30 * time.Second
	// Patience is counted in steps, so that a pause of the whole agent uses up only one.
	patienceStep = 50 * time.Millisecond
)

var errLocked = reason.Socket.Because("it could not be dumped in time: its worker may be holding its lock")

func (l *loop) dump(a handoff.Dump) {
	fenced := now() // by the action before this one
	sockets, workers := make([]*socket, len(a.Loans)), make([]*worker, len(a.Loans))
	for i, loan := range a.Loans {
		sockets[i], workers[i] = l.borrowed[keyOf(loan)], l.workers[loan.Worker]
		for s := range sockets[i].members {
			s.fenced, s.since = true, fenced
		}
	}
	patience := dumpPatience
	if a.Alone {
		patience = loneDumpPatience
	}
	l.background.Go(func() {
		unlent := l.ops.readInPlace(a.Handoff, sockets, workers, lendPatience+l.leeway)
		queued := l.ops.awaitDeparture(sockets, a.Wait())
		waited := now() - fenced
		d, quiet, urgentByte := newDumping(sockets), l.ops.newQuietDump(sockets), l.ops.windows.UrgentByte
		dump := func(i int) handoff.Result {
			if why := unlent[i]; why.Given() {
				return handoff.Result{Failed: why}
			} else if queued[i] {
				return handoff.Result{Failed: errQueued}
			} else if sockets[i].inPlace() {
				return quiet.dump(sockets[i], fenced)
			}
			return l.ops.dump(sockets[i], repair.DumpOptions{
				Fenced: now() - fenced, Insist: a.Insist, OrEnded: slices.Contains(a.Ended, a.Loans[i].Socket), UrgentByte: urgentByte,
			})
		}
		withPatience(patience, func() { d.run(&l.background, dump) }, func(<-chan struct{}) {
			l.mail.post(handoff.Dumped{Handoff: a.Handoff, Results: d.end(), Waited: waited})
		})
	})
}

// withPatience does work on workers' sockets, and then calls next with nil. If the work
// takes too long, another goroutine calls next instead, with a channel that its end closes.
func withPatience(patience time.Duration, work func(), next func(unfinished <-chan struct{})) {
	done := make(chan struct{})
	slow := time.AfterFunc(patienceStep, func() {
		for range patience/patienceStep - 1 {
			select {
			case <-done:
				next(nil)
				return
			case <-time.After(patienceStep):
			}
		}
		next(done)
	})
	work()
	if close(done); slow.Stop() {
		next(nil)
	}
}

// A dumping collects the results of one Dump.
type dumping struct {
	sockets []*socket

	mu      sync.Mutex
	results []handoff.Result // nil once it has ended
}

func newDumping(sockets []*socket) *dumping {
	return &dumping{sockets: sockets, results: slices.Repeat([]handoff.Result{{Failed: errLocked}}, len(sockets))}
}

func (d *dumping) run(p *pool, dump func(i int) handoff.Result) {
	order, users := make([]int, 0, len(d.sockets)), make([]uint32, len(d.sockets))
	for i, s := range d.sockets {
		if users[i] = s.user; s.inPlace() { // which nobody can hold up, and which all share one buffer
			d.one(i, dump)
			progress[handoff.Dump](i+1, len(d.sockets))
		} else {
			order = append(order, i)
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(users[a], users[b]) })
	forEach[handoff.Dump](p, len(order), socketsPerRun, func(at int) uint32 { return users[order[at]] }, func(at int) { d.one(order[at], dump) })
}

// one begins nothing after the end, when the socket may be running again.
func (d *dumping) one(i int, dump func(i int) handoff.Result) {
	d.sockets[i].dumping.Lock()
	defer d.sockets[i].dumping.Unlock()
	if d.note(i, handoff.Result{Failed: errLocked}) {
		d.note(i, dump(i))
	}
}

func (d *dumping) note(i int, r handoff.Result) (inTime bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.results != nil {
		d.results[i] = r
	}
	return d.results != nil
}

func (d *dumping) end() (results []handoff.Result) {
	d.mu.Lock()
	defer d.mu.Unlock()
	results, d.results = d.results, nil
	return results
}
