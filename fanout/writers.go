package fanout

import (
	"runtime"
	"sync"
	"time"
)

const (
	// perWriter is how many subscribers may wait for each writer before another starts.
	// Waking a thread costs as much as several writes.
	perWriter = 64
	// perTurn is how many a writer takes at once.
	perTurn = 16
	// longestRun is how long a writer keeps its processor from requests and handoffs.
	longestRun = 500 * time.Microsecond
)

// writers write to the subscribers that have news, oldest first. The longer one
// waits its turn, the more a single system call carries.
type writers struct {
	mu      sync.Mutex
	waiting []*Subscriber // each at most once
	next    int           // waiting[next:] have not been taken
	running int
}

// mostWriters leaves one processor for requests and handoffs.
var mostWriters = max(runtime.GOMAXPROCS(0)-1, 1)

func (s *Subscriber) wake() {
	if !s.scheduled.Swap(true) {
		s.hub.writers.add(s)
	}
}

func (w *writers) add(s *Subscriber) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.next > len(w.waiting)/2 { // reuse the array
		left := copy(w.waiting, w.waiting[w.next:])
		clear(w.waiting[left:])
		w.waiting, w.next = w.waiting[:left], 0
	}
	w.waiting = append(w.waiting, s)
	if w.running < mostWriters && len(w.waiting)-w.next > w.running*perWriter {
		w.running++
		go w.run()
	}
}

// growStack makes room at once for a write through TLS. Each later doubling would have to adjust every frame by then in use.
//
//go:noinline
func growStack() {
	var room [10 << 10]byte
	runtime.KeepAlive(&room)
}

func (w *writers) run() {
	growStack()
	began := time.Now()
	var turn [perTurn]*Subscriber
	for n := w.take(turn[:]); n > 0; n = w.take(turn[:]) {
		for _, s := range turn[:n] {
			s.scheduled.Store(false)
			s.write()
		}
		if time.Since(began) > longestRun {
			giveWay()
			began = time.Now()
		}
	}
}

func (w *writers) take(into []*Subscriber) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := copy(into, w.waiting[w.next:])
	clear(w.waiting[w.next:][:n])
	if w.next += n; n == 0 {
		w.running--
	}
	return n
}
