package handoff

import (
	"slices"
	"time"
)

// The outcome of a transfer is kept until no worker can ask for it. Otherwise
// one that came back late could be told to serve what another has served.
//
// A link keeps order, so a worker that answers a poll has read its verdicts.
// Usually the transfer's own workers are polled. If one of them loses its link
// first, or the agent dies, then all are, once none is absent.

const (
	// transferMemory is how long a worker that cannot be seen is waited for.
	transferMemory = time.Minute
	surveyInterval = time.Second
)

// remember begins the wait for the workers of ls.
func (t *transfer) remember(ls loans) {
	var workers []*worker
	for _, l := range ls {
		workers = appendNew(workers, t.worker(l.Worker))
	}
	if slices.Contains(workers, nil) {
		t.loseTrack()
	} else {
		t.pollAll(workers)
	}
}

func (t *transfer) pollAll(workers []*worker) {
	t.state, t.poll = polling, &barrier{}
	t.ask(t.poll, workers...)
}

func (t *transfer) loseTrack() { t.state, t.deadline = searching, t.now+transferMemory }

// tendMemories forgets the transfers that nobody can ask about, and looks for the workers of others.
func (n *Node) tendMemories() {
	survey := false
	for _, t := range slices.Clone(n.transfers) {
		switch {
		case t.state == polling && t.poll.passed():
			n.freeSlot(t.slot)
			n.transfers = remove(n.transfers, t)
		case t.state == polling && slices.ContainsFunc(t.poll.unheard, func(w *worker) bool { return n.worker(w.id) == nil }):
			t.loseTrack()
		case t.state == searching && n.now >= t.deadline:
			survey = true
		}
	}
	if survey && n.now >= n.nextSurvey {
		n.nextSurvey = n.now + surveyInterval
		n.do(Survey{})
	}
}

func (s Surveyed) apply(n *Node) {
	if absent := n.except(s.Beacons, func(w *worker) bool { return w.ready }); len(absent) > 0 {
		return
	}
	for _, t := range n.transfers {
		owed := slices.ContainsFunc(n.suspended, func(p Suspended) bool { return p.Handoff == t.id })
		if t.state == searching && n.now >= t.deadline && !owed {
			t.pollAll(n.workers)
		}
	}
}

// AtStake reports whether a worker may hold a socket, or have yet to read a transfer's verdict.
func (n *Node) AtStake(id WorkerID) bool {
	w := n.worker(id)
	unheard := func(t *transfer) bool { return t.state != polling || slices.Contains(t.poll.unheard, w) }
	return w != nil && (!w.ready || w.conns > 0 || slices.ContainsFunc(n.transfers, unheard) ||
		slices.ContainsFunc(n.unplaced, func(s *unplacedReport) bool { return s.Worker == id }))
}

// IsReported reports whether a worker that has a link has said that it holds a socket.
func (n *Node) IsReported(id SocketID) bool { return n.sockets[id] != nil }
