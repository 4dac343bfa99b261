package pace

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
)

// A lane runs one handoff after another. A freeze waits its turn for the processors of two hosts, and for the link
// between them. While those have room to spare, more lanes hardly lengthen it. After that they only lengthen it, and
// move nobody sooner. So lanes are added until the mean freeze meets its budget.
//
// A freeze may also be long with nothing busy: the target is far, the machine is slow, or a worker is throttled.
// Closing lanes would then only slow the drain. So the budget is never less than a little over what the fewest lanes give.

// Batch is the usual weight of a handoff. One that is larger, since a bucket cannot be split, takes more than one lane.
const Batch = 64

// terms are what an operation may ask of the clients.
type terms struct {
	budget time.Duration // for a freeze
	least  float64       // lanes
}

var (
	usual   = terms{5 * time.Millisecond, 2}
	hurried = terms{10 * time.Millisecond, 4}
	overdue = terms{longestBudget, 12}
)

const (
	mostLanes = 32
	// longestBudget is half of what a target has for its vote.
	longestBudget = 50 * time.Millisecond
	// tolerance is how many times as long as with the fewest lanes a freeze may always be.
	tolerance = 1.5
	// gain is the share by which the number of lanes can change in the time of one freeze.
	gain = 0.5

	// bytesPerConn of state or queues count as one more connection, so that a handoff carries at most 512 KiB.
	bytesPerConn = 8 << 10
	// untilKnown is how many each is taken to have at first.
	untilKnown = 2 * bytesPerConn
)

// lanes bounds the handoffs that are under way.
type lanes struct {
	open                    float64
	handoffs, weight, conns int // under way
	unhindered              baseline

	bytesEach int // lately
	measured  bool
}

func (l *lanes) begin(b placement.Batch) {
	l.handoffs, l.weight, l.conns = l.handoffs+1, l.weight+b.Weight(), l.conns+b.Conns
}

func (l *lanes) hasRoom(t terms) bool { return l.inUse() < l.within(t) }

func (l *lanes) end(b placement.Batch, d handoff.Decided, t terms) {
	if d.Outcome != handoff.Refused { // which froze nobody, and shows no room
		l.adjust(float64(l.cost(b))/Batch, d, t)
	}
	l.handoffs, l.weight, l.conns = l.handoffs-1, l.weight-b.Weight(), l.conns-b.Conns
	if d.Moved+d.Stayed > 0 {
		each := d.Bytes / max(d.Moved, 1)
		if l.measured {
			each = (each + 3*l.bytesEach) / 4
		}
		l.bytesEach, l.measured = each, true
	}
}

// adjust learns from a handoff that took so many lanes.
func (l *lanes) adjust(took float64, d handoff.Decided, t terms) {
	open, size := l.allowed(t), max(took, 1)
	l.unhindered.note(float64(d.Frozen)/size, d.Outcome == handoff.Committed, l.within(t) == t.least)
	budget := min(max(float64(t.budget), tolerance*l.unhindered.mean), float64(longestBudget))
	if !l.unhindered.known {
		return
	} else if budget > float64(t.budget) {
		l.unhindered.age(min(took/open, 1), l.handoffs-1)
	}
	spare := max(1-float64(d.Frozen)/min(budget*size, float64(longestBudget)), -1)
	// A short freeze shows no room while most lanes are unused.
	if spare < 0 || d.Outcome == handoff.Committed && 2*l.inUse() >= open {
		l.open = open + gain*spare*took
	}
}

func (l *lanes) allowed(t terms) float64 { return min(max(l.open, t.least), mostLanes) }

func (l *lanes) within(t terms) float64 {
	if !l.unhindered.known {
		return t.least
	}
	return l.allowed(t)
}

func (l *lanes) cost(b placement.Batch) int { return b.Weight() + l.forBytes(b.Conns) }

func (l *lanes) inUse() float64 { return float64(l.weight+l.forBytes(l.conns)) / Batch }

// forBytes is what the bytes of so many connections add to their weight.
func (l *lanes) forBytes(conns int) int {
	if !l.measured {
		return conns * untilKnown / bytesPerConn
	}
	return conns * l.bytesEach / bytesPerConn
}

// A baseline is the mean freeze of a Batch with the fewest lanes. So that a bad moment, such as a cold start, does not
// set the pace for long, the other lanes are closed now and then to measure it again.
type baseline struct {
	mean  float64
	known bool

	sum           float64
	samples, skip int
	lived, life   float64 // in freezes, end to end
}

const enoughSamples, firstLife, longestLife = 6, 8, 64

func (b *baseline) note(frozen float64, committed, fewest bool) {
	if b.skip > 0 {
		b.skip--
	} else if fewest && committed {
		if b.sum, b.samples = b.sum+frozen, b.samples+1; b.samples == enoughSamples {
			*b = baseline{mean: b.sum / enoughSamples, known: true, life: b.life}
		}
	}
}

// age is for a baseline that has set the budget. The handoffs that are under way began with more lanes, and the next may end before the last of them.
func (b *baseline) age(freezes float64, underWay int) {
	if b.lived += freezes; b.lived >= firstLife+b.life {
		*b = baseline{mean: b.mean, skip: underWay + 1, life: min(2*b.life+firstLife, longestLife)}
	}
}
