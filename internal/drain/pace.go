package drain

import (
	"context"
	"sync/atomic"
	"time"
)

// A pace spreads an amount of work evenly over a span. A nil pace never waits.
type pace struct {
	start time.Time
	span  time.Duration
	total int
	spent atomic.Int64
}

func newPace(start time.Time, span time.Duration, total int) *pace {
	if span == 0 || total == 0 {
		return nil
	}
	return &pace{start: start, span: span, total: total}
}

// wait returns when the next piece of work is due.
func (p *pace) wait(ctx context.Context, weight int) {
	if p != nil {
		share := min(float64(p.spent.Add(int64(weight)))/float64(p.total), 1)
		sleep(ctx, time.Until(p.start.Add(time.Duration(share*float64(p.span)))))
	}
}

// refund takes back a piece of work that will have to be done again.
func (p *pace) refund(weight int) {
	if p != nil {
		p.spent.Add(-int64(weight))
	}
}
