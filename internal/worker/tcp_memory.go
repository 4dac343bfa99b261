//go:build linux

package worker

import (
	"math"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// TCP's memory is the whole host's, and by default a sixteenth of it. Beyond that the kernel rations every socket.
// So backlogs go to the kernel only while it has used less than half. See journal/bugs/a-slow-crowd-took-tcps-memory.md.

// tcpMemoryLook is how long one reading is used, since a reading costs more than a Write.
const tcpMemoryLook = 10 * time.Millisecond

var tcpMemory struct {
	sync.Mutex
	readAt time.Time
	spare  int64
}

// claimTCPMemory reports whether the host can spare n bytes.
func claimTCPMemory(n int) bool {
	m := &tcpMemory
	m.Lock()
	defer m.Unlock()
	if time.Since(m.readAt) > tcpMemoryLook {
		m.spare, m.readAt = spareTCPMemory(), time.Now()
	}
	if m.spare < int64(n) {
		return false
	}
	m.spare -= int64(n)
	return true
}

func spareTCPMemory() int64 {
	page := int64(os.Getpagesize())
	// Only the first network namespace shows the limit. Elsewhere it is taken to be the default.
	pages, ok := numberIn("/proc/sys/net/ipv4/tcp_mem", "\t")
	limit := pages * page
	if host := (unix.Sysinfo_t{}); !ok && unix.Sysinfo(&host) == nil {
		limit = int64(host.Totalram) * int64(host.Unit) / 16
	}
	used, ok := numberIn("/proc/net/sockstat", " mem ") // TCP's line is the first that has one
	if !ok {
		return math.MaxInt64 // the kernel's own limit remains
	}
	return limit/2 - used*page
}

// numberIn returns the number that follows the first mark in a file.
func numberIn(path, mark string) (int64, bool) {
	text, _ := os.ReadFile(path) // then it has no mark
	_, rest, _ := strings.Cut(string(text), mark)
	n, err := strconv.ParseInt(rest[:max(strings.IndexAny(rest, " \t\n"), 0)], 10, 64)
	return n, err == nil
}
