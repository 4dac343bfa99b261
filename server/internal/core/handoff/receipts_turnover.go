package handoff

import (
	"math"
	"time"
)

// A release that says goodbye to every arrival makes the same calls as a server whose clients have finished. Only
// numbers tell them apart: the share of arrivals that it ends, beside the share that end at home in as long a time.

const (
	// tolerated is the share of arrivals that any server may end in a trial, however few end at home.
	tolerated = 0.1
	// margin is how many times as fast as at home they may end besides.
	margin = 3
	// implausible is the chance below which a count is not put down to luck. It takes four arrivals to reach.
	implausible = 5e-4
	// turnoverStep is the least time between two counts of the open connections.
	turnoverStep = 20 * time.Millisecond
)

// memories are how long a turnover's sums take to fade. The short one sees many end at once, and the long one a few.
var memories = [2]time.Duration{2 * trialTime, 10 * trialTime}

// A turnover is how fast one port's connections end here. Each counts for the last trialTime of its life, or for
// all of a shorter one. Against the time that they have all been open, that is the share which are about to end.
type turnover struct {
	port         uint16
	ending, open [len(memories)]float64 // in seconds
}

type turnovers struct {
	ports  []*turnover
	stepAt time.Duration
}

func (c Closing) apply(n *Node) {
	w, e := n.worker(c.Worker), n.sockets[c.Socket]
	if w != nil && e != nil && e.worker == w {
		n.countEnd(e, c)
	}
}

// countEnd counts a socket once: when its server closes it, if the worker says so, and otherwise when it has gone.
func (n *Node) countEnd(e *entry, c Closing) {
	if onTrial := n.countDropped(e.worker, c); !onTrial && !e.closing {
		t := n.turnoverOf(e.worker.port)
		for i := range memories {
			t.ending[i] += min(n.now-e.since, trialTime).Seconds()
		}
	}
	e.closing = true
}

func (n *Node) turnoverOf(port uint16) *turnover {
	t := find(n.turnovers.ports, func(t *turnover) bool { return t.port == port })
	if t == nil {
		t = &turnover{port: port}
		n.turnovers.ports = append(n.turnovers.ports, t)
	}
	return t
}

func (n *Node) openOn(port uint16) (sockets int) {
	for _, w := range n.workers {
		if w.port == port {
			sockets += w.conns
		}
	}
	return sockets
}

// stepTurnovers leaves a port that has no connections as it was, since those that have left it are still being judged.
func (n *Node) stepTurnovers() {
	took := n.now - n.turnovers.stepAt
	if took < turnoverStep {
		return
	}
	n.turnovers.stepAt = n.now
	for _, w := range n.workers {
		n.turnoverOf(w.port)
	}
	for _, t := range n.turnovers.ports {
		open := n.openOn(t.port)
		for i := 0; i < len(memories) && open > 0; i++ {
			kept := math.Exp(-took.Seconds() / memories[i].Seconds())
			t.ending[i], t.open[i] = kept*t.ending[i], kept*t.open[i]+float64(open)*min(took, trialTime).Seconds()
		}
	}
}

// ending is the greatest share of a port's connections that may be expected to end in so long.
func (n *Node) ending(port uint16, d time.Duration) (share float64) {
	t := n.turnoverOf(port)
	for i := range memories {
		share = max(share, t.ending[i]/max(t.open[i], trialTime.Seconds()))
	}
	return margin * share * max(d, trialTime).Seconds() / trialTime.Seconds()
}

// dropsTooMany reports whether c's server has ended more of them than can be put down to their having finished.
func (n *Node) dropsTooMany(c Count, watched time.Duration) bool {
	return c.Dropped > 0 && isImplausible(c.Dropped, c.Conns, tolerated+n.ending(c.Port, watched))
}

// missesTooMany is dropsTooMany for those that went while no agent was watching.
func (n *Node) missesTooMany(c Count, age time.Duration) bool {
	return c.Missing > 0 && isImplausible(c.Missing, c.Conns, tolerated+n.ending(c.Port, age))
}

// missesAll has no tolerance. A worker that dies takes all that it was given, however few, and none is left to show otherwise.
func (n *Node) missesAll(c Count, age time.Duration) bool {
	return c.Missing > 0 && c.Missing == c.Conns && isImplausible(c.Missing, c.Conns, n.ending(c.Port, age))
}

// isImplausible reports whether so many of all would hardly happen, if each had the chance p. It uses Chernoff's bound.
func isImplausible(some, all int, p float64) bool {
	seen := min(float64(some)/float64(all), 1)
	if seen <= p {
		return false
	}
	surprise := seen * math.Log(seen/p)
	if seen < 1 {
		surprise += (1 - seen) * math.Log((1-seen)/(1-p))
	}
	return math.Exp(-float64(all)*surprise) < implausible
}
