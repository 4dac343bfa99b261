package reach

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// holdLastAck has the kernel wait 200 ms for data to send with that ACK, and has Close send a reset.
// If it cannot, the backend only sees a connection.
func holdLastAck(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1)
		_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
}
