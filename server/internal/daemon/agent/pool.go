package agent

import (
	"sync"

	"github.com/tidewater/relay/internal/delay"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

const (
	// So many sockets take a goroutine over half a millisecond, beside which waking another costs little.
	restoresPerRun, socketsPerRun = 16, 32

	maxIdle = 32
)

// A pool has lasting goroutines, each of which does one step of a handoff's work in the kernel, for all its sockets.
// A new goroutine would have to grow its stack each time. No job waits for a free one, since a worker can hold any up.
type pool struct {
	busy sync.WaitGroup

	mu      sync.Mutex
	idle    []chan<- func() // the latest has the warmest stack
	stopped bool
}

// Go never blocks.
func (p *pool) Go(job func()) {
	p.busy.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- job
		p.idle = p.idle[:last]
	} else {
		go p.run(job)
	}
}

func (p *pool) run(job func()) {
	for next := make(chan func(), 1); job != nil; job = <-next {
		delay.Maybe()
		job()
		p.rest(next)
		p.busy.Done()
	}
}

func (p *pool) rest(next chan<- func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped || len(p.idle) == maxIdle {
		close(next)
	} else {
		p.idle = append(p.idle, next)
	}
}

// stop waits briefly for the goroutines that are busy.
func (p *pool) stop() {
	p.mu.Lock()
	for _, next := range p.idle {
		close(next)
	}
	p.idle, p.stopped = nil, true
	p.mu.Unlock()
	waitBriefly(&p.busy)
}

// share deals n sockets out evenly, to this goroutine and as many others as keep a big handoff's freeze little longer
// than a small one's. None has two users' sockets, since any of them can hold it up.
func (p *pool) share(n, perRun int, user func(i int) uint32, run func(from, to int)) {
	var others sync.WaitGroup
	defer others.Wait()
	count := max((n+perRun-1)/perRun, 1)
	for next, most := 0, (n+count-1)/count; next < n; {
		from, to := next, next+1
		for to < min(from+most, n) && user(to) == user(from) {
			to++
		}
		if next = to; to == n {
			run(from, to)
		} else {
			others.Add(1)
			p.Go(func() { defer others.Done(); run(from, to) })
		}
	}
}

// forEach is [pool.share] for a job that takes one socket of an action.
func forEach[A handoff.Action](p *pool, n, perRun int, user func(i int) uint32, job func(i int)) {
	p.share(n, perRun, user, func(from, to int) {
		for i := from; i < to; i++ {
			job(i)
			progress[A](i+1, n)
		}
	})
}

// unshared is the user of sockets that no worker has yet.
func unshared(int) uint32 { return root }
