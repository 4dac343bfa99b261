package brake

import (
	"math"

	"golang.org/x/sys/unix"
)

// Release lifts a socket's pacing limit, if that is a brake. It only saves time, so it reports no error.
func Release(fd int) {
	if rate, err := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE); err == nil && Is(rate) {
		_ = unix.SetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, math.MaxUint64)
	}
}
