package datapath

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A replayed frame passes through its processor's backlog. That is mostly emptied
// within the write, but before Linux 6.5 not while ksoftirqd is waiting to run. Then
// a thread that changes processor overtakes its own frames, and one that keeps its
// processor fills the backlog, which by default holds 1,000.
const (
	shortBurst = 16  // is over too soon to be worth the system calls
	yieldEvery = 256 // frames
)

// inOrder calls send for 0 to n-1, so that the kernel receives the packets in that order.
// Only time is lost if the kernel refuses to help, so that is no error.
func inOrder(n int, backlog *backlogWaiter, send func(i int)) {
	if n > shortBurst {
		defer stayOnProcessor()()
	}
	for i := range n {
		send(i)
		if n > shortBurst && (i%yieldEvery == yieldEvery-1 || i == n-1) {
			_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
			backlog.await()
		}
	}
}

func stayOnProcessor() (leave func()) {
	runtime.LockOSThread()
	var allowed, only unix.CPUSet
	current, ok := processor()
	only.Set(int(current))
	if !ok || unix.SchedGetaffinity(0, &allowed) != nil || unix.SchedSetaffinity(0, &only) != nil {
		return runtime.UnlockOSThread
	}
	return func() {
		_ = unix.SchedSetaffinity(0, &allowed)
		runtime.UnlockOSThread()
	}
}

func processor() (current uint32, ok bool) {
	_, _, errno := unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&current)), 0, 0)
	return current, errno == 0
}
