package agent

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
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
	sockets := make([]*socket, len(a.Loans))
	for i, loan := range a.Loans {
		sockets[i] = l.borrowed[keyOf(loan)]
		sockets[i].fenced, sockets[i].since = true, fenced
	}
	l.background.Go(func() {
		queued, waited := l.ops.awaitDeparture(sockets, a.Wait())
		d, done := newDumping(sockets), make(chan struct{})
		l.background.Go(func() {
			defer close(done)
			d.run(func(i int) handoff.Result {
				if queued[i] {
					return handoff.Result{Failed: errQueued}
				}
				snapshot, err := l.ops.dump(sockets[i], now()-fenced, a.Insist)
				return handoff.Result{Snapshot: snapshot, Failed: socketTrouble(err)}
			})
		})
		patience := dumpPatience
		if a.Alone {
			patience = loneDumpPatience
		}
		awaitSockets(done, patience)
		l.mail.post(handoff.Dumped{Handoff: a.Handoff, Results: d.end(), Waited: waited})
	})
}

// awaitSockets reports whether work on workers' sockets was done in time.
func awaitSockets(done <-chan struct{}, patience time.Duration) bool {
	for range patience / patienceStep {
		select {
		case <-done:
			return true
		case <-time.After(patienceStep):
		}
	}
	return false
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

func (d *dumping) run(dump func(i int) handoff.Result) {
	order, users := make([]int, len(d.sockets)), make([]uint32, len(d.sockets))
	for i, s := range d.sockets {
		order[i], users[i] = i, s.user
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(users[a], users[b]) })
	sideBySide[handoff.Dump](len(order), func(at int) uint32 { return users[order[at]] }, func(at int) { d.one(order[at], dump) })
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
