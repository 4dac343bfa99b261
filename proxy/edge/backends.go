package edge

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// After a dial has failed, its backend is avoided for leastAvoidance, and for avoidanceFactor times as long as the
// client had to wait. A health check leaves from the host's address, so it may pass where every leg times out.
const leastAvoidance, avoidanceFactor = 2 * time.Second, 10

// A backend is shared by all listeners, and outlasts a reload.
type backend struct {
	address  string
	pairs    atomic.Int64 // those that are dialling it too
	metrics  backendMetrics
	warnings rate.Sometimes
}

func (b *backend) count(more int64) {
	b.pairs.Add(more)
	b.metrics.pairs.Add(float64(more))
}

// backends are all that a route, or a pair that moved here, has named.
type backends struct {
	mu        sync.Mutex
	byAddress map[string]*backend
}

func (bs *backends) named(address string) *backend {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if bs.byAddress == nil {
		bs.byAddress = map[string]*backend{}
	}
	if bs.byAddress[address] == nil {
		bs.byAddress[address] = &backend{address: address, metrics: backendMetricsOf(address), warnings: rate.Sometimes{Interval: 10 * time.Second}}
	}
	return bs.byAddress[address]
}

// A candidate is a backend as one route sees it.
type candidate struct {
	*backend

	// Under the route's lock.
	up         context.Context // ends when its health checks fail
	markDown   context.CancelFunc
	avoidUntil time.Time
}

// doubt orders candidates: the sound, those whose last dial failed, and those that are down.
func (c *candidate) doubt(now time.Time) int {
	switch {
	case c.up.Err() != nil:
		return 2
	case now.Before(c.avoidUntil):
		return 1
	}
	return 0
}

// choose counts a pair for the soundest backend with the fewest, or returns nil if all have been tried. Even one that is down
// gets its turn, since the fault may be the check's. worthwhile ends if the backend goes down while another is left to try.
func (r *route) choose(tried []*candidate) (best *candidate, worthwhile context.Context) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	first := r.next
	for i := range r.candidates {
		at := (first + i) % len(r.candidates)
		c := r.candidates[at]
		if slices.Contains(tried, c) {
			continue
		}
		if best == nil || c.doubt(now) < best.doubt(now) || c.doubt(now) == best.doubt(now) && c.pairs.Load() < best.pairs.Load() {
			best, r.next = c, at+1
		}
	}
	if best == nil {
		return nil, nil
	}
	if best.count(1); best.up.Err() != nil || len(tried) == len(r.candidates)-1 {
		return best, context.Background()
	}
	return best, best.up
}

func (r *route) noteFailedDial(c *candidate, took time.Duration, err error) {
	c.metrics.failures.Inc()
	c.warnings.Do(func() { slog.Warn("cannot connect to a backend", "backend", c.address, "error", err) })
	r.mu.Lock()
	defer r.mu.Unlock()
	c.avoidUntil = time.Now().Add(max(leastAvoidance, avoidanceFactor*took))
}
