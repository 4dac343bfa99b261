package datapath

import (
	"fmt"
	"os"
	"strings"
	"time"
)

const (
	// shortBacklog leaves room for what several threads send before they look again.
	shortBacklog = 128
	// maxPasses ends the wait where other traffic keeps the backlog long. One is too few: a frame, and
	// the answer to it, join the backlog again at each virtual link.
	maxPasses = 12
	// backlogPatience only keeps a processor that never gets to its backlog from stopping a replay.
	backlogPatience = time.Second
)

// awaitBacklog waits until this processor has dealt with the frames that are in its backlog, if they are many.
// Yielding is not enough, since the scheduler need not choose ksoftirqd. See order.go.
func awaitBacklog() {
	cpu, ok := processor()
	if !ok || hasTCX() { // which came just after the kernel stopped leaving frames to ksoftirqd
		return
	}
	before, ahead := readBacklog(cpu)
	for begun, done, left := time.Now(), before, ahead; left > shortBacklog && done-before < maxPasses*ahead && time.Since(begun) < backlogPatience; {
		time.Sleep(100 * time.Microsecond)
		done, left = readBacklog(cpu)
	}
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
