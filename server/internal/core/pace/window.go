package pace

import (
	"cmp"
	"math"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
)

// A freeze waits its turn for the processors of two hosts, and for the link between them. While those have
// room to spare, more handoffs at once hardly lengthen it. After that they only lengthen it, and move nobody sooner.
// So the window settles where the mean freeze meets a budget.

// terms are what an operation may ask of the clients.
type terms struct {
	size   int           // of a handoff. Big ones cost less for each connection, and small ones freeze each for less
	budget time.Duration // for a freeze of that size
	// least is the narrowest window. A freeze may be long with nothing busy, as when a worker is throttled or a target is far.
	least float64
}

// Batch is the usual size of a handoff.
const Batch = 128

var (
	usual   = terms{Batch, 35 * time.Millisecond, 128}
	hurried = terms{Batch, 40 * time.Millisecond, 256}
	overdue = terms{Batch, longestBudget, 768}
)

const (
	firstWindow, widestWindow = 256, 2048
	// longestBudget is half of what a target has for its vote.
	longestBudget = 50 * time.Millisecond
	// gain is the share by which the window can change in the time of one freeze.
	gain = 0.5

	// bytesPerConn of state or queues count as one more connection, so that a handoff carries at most 1 MiB.
	bytesPerConn = 8 << 10
	// untilKnown is how many each is taken to have at first.
	untilKnown = 6 * bytesPerConn
)

// A window bounds the cost of the handoffs that are under way.
type window struct {
	size          float64
	weight, conns int // under way

	bytesEach int // lately
	measured  bool
}

func (w *window) begin(b placement.Batch) { w.weight, w.conns = w.weight+b.Weight(), w.conns+b.Conns }

func (w *window) hasRoom(t terms) bool { return w.underWay() < w.within(t) }

func (w *window) end(b placement.Batch, d handoff.Decided, t terms) {
	cost := float64(w.cost(b))
	spare := max(1-float64(d.Frozen)/t.budgetFor(cost), -1)
	// A refusal shows no room. Nor does a short freeze in a window that is mostly unused.
	if spare < 0 || d.Outcome == handoff.Committed && 2*w.underWay() >= w.within(t) {
		w.size = max(w.within(t)+gain*spare*cost, 1)
	}
	w.weight, w.conns = w.weight-b.Weight(), w.conns-b.Conns
	if d.Moved+d.Stayed > 0 {
		each := d.Bytes / max(d.Moved, 1)
		if w.measured {
			each = (each + 3*w.bytesEach) / 4
		}
		w.bytesEach, w.measured = each, true
	}
}

func (w *window) within(t terms) float64 {
	return min(max(cmp.Or(w.size, firstWindow), t.least), widestWindow)
}

func (w *window) cost(b placement.Batch) int { return b.Weight() + w.forBytes(b.Conns) }

func (w *window) underWay() float64 { return float64(w.weight + w.forBytes(w.conns)) }

// forBytes is what the bytes of so many connections add to their weight.
func (w *window) forBytes(conns int) int {
	if !w.measured {
		return conns * untilKnown / bytesPerConn
	}
	return conns * w.bytesEach / bytesPerConn
}

// budgetFor allows for a bucket that is larger than a handoff should be, since it cannot be split. Its sockets share several threads.
func (t terms) budgetFor(cost float64) float64 {
	return min(float64(t.budget)*math.Sqrt(max(cost/float64(t.size), 1)), float64(longestBudget))
}
