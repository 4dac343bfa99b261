package host

import (
	"time"

	"golang.org/x/sys/unix"
)

var booted = time.Now().Add(-SinceBoot())

// Now is the protocol's clock. It runs from the host's boot, as the gate's routes
// do, so a time that one agent leaves in them means the same to the next.
func Now() time.Duration { return time.Since(booted) }

// SinceBoot is the kernel's own clock, which lasts as long as the gate's pins do.
func SinceBoot() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // it fails only for an unknown clock
	return time.Duration(t.Nano())
}
