package hold

import (
	"sync"
	"time"
)

// A doubt says when to ask again whether the backend answers Expect. One that does may leave out
// the "100 Continue" if it was so slow that the body had come, so one answer without it proves nothing.
// The gaps double, since each question delays an OPEN at a backend that really ignores it.
type doubt struct {
	mu    sync.Mutex
	path  string // that was ignored. Another may lead to another server
	next  time.Time
	gap   time.Duration
	begun bool
	ended bool
}

// begin notes an answer without it. A second time is final: the backend may have servers of both kinds.
func (d *doubt) begin(path string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.path, d.begun, d.ended = path, true, d.ended || d.begun
}

// due reports whether to ask now, and takes it that the caller will.
func (d *doubt) due(path string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ended || path != d.path || time.Now().Before(d.next) {
		return false
	}
	d.gap = max(2*d.gap, probeTimeout)
	d.next = time.Now().Add(d.gap)
	return true
}

func (d *doubt) hasBegun() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.begun
}

// end is for a backend that has refused the question outright.
func (d *doubt) end() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ended = true
}
