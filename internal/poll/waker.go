package poll

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/internal/delay"
)

// A Pool runs jobs in order, on as few goroutines as it can. While any job waits,
// one spare goroutine is on its way. So a batch runs on one goroutine without a
// pause, and yet a job that blocks holds up no other.
type Pool struct {
	mu    sync.Mutex
	jobs  []job
	next  int // jobs[next:] are waiting
	spare bool
}

type job interface{ run() }

type jobFunc func()

func (f jobFunc) run() { f() }

// Go has f called soon.
func (p *Pool) Go(f func()) { p.add(jobFunc(f)) }

func (p *Pool) add(j job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.next > len(p.jobs)/2 {
		waiting := copy(p.jobs, p.jobs[p.next:])
		clear(p.jobs[waiting:])
		p.jobs, p.next = p.jobs[:waiting], 0
	}
	p.jobs = append(p.jobs, j)
	p.keepSpare()
}

func (p *Pool) keepSpare() {
	if !p.spare && p.next < len(p.jobs) {
		p.spare = true
		go p.work()
	}
}

// growStack makes room at once for a write through TLS. Each later doubling would have to adjust every frame by then in use.
//
//go:noinline
func growStack() {
	var room [10 << 10]byte
	runtime.KeepAlive(&room)
}

func (p *Pool) work() {
	p.mu.Lock()
	p.spare = false
	for grown := false; p.next < len(p.jobs); grown = true {
		j := p.jobs[p.next]
		p.jobs[p.next] = nil
		p.next++
		p.keepSpare()
		p.mu.Unlock()
		if !grown { // most spares find nothing to do
			growStack()
		}
		delay.Maybe()
		j.run()
		p.mu.Lock()
	}
	p.mu.Unlock()
}

// A Waker calls a parked connection's function, one call at a time, and at least
// once after each wake. A nil Waker does nothing.
type Waker struct {
	pool  *Pool
	call  func()
	state atomic.Int32
	alarm *time.Timer // under its connection's lock
}

// NewWaker returns a Waker that has pool run call.
func NewWaker(pool *Pool, call func()) *Waker { return &Waker{pool: pool, call: call} }

const (
	asleep = iota
	queued
	running
	runningLate // it was woken again meanwhile
)

// Wake has the function called soon.
func (w *Waker) Wake() {
	for w != nil {
		switch state := w.state.Load(); {
		case state == queued || state == runningLate:
			return
		case state == running && w.state.CompareAndSwap(running, runningLate):
			return
		case state == asleep && w.state.CompareAndSwap(asleep, queued):
			w.pool.add(w)
			return
		}
	}
}

func (w *Waker) run() {
	w.state.Store(running)
	w.call()
	if !w.state.CompareAndSwap(running, asleep) {
		w.state.Store(queued)
		w.pool.add(w)
	}
}

// WakeAt replaces the alarm. The zero time is none.
func (w *Waker) WakeAt(t time.Time) {
	switch {
	case w == nil:
	case !t.IsZero() && w.alarm == nil:
		w.alarm = time.AfterFunc(time.Until(t), w.Wake)
	case !t.IsZero():
		w.alarm.Reset(time.Until(t))
	case w.alarm != nil:
		w.alarm.Stop()
		w.alarm = nil
	}
}

// HasPassed is false of the zero time, which is no deadline.
func HasPassed(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }
