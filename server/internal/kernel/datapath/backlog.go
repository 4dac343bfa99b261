package datapath

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

const (
	// shortBacklog leaves room for what several threads send before they look again.
	shortBacklog = 128
	// maxPasses ends the wait where other traffic keeps the backlog long. One is too few: a frame, and
	// the answer to it, join the backlog again at each virtual link.
	maxPasses = 12
	// Replays may wait in vain for backlogPatience in each backlogPeriod, all of them together. The agent's loop waits with them.
	backlogPatience, backlogPeriod = time.Second, 10 * time.Second
)

// A backlogWaiter keeps replays from overflowing a processor's backlog. Yielding
// is not enough, since the scheduler need not choose ksoftirqd. See order.go.
type backlogWaiter struct {
	mu     sync.Mutex
	since  time.Time
	wasted time.Duration
}

// await waits until this processor has dealt with the frames that are in its backlog, if they are many.
func (w *backlogWaiter) await() {
	if cpu, ok := processor(); ok && !hasTCX() { // which came just after the kernel stopped leaving frames to ksoftirqd
		w.watch(func() (done, left uint32) { return readBacklog(cpu) })
	}
}

func (w *backlogWaiter) watch(read func() (done, left uint32)) {
	before, ahead := read()
	begun, done, left, patience := time.Now(), before, ahead, w.patience()
	for left > shortBacklog && done-before < maxPasses*ahead && time.Since(begun) < patience {
		time.Sleep(100 * time.Microsecond)
		done, left = read()
	}
	if left > shortBacklog {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.wasted += time.Since(begun)
	}
}

func (w *backlogWaiter) patience() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.since) > backlogPeriod {
		w.since, w.wasted = time.Now(), 0
	}
	return backlogPatience - w.wasted
}

func readBacklog(cpu uint32) (done, left uint32) {
	text, _ := os.ReadFile("/proc/thread-self/net/softnet_stat") // without it there is nothing to wait for
	return parseBacklog(string(text), cpu)
}

// parseBacklog returns how many frames a processor has dealt with, and how many are waiting.
func parseBacklog(text string, cpu uint32) (done, left uint32) {
	for line := range strings.Lines(text) {
		if columns := strings.Fields(line); len(columns) >= 13 && columns[12] == fmt.Sprintf("%08x", cpu) {
			_, _ = fmt.Sscanf(columns[0]+" "+columns[11], "%x %x", &done, &left)
		}
	}
	return done, left
}
