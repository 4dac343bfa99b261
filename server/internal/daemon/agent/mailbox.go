package agent

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater/relay/internal/delay"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

// A mailbox is how every other goroutine reaches the loop.
type mailbox struct {
	ctx   context.Context // ends when the agent stops
	inbox chan task
}

type task struct {
	run     func(*loop)
	abandon func() // if set, runs instead when the agent stops first
}

func newMailbox(ctx context.Context) mailbox { return mailbox{ctx, make(chan task, 4096)} }

// do has the loop run f, unless the agent stops.
func (m mailbox) do(f func(*loop)) { m.send(task{run: f}) }

// send is do for a task that owns descriptors, and must close them one way or the other.
func (m mailbox) send(t task) {
	delay.Maybe()
	select {
	case m.inbox <- t:
	case <-m.ctx.Done():
		t.giveUp()
	}
}

// sendAll is send for several, which run in order in one turn of the loop.
func (m mailbox) sendAll(tasks []task) {
	m.send(task{
		run: func(l *loop) {
			for _, t := range tasks {
				t.run(l)
			}
		},
		abandon: func() {
			for _, t := range tasks {
				t.giveUp()
			}
		},
	})
}

// abandonAll empties the mailbox, once the loop and every sender have ended.
func (m mailbox) abandonAll() {
	for range len(m.inbox) {
		(<-m.inbox).giveUp()
	}
}

func (t task) giveUp() {
	if t.abandon != nil {
		t.abandon()
	}
}

// post gives the Node an event.
func (m mailbox) post(ev handoff.Event) { m.do(func(l *loop) { l.step(ev) }) }

// call runs f in the loop and waits for its answer, which is zero if the agent stops.
func call[T any](m mailbox, f func(*loop) T) (answer T) {
	done := make(chan T, 1)
	m.do(func(l *loop) { done <- f(l) })
	select {
	case answer = <-done:
	case <-m.ctx.Done():
	}
	return answer
}

// ask is call for a question to the Node.
func ask[T any](m mailbox, f func(*handoff.Node) T) T {
	return call(m, func(l *loop) T { return f(l.node) })
}

// A waiter waits for something to become true of the loop.
type waiter struct {
	ctx   context.Context
	until func(*loop) bool
	wake  func()
}

// await returns once until is true, or its patience is over. The loop tries it after each turn, so it must be quick.
func (m mailbox) await(ctx context.Context, patience time.Duration, until func(*loop) bool) {
	ctx, wake := context.WithTimeout(ctx, patience)
	defer wake()
	m.do(func(l *loop) { l.waiters = append(l.waiters, waiter{ctx, until, wake}) })
	select {
	case <-ctx.Done():
	case <-m.ctx.Done():
	}
}

func (l *loop) wakeWaiters() {
	l.waiters = slices.DeleteFunc(l.waiters, func(w waiter) bool {
		if w.until(l) {
			w.wake()
		}
		return w.ctx.Err() != nil
	})
}
