package hold

import (
	"cmp"
	"net"

	"golang.org/x/sys/unix"
)

// delivered reports whether the peer has acknowledged all that was written. It fails if that can no longer happen.
func delivered(c *net.TCPConn) (done bool, err error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return false, err
	}
	closed := raw.Control(func(fd uintptr) {
		info, errInfo := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		owed, errOwed := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		if err = cmp.Or(errInfo, errOwed); err != nil {
			return
		}
		if done = owed == 0; !done && info.State == unix.BPF_TCP_CLOSE {
			err = unix.ECONNRESET
		}
	})
	return done, cmp.Or(closed, err)
}

// unacknowledged counts the bytes written that the peer has not acknowledged, even if it has since sent a reset.
func unacknowledged(c *net.TCPConn) (n int) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return n
}
