package handoff

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

// A worker that dies of what it is given cannot say so, and one that is paused has yet to find out.

// takeUpTime is how long an application is taken to need to act on a connection that has arrived.
const takeUpTime = time.Second

// An arrival is the last time that a worker was given connections from one gateway.
type arrival struct {
	source   netip.Addr
	at       time.Duration
	answered bool // the worker has since
}

func (n *Node) workersOf(ls loans) (workers []*worker) {
	for _, w := range n.workers {
		if slices.ContainsFunc(ls, func(l *loan) bool { return l.Worker == w.id }) {
			workers = append(workers, w)
		}
	}
	return workers
}

func (t *target) noteArrivals() {
	for _, w := range t.adopters {
		w.arrivals = append(remove(w.arrivals, w.arrivalFrom(t.peer.Addr)), &arrival{source: t.peer.Addr, at: t.now})
		if t.worker(w.id) == nil { // its link has ended since the vote
			t.missing = appendNew(t.missing, w)
		}
	}
}

func (w *worker) arrivalFrom(source netip.Addr) *arrival {
	return find(w.arrivals, func(a *arrival) bool { return a.source == source })
}

func (w *worker) noteAnswer() {
	for _, a := range w.arrivals {
		a.answered = true
	}
}

// miss is for a worker whose link has ended.
func (n *Node) miss(w *worker) {
	w.arrivals = slices.DeleteFunc(w.arrivals, func(a *arrival) bool { return a.answered && n.now > a.at+takeUpTime })
	if w.conns > 0 && !w.retiring && len(w.arrivals) > 0 {
		n.missing = append(n.missing, w)
	}
}

// MissesWorkers reports whether it waits for [Survivors], to learn if some have died of what arrived.
func (n *Node) MissesWorkers() bool {
	return len(n.missing) > 0 || slices.ContainsFunc(n.targets, func(t *target) bool { return len(t.departed()) > 0 })
}

func (s Survivors) apply(n *Node) {
	n.findHomes(s.Beacons)
	n.missing = slices.DeleteFunc(n.missing, func(w *worker) bool {
		if len(n.Unlinked([]string{w.beacon})) == 0 {
			return true
		} else if slices.Contains(s.Beacons, w.beacon) {
			return false
		}
		for _, a := range w.arrivals {
			n.noteCutOff(a.source, a.at, reason.CutOff.Becausef("the server on port %d (process %d) exited just after connections had moved to it", w.port, w.process.id))
		}
		return true
	})
}

// LastInDoubt names a worker that has not been heard since it was given connections from that gateway, if there is one, and says when that was.
func (n *Node) LastInDoubt(source netip.Addr) (why reason.Reason, at time.Duration) {
	for i, w := range slices.Concat(n.missing, n.workers) {
		if a := w.arrivalFrom(source); a != nil && (i < len(n.missing) || !a.answered) && a.at >= at {
			why, at = w.hang(), a.at
		}
	}
	for _, d := range n.arrived {
		silent := find(d.shares, func(s *share) bool { return !s.done && s.poll != nil && n.now > s.poll.at+takeUpTime/2 })
		if silent != nil && d.source.Addr == source && d.at >= at {
			why, at = silent.worker.hang(), d.at
		}
	}
	return why, at
}

// JustStarted reports whether workers may have yet to link to this agent for the first time.
func (n *Node) JustStarted() bool { return n.now < n.startedAt+relinkTimeout }
