package drain

import (
	"context"
	"github.com/tidewater/relay/internal/knob"
	"sync"
	"time"
)

// Rates are in connections a second.
const (
	// freezeBudget is the longest that a handoff should take. Each one waits its
	// turn in the workers on both sides, just as clients' requests do, so a
	// slow one means that the hosts are too busy for this much moving.

	leastRate = 500
	// growth is the rate gained for each connection that moves within the budget.

	// However busy the hosts stay, an operation with no deadline falls no more
	// than slack behind steadyRate. That drains 60,000 connections in 23 s.
	steadyRate = 3_000
	slack      = 3 * time.Second

	// A drain with a deadline spreads its handoffs over pacedShare of it, and may
	// be late by slackShare. The rest is for stragglers and fronts.
	pacedShare = 0.55
	slackShare = 0.2

	// A handoff takes batchTime's worth of connections, since big ones cost
	// less for each connection and small ones freeze each for less.
	leastBatch = 64
)

// A pace decides when each handoff starts, and how big it is. Like TCP, it
// speeds up until it sees delay and then halves its rate, but it keeps between
// the earliest and the latest that the operator allows.
type pace struct {
	begun    time.Time
	earliest schedule
	latest   schedule

	mu     sync.Mutex
	rate   float64
	next   time.Time // by that rate
	slowed time.Time
	spent  int
}

// A schedule says when a given amount of work is due, from the beginning.
type schedule struct {
	delay time.Duration
	rate  float64 // zero for no limit
	end   time.Duration
}

func (s schedule) due(work int) time.Duration {
	if s.rate == 0 {
		return s.delay
	}
	return min(s.delay+seconds(float64(work)/s.rate), s.end)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// newPace paces total work, within a time or else as fast as the budget allows.
func newPace(begun time.Time, within time.Duration, total int) *pace {
	p := &pace{begun: begun, rate: firstRate, latest: schedule{slack, steadyRate, 1<<63 - 1}}
	if within > 0 {
		span, late := seconds(within.Seconds()*pacedShare), seconds(within.Seconds()*slackShare)
		rate := float64(max(total, 1)) / span.Seconds()
		p.earliest, p.latest = schedule{0, rate, span}, schedule{late, rate, late + span}
	}
	return p
}

// size is how much work the next handoff should take on.
func (p *pace) size() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if b := knob.Get("batch", 0); b > 0 {
		return b
	}
	rate := p.rate
	if p.earliest.rate > 0 {
		rate = p.earliest.rate
	}
	return min(max(int(rate*batchTime.Seconds()), knob.Get("leastbatch", 128)), mostBatch)
}

// book returns when a piece of work should start, if it is asked for at now.
func (p *pace) book(now time.Time, work int) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spent += work
	due := max(min(p.next.Sub(p.begun), p.latest.due(p.spent)), p.earliest.due(p.spent), now.Sub(p.begun))
	p.next = p.begun.Add(due + seconds(float64(work)/p.rate))
	return p.begun.Add(due)
}

func (p *pace) wait(ctx context.Context, work int) { sleep(ctx, time.Until(p.book(time.Now(), work))) }

// observe learns from a handoff that has just been decided.
func (p *pace) observe(now time.Time, work int, frozen time.Duration, committed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !committed {
		p.spent -= work // it will have to be done again
	}
	switch {
	case frozen <= freezeBudget && committed:
		p.rate = min(p.rate+growth*float64(work), mostRate)
	case frozen > freezeBudget && now.Add(-frozen).After(p.slowed): // else it began at the old rate
		p.rate, p.slowed = max(p.rate*backOff(frozen), leastRate), now
	}
}

// backOff is the share of the rate to keep after a freeze that was over budget.
// One that is only just over is more often luck than load.
func backOff(frozen time.Duration) float64 {
	return min(max(float64(freezeBudget)/float64(frozen), 0.5), 0.9)
}

var (
	freezeBudget = time.Duration(knob.Get("budget", 30)) * time.Millisecond
	firstRate    = float64(knob.Get("first", 12000))
	mostRate     = float64(knob.Get("most", 40000))
	growth       = float64(knob.Get("growth", 3))
	mostBatch    = knob.Get("mostbatch", 224)
	batchTime    = time.Duration(knob.Get("batchtime", 8)) * time.Millisecond
)
