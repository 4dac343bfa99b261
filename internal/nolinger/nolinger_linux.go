package nolinger

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// patience is how long a close may wait before it is interrupted.
const patience = time.Millisecond

// Close closes descriptors. Those that do not linger share one Run, which costs more than a close.
func Close(fds ...int) {
	for len(fds) > 0 {
		Run(func() {
			for began := time.Now(); len(fds) > 0 && time.Since(began) < patience; fds = fds[1:] {
				_ = unix.Close(fds[0])
			}
		})
	}
}

// Run calls a function that closes something.
func Run(closing func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var done atomic.Bool
	defer done.Store(true)
	thread := unix.Gettid()
	defer time.AfterFunc(patience, func() {
		// A close that no signal ends, such as on a FUSE mount, must cost little.
		for pause := patience; !done.Load(); pause = min(pause+pause/4, time.Second) {
			_ = unix.Tgkill(unix.Getpid(), thread, unix.SIGURG) // which Go sends its own threads too
			time.Sleep(pause)
		}
	}).Stop()
	closing()
}
