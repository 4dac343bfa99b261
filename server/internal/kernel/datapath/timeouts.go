package datapath

import (
	"time"

	"golang.org/x/sys/unix"
)

// LeaseLeft returns for how long the lease will last unless it is renewed.
func (g *Gate) LeaseLeft() time.Duration {
	return time.Duration(g.lease.until.Load() - readClock(unix.CLOCK_BOOTTIME))
}

// HasSuspended reports whether a socket's user timeout is suspended for a lapsed lease. See bpf/timers/timeouts.h.
func (g *Gate) HasSuspended(fd int) bool {
	var wait struct {
		_, _         uint64
		Suspended, _ uint32
	}
	return g.objects.LeaseWaits.Lookup(int32(fd), &wait) == nil && wait.Suspended != 0
}
