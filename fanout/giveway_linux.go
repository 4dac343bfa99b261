package fanout

import (
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// bell is an eventfd that the runtime polls, or nil if there was no descriptor to spare.
var bell = sync.OnceValue(func() syscall.RawConn {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil
	}
	raw, _ := os.NewFile(uintptr(fd), "eventfd").SyscallConn() // fails only for a nil file
	return raw
})

var ring = [8]byte{1}

// giveWay lets the goroutines run whose input has come. The runtime looks for those only when it has nothing
// else to do, or every 10 ms, so Gosched would not find them. This waits for input of its own, which is already there.
func giveWay() {
	raw, rung := bell(), false
	if raw != nil {
		_ = raw.Read(func(fd uintptr) (done bool) {
			if done, rung = rung, true; !done {
				_, err := unix.Write(int(fd), ring[:])
				done = err != nil
			}
			return done
		})
	}
}
