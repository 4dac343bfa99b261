package gateway

import (
	"runtime"
	"sync"
	"time"
)

// stuckAfter is how long one outbox may occupy a flusher.
const stuckAfter = 2 * time.Millisecond

// flusherCount is how many goroutines normally write messages. It leaves one
// processor for requests and handoffs. A goroutine per subscriber would put a
// hot topic's whole fan-out into Go's run queue, ahead of them.
var flusherCount = min(max(runtime.GOMAXPROCS(0)-1, 1), 8)

// flushers write the outboxes that have messages, oldest first. The longer an
// outbox waits its turn, the more one system call carries.
type flushers struct {
	mu      sync.Mutex
	queue   []*outbox // each at most once
	next    int       // queue[next:] is waiting
	running int
}

func (f *flushers) schedule(o *outbox) {
	if o.scheduled.Swap(true) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.next > len(f.queue)/2 { // reuse the array
		waiting := copy(f.queue, f.queue[f.next:])
		clear(f.queue[waiting:])
		f.queue, f.next = f.queue[:waiting], 0
	}
	f.queue = append(f.queue, o)
	if f.running < flusherCount {
		f.running++
		go f.run()
	}
}

// run flushes until the queue is empty. If a client does not read, its flusher
// stays with it and others take over.
func (f *flushers) run() {
	var stuck *time.Timer
	for o := f.pop(); o != nil; o = f.pop() {
		if stuck == nil {
			stuck = time.AfterFunc(stuckAfter, f.replace)
		} else {
			stuck.Reset(stuckAfter)
		}
		o.scheduled.Store(false)
		o.flush()
		if !stuck.Stop() {
			return
		}
	}
}

// replace starts two flushers for one, so that a thousand clients that stop
// reading together cost ten timeouts in a row, not a thousand.
func (f *flushers) replace() {
	f.mu.Lock()
	f.running++
	f.mu.Unlock()
	go f.run()
	f.run()
}

func (f *flushers) pop() *outbox {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.next == len(f.queue) {
		f.running--
		return nil
	}
	o := f.queue[f.next]
	f.queue[f.next] = nil
	f.next++
	return o
}
