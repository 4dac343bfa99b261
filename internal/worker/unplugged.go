//go:build linux

package worker

import (
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// An unplugged socket is harmless, and to close it is half of a worker's part in a move. So that waits until no more are leaving.
// It is as good as closed: its room counts as free, and whatever needs a descriptor closes one first.
var unplugged closeQueue

const (
	// lull is longer than a drain's pauses between one worker's handoffs.
	lull = 500 * time.Millisecond
	// longestPutOff is for a gateway whose connections never stop leaving.
	longestPutOff = 30 * time.Second
)

type closeQueue struct {
	mu          sync.Mutex
	waiting     []descriptor
	first, last time.Time // that one was added
	timed       bool
}

// A descriptor's file is nil unless the runtime's poller has it. Its close takes it out of any epoll.
type descriptor struct {
	fd   int
	file *os.File
}

func (q *closeQueue) add(all []descriptor) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting, q.last = append(q.waiting, all...), time.Now(); !q.timed {
		q.timed, q.first = true, q.last
		time.AfterFunc(lull, q.closeInLull)
	}
}

func (q *closeQueue) closeInLull() {
	for sorted := false; !q.putOff(); sorted = true {
		if !sorted {
			q.sort()
		}
		q.close(64)
	}
}

// sort has neighbours in the kernel's memory closed together, since sockets are made in about the order of their descriptors.
func (q *closeQueue) sort() {
	q.mu.Lock()
	defer q.mu.Unlock()
	slices.SortFunc(q.waiting, func(a, b descriptor) int { return a.fd - b.fd })
}

// putOff reports whether closeInLull has no more to do for now.
func (q *closeQueue) putOff() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.timed = len(q.waiting) > 0; !q.timed {
		q.waiting = nil
		return true
	}
	left := min(time.Until(q.last.Add(lull)), time.Until(q.first.Add(longestPutOff)))
	if left > 0 {
		time.AfterFunc(left, q.closeInLull)
	}
	return left > 0
}

// close closes up to n, none of which lingers, and reports whether there were any.
func (q *closeQueue) close(n int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	kept := max(len(q.waiting)-n, 0)
	some := q.waiting[kept:]
	for i, d := range some {
		if some[i].file = nil; d.file != nil {
			_ = d.file.Close()
		} else {
			_ = unix.Close(d.fd)
		}
	}
	q.waiting = q.waiting[:kept]
	return len(some) > 0
}
