//go:build linux && !race

package backbone

import (
	"io"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A quickConn reads and writes without telling the scheduler, since its calls cannot block. Each ordinary
// call wakes the runtime's monitor thread if the process was idle, which a worker is before most of its batches.
type quickConn struct {
	*net.TCPConn
	raw syscall.RawConn
}

// quickSize is the most that one call copies.
const quickSize = 64 << 10

func quicken(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return quickConn{tcp, raw}
		}
	}
	return conn
}

func (c quickConn) Read(p []byte) (int, error) {
	n, err := transmit(c.raw.Read, unix.SYS_RECVFROM, p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c quickConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = transmit(c.raw.Write, unix.SYS_SENDTO, p[written:])
		written += n
	}
	return written, err
}

func transmit(whenReady func(func(uintptr) bool) error, call uintptr, p []byte) (int, error) {
	var n uintptr
	var errno unix.Errno
	err := whenReady(func(fd uintptr) bool {
		n, _, errno = unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(min(len(p), quickSize)), unix.MSG_NOSIGNAL, 0, 0)
		return errno != unix.EAGAIN
	})
	if err != nil {
		return 0, err
	} else if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
