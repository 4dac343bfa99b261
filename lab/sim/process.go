package sim

import (
	"iter"
	"slices"
	"time"
)

// A process is an agent or a worker: it holds descriptors, and can be paused or killed.
type process struct {
	*host
	dead        bool
	pausedUntil time.Duration
	descriptors []*socket
}

// later runs f after d, or when a pause is over, unless the process has died.
func (p *process) later(d time.Duration, f func()) {
	p.after(d, func() {
		switch {
		case p.dead:
		case p.now < p.wakesAt():
			p.later(p.wakesAt()-p.now, f)
		default:
			f()
		}
	})
}

func (p *process) wakesAt() time.Duration { return max(p.pausedUntil, p.frozenUntil) }

func (p *process) pause(d time.Duration) { p.pausedUntil = max(p.pausedUntil, p.now+d) }

func (p *process) dup(sockets ...*socket) {
	for _, s := range sockets {
		if !p.dead {
			s.descriptors++
			p.descriptors = append(p.descriptors, s)
		}
	}
}

func (p *process) close(sockets ...*socket) {
	for _, s := range sockets {
		if i := slices.Index(p.descriptors, s); i >= 0 {
			p.descriptors = slices.Delete(p.descriptors, i, i+1)
			s.unref()
		}
	}
}

func (p *process) exit() {
	p.dead = true
	for _, s := range p.descriptors {
		s.unref()
	}
	p.descriptors = nil
}

// A thread is straight-line code in a process. Only one thing runs at a time.
type thread struct {
	owner  *process
	resume func()
	yield  func(struct{}) bool
}

// unwind is the panic that ends a thread when its run is over.
type unwind struct{}

func (t *thread) start(owner *process, body func()) {
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if r := recover(); r != nil && r != (unwind{}) {
				panic(r)
			}
		}()
		t.yield = yield
		body()
	})
	t.owner, t.resume = owner, func() { next() }
	owner.threads = append(owner.threads, stop)
	t.wake(0)
}

// suspend returns when a wake comes due.
func (t *thread) suspend() {
	if !t.yield(struct{}{}) {
		panic(unwind{})
	}
}

func (t *thread) wake(d time.Duration) { t.owner.later(d, t.resume) }

func (t *thread) sleep(d time.Duration) {
	t.wake(d)
	t.suspend()
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}
