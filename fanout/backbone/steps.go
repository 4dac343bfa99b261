package backbone

import (
	"context"
	"encoding/json"
	"sync"
	"time"
)

// A host that is cut off misses a step of the log's clock that is undone before it is back. So routers watch that clock, and tell whoever finds them.

const (
	stepsHeader   = "Fanout-Steps"
	watchInterval = 250 * time.Millisecond
	keptSteps     = 16
)

// A step is one in either direction, of at most Size.
type step struct {
	Size, Age time.Duration
	seen      time.Time
}

// A stepWatch is a router's.
type stepWatch struct {
	mu    sync.Mutex
	last  *reading
	steps []step // oldest first
}

// watchSteps runs until the client ends.
func (c *Client) watchSteps() {
	for ticks := time.Tick(watchInterval); ; {
		if l := c.current(); l != nil {
			l, done := l.aside()
			if r, err := l.readClock(); err == nil {
				c.steps.note(r)
			}
			done()
		}
		select {
		case <-ticks:
		case <-c.ctx.Done():
			return
		}
	}
}

func (w *stepWatch) note(r *reading) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.last == nil {
		w.last = r
	}
	if ahead := r.said.Sub(w.last.at(r.sent)); ahead > r.trip+maxDrift || -ahead > w.last.trip+maxDrift {
		w.steps = append(w.steps, step{Size: ahead.Abs() + max(r.trip, w.last.trip), seen: time.Now()})
	} else if r.trip > max(2*w.last.trip, maxDrift) { // it could hide the next step
		return
	}
	if w.last = r; len(w.steps) > keptSteps {
		w.steps[1].Size += w.steps[0].Size
		w.steps = w.steps[1:]
	}
}

func (w *stepWatch) report() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, s := range w.steps {
		w.steps[i].Age = time.Since(s.seen)
	}
	text, _ := json.Marshal(w.steps) // they are numbers
	return string(text)
}

// steppedSince returns how far the log's clock may have been out at any time since t.
func (c *Client) steppedSince(ctx context.Context, t time.Time) (sum time.Duration, err error) {
	var steps []step
	err = c.retry(ctx, func(l *link) error {
		found, err := c.findRouter(l)
		if err == nil {
			_ = json.Unmarshal([]byte(found.Header.Get(stepsHeader)), &steps) // the last release's routers report none
		}
		return err
	})
	for _, s := range steps {
		if s.Age <= time.Since(t) {
			sum += s.Size
		}
	}
	return sum, err
}
