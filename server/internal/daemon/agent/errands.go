package agent

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater/relay/internal/delay"
)

const (
	// maxErrands is how many may wait before the agent takes no more of that user's descriptors.
	maxErrands = 1024
	// stopPatience is how long an agent that stops waits for calls on workers' descriptors.
	stopPatience = 5 * time.Second
)

// A worker can make almost any call on a socket of its own take as long as it
// likes. So the loop makes none that could wait. They are errands, which run in
// order for each user, and can hold up only that user's.
type errands struct {
	mu      sync.Mutex
	waiting map[uint32][]func() // a user is in it while a goroutine runs them
	running sync.WaitGroup
}

// do never blocks.
func (e *errands) do(user uint32, errand func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.waiting == nil {
		e.waiting = map[uint32][]func(){}
	}
	queue, begun := e.waiting[user]
	e.waiting[user] = append(queue, errand)
	if !begun {
		e.running.Go(func() {
			for errand := e.next(user); errand != nil; errand = e.next(user) {
				delay.Maybe()
				errand()
			}
		})
	}
}

// later is do after a while.
func (e *errands) later(after time.Duration, user uint32, errand func()) {
	e.running.Go(func() {
		time.Sleep(after)
		e.do(user, errand)
	})
}

func (e *errands) next(user uint32) (errand func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	queue := e.waiting[user]
	if len(queue) == 0 {
		delete(e.waiting, user)
		return nil
	}
	errand, queue[0], e.waiting[user] = queue[0], nil, queue[1:]
	return errand
}

// await returns when the user's errands so far are done, or at once if fewer than most are unfinished.
func (e *errands) await(ctx context.Context, user uint32, most int) {
	e.mu.Lock()
	queue, begun := e.waiting[user]
	e.mu.Unlock()
	if !begun || len(queue)+1 < most {
		return
	}
	done := make(chan struct{})
	e.do(user, func() { close(done) })
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// waitBriefly is for goroutines that a worker can hold up for ever.
func waitBriefly(group *sync.WaitGroup) {
	done := make(chan struct{})
	go func() { group.Wait(); close(done) }()
	select {
	case <-done:
	case <-time.After(stopPatience):
	}
}
