package agent

import (
	"sync"

	"github.com/tidewater/relay/server/internal/core/handoff"
)

const (
	// socketsPerLane is a millisecond of repair, or less.
	socketsPerLane = 32
	maxIdleLanes   = 32
)

// A lane is a lasting goroutine that does one step of a handoff's work in the kernel, for all its sockets.
// A new goroutine would have to grow its stack each time. There is always a free lane, since a worker can hold any up.
type lanes struct {
	busy sync.WaitGroup

	mu      sync.Mutex
	idle    []chan<- func() // the latest has the warmest stack
	stopped bool
}

// Go never blocks.
func (ls *lanes) Go(job func()) {
	ls.busy.Add(1)
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if last := len(ls.idle) - 1; last >= 0 {
		ls.idle[last] <- job
		ls.idle = ls.idle[:last]
	} else {
		go ls.run(job)
	}
}

func (ls *lanes) run(job func()) {
	for next := make(chan func(), 1); job != nil; job = <-next {
		job()
		ls.rest(next)
		ls.busy.Done()
	}
}

func (ls *lanes) rest(next chan<- func()) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.stopped || len(ls.idle) == maxIdleLanes {
		close(next)
	} else {
		ls.idle = append(ls.idle, next)
	}
}

// stop waits briefly for the lanes that are busy.
func (ls *lanes) stop() {
	ls.mu.Lock()
	for _, next := range ls.idle {
		close(next)
	}
	ls.idle, ls.stopped = nil, true
	ls.mu.Unlock()
	waitBriefly(&ls.busy)
}

// share deals n sockets out evenly, to this lane and as many others as keep a big handoff's freeze little longer
// than a small one's. No lane has two users' sockets, since any of them can hold it up.
func (ls *lanes) share(n int, user func(i int) uint32, run func(from, to int)) {
	var others sync.WaitGroup
	defer others.Wait()
	count := max((n+socketsPerLane-1)/socketsPerLane, 1)
	for next, most := 0, (n+count-1)/count; next < n; {
		from, to := next, next+1
		for to < min(from+most, n) && user(to) == user(from) {
			to++
		}
		if next = to; to == n {
			run(from, to)
		} else {
			others.Add(1)
			ls.Go(func() { defer others.Done(); run(from, to) })
		}
	}
}

// forEach is [lanes.share] for a job that takes one socket of an action.
func forEach[A handoff.Action](ls *lanes, n int, user func(i int) uint32, job func(i int)) {
	ls.share(n, user, func(from, to int) {
		for i := from; i < to; i++ {
			job(i)
			progress[A](i+1, n)
		}
	})
}

// unshared is the user of sockets that no worker has yet.
func unshared(int) uint32 { return root }
