package agent

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

func now() time.Duration { return host.Now() }

// timerSlack is mostly for the runtime's monitor thread, which sleeps for 20 µs at a time while handoffs run.
const timerSlack = 500 * time.Microsecond

// slackenTimers only saves CPU, so it may fail.
func slackenTimers() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
