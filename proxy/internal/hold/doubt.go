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
	next  time.Time
	gap   time.Duration
	ended bool
}

// due reports whether to ask now, and takes it that the caller will.
func (d *doubt) due() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ended || time.Now().Before(d.next) {
		return false
	}
	d.gap = max(2*d.gap, probeTimeout)
	d.next = time.Now().Add(d.gap)
	return true
}

// end is for a backend that has refused the question outright.
func (d *doubt) end() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ended = true
}
