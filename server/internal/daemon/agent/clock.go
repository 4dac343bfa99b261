package agent

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var booted = time.Now().Add(-uptime())

// now is the protocol's clock. It runs from the host's boot, as the gate's routes
// do, so a time that one agent leaves in them means the same to the next.
func now() time.Duration { return time.Since(booted) }

func uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // it fails only for an unknown clock
	return time.Duration(t.Nano())
}

// timerSlack is mostly for the runtime's monitor thread, which sleeps for 20 µs at a time while handoffs run.
const timerSlack = 500 * time.Microsecond

// slackenTimers only saves CPU, so it may fail.
func slackenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
