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
	margin = 2
	// implausible is the chance below which a count is not put down to luck. It takes four arrivals to reach.
	implausible = 5e-4
	// fading is how much of its weight a turnover's past keeps at each step.
	fading = 0.8
)

// A turnover is how fast one port's connections end here. Each counts for the last trialTime of its life, or for
// all of a shorter one. Against the time that they have all been open, that is the share which are about to end.
type turnover struct {
	port   uint16
	open   int           // as this step began
	ending time.Duration // in this step
	last   float64       // the share in the one before

	pastEnding, pastOpen float64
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
		n.turnoverOf(e.worker.port).ending += min(n.now-e.since, trialTime)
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
	if took < trialTime {
		return
	}
	n.turnovers.stepAt = n.now
	for _, w := range n.workers {
		n.turnoverOf(w.port)
	}
	for _, t := range n.turnovers.ports {
		now := n.openOn(t.port)
		if most := max(t.open, now); most > 0 || t.ending > 0 {
			open := float64(max(most, 1)) * min(took, 2*trialTime).Seconds()
			t.last, t.pastEnding, t.pastOpen = t.ending.Seconds()/open, fading*t.pastEnding+t.ending.Seconds(), fading*t.pastOpen+open
		}
		t.open, t.ending = now, 0
	}
}

// lasting is the least share of a port's connections that may be expected to last so long.
func (n *Node) lasting(port uint16, d time.Duration) float64 {
	t := n.turnoverOf(port)
	share := t.last + t.ending.Seconds()/trialTime.Seconds()/float64(max(t.open, n.openOn(port), 1))
	if t.pastOpen > 0 {
		share = max(share, t.pastEnding/t.pastOpen)
	}
	return math.Pow(1-min(share, 1), margin*max(d, trialTime).Seconds()/trialTime.Seconds())
}

// dropsTooMany reports whether c's server has ended more of them than can be put down to their having finished.
func (n *Node) dropsTooMany(c Count, watched time.Duration) bool {
	return c.Dropped > 0 && isImplausible(c.Dropped, c.Conns, 1-(1-tolerated)*n.lasting(c.Port, watched))
}

// missesTooMany has no tolerance. Where none ends at home, nothing but a loss explains one that has gone.
func (n *Node) missesTooMany(c Count, age time.Duration) bool {
	return c.Missing > 0 && isImplausible(c.Missing, c.Conns, 1-n.lasting(c.Port, age))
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
