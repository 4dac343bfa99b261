package handoff

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A barrier is one poll of some workers. A link keeps order, so a worker that has
// answered has read all that it was sent before, and all that it had to report has come.
type barrier struct {
	poll           Poll
	at             time.Duration
	asked, unheard []*worker
	heard          func(Answered) // may be nil
	routine        bool           // no handoff waits for it, or judges a worker by it
}

// ask polls those of the workers that b has not.
func (n *Node) ask(b *barrier, workers ...*worker) {
	if b.poll.ID == 0 {
		b.poll.ID, b.at = n.newID(), n.now
	}
	for _, w := range workers {
		if !slices.Contains(b.asked, w) {
			b.asked, b.unheard, w.barriers = append(b.asked, w), append(b.unheard, w), append(w.barriers, b)
			b.poll.Worker = w.id
			n.do(b.poll)
		}
	}
}

func (w *worker) pass(a Answered) {
	if b := find(w.barriers, func(b *barrier) bool { return b.poll.ID == a.Handoff }); b != nil {
		if b.unheard, w.barriers = remove(b.unheard, w), remove(w.barriers, b); b.heard != nil {
			b.heard(a)
		}
	}
}

func (b *barrier) passed() bool { return len(b.unheard) == 0 }

func (b *barrier) passedBy(w *worker) bool {
	return slices.Contains(b.asked, w) && !slices.Contains(b.unheard, w)
}

// An Inquiry is an event that asks every worker which sockets it would not yield. The Node fills it in as they answer.
type Inquiry struct {
	StayedFor  time.Duration // as in Poll
	Bare       bool          // it wants only their answers, and no list
	Kept       map[SocketID]reason.Reason
	Resuming   int
	Delivering map[steering.Flow]bool // as in Answered
	barrier    barrier
}

func (q *Inquiry) apply(n *Node) {
	q.Kept, q.Delivering = map[SocketID]reason.Reason{}, map[steering.Flow]bool{}
	q.barrier = barrier{poll: Poll{ListKept: !q.Bare, StayedFor: q.StayedFor}, heard: func(a Answered) {
		maps.Copy(q.Kept, a.Kept)
		q.Resuming += a.Resuming
		for _, socket := range a.Delivering {
			if e := n.sockets[socket]; e != nil {
				q.Delivering[e.flow] = true
			}
		}
	}}
	n.ask(&q.barrier, n.workers...)
}

// Unheard returns the workers that have yet to answer.
func (q *Inquiry) Unheard() (ids []WorkerID) {
	for _, w := range q.barrier.unheard {
		ids = append(ids, w.id)
	}
	return ids
}

// A connection that both ends have closed is in none of the kernel's tables, and
// may still have bytes for its worker. So a drain ends with a check: every
// worker must have a link, and answer a poll that was sent after the last
// handoff. Whatever it had yet to report comes before that answer.

func (PollWorkers) apply(n *Node) { n.ask(n.sinceCommit, n.workers...) }

// Unaccounted returns those of the beacons whose workers have not answered that poll.
func (n *Node) Unaccounted(beacons []string) []string {
	return n.except(beacons, func(w *worker) bool { return w.ready && n.sinceCommit.passedBy(w) })
}

// Unlinked returns those of the beacons whose workers have not said what they hold.
func (n *Node) Unlinked(beacons []string) []string {
	return n.except(beacons, func(w *worker) bool { return w.ready })
}

// except returns the beacons that have no worker for which present is true.
func (n *Node) except(beacons []string, present func(*worker) bool) []string {
	return slices.DeleteFunc(slices.Clone(beacons), func(beacon string) bool {
		return slices.ContainsFunc(n.workers, func(w *worker) bool { return w.beacon == beacon && present(w) })
	})
}
