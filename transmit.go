package relay

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// quickSize is the most that a system call may copy without the scheduler knowing.
const quickSize = 64 << 10

func recv(fd int, p []byte) (int, error) { return transmit(unix.SYS_RECVFROM, fd, p) }

func send(fd int, p []byte) (int, error) { return transmit(unix.SYS_SENDTO, fd, p) }

// transmit makes a call that cannot block. If told of it, the scheduler would
// take a send that lasts over 20 µs for blocked, and wake another thread, which
// costs more than the send.
func transmit(call uintptr, fd int, p []byte) (int, error) {
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	var n uintptr
	var errno unix.Errno
	if data := unsafe.Pointer(unsafe.SliceData(p)); len(p) <= quickSize {
		n, _, errno = unix.RawSyscall6(call, uintptr(fd), uintptr(data), uintptr(len(p)), flags, 0, 0)
	} else {
		n, _, errno = unix.Syscall6(call, uintptr(fd), uintptr(data), uintptr(len(p)), flags, 0, 0)
	}
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
