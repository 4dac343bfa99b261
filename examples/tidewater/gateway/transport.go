package gateway

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

// maxUnsent is about how much of a backlog the kernel takes. Left alone it
// would take megabytes, and a move would have to copy them all.
const maxUnsent = 128 << 10

// Listening is how a listener for Serve must be made, whatever layers go on top.
var Listening = relay.ListenConfig{Control: limitUnsent, Gather: 4 * time.Millisecond}

func limitUnsent(_, _ string, listener syscall.RawConn) error {
	var failed error
	err := listener.Control(func(fd uintptr) {
		failed = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
	})
	return errors.Join(err, failed)
}

// isReset reports whether the connection is over. Read says so only after the last input, and never after the client's FIN.
func isReset(conn relay.Conn) (reset bool) {
	control(conn, func(fd int) {
		_, err := unix.Getpeername(fd)
		reset = errors.Is(err, unix.ENOTCONN)
	})
	return reset
}

// undelivered counts the bytes that the client has yet to acknowledge.
func undelivered(conn relay.Conn) (n int) {
	control(conn, func(fd int) { n, _ = unix.IoctlGetInt(fd, unix.TIOCOUTQ) })
	return n + conn.Backlog()
}

// control calls f with the socket beneath conn's layers, unless that is closed.
func control(conn relay.Conn, f func(fd int)) {
	switch c := conn.(type) {
	case layer.Upper:
		control(c.NetConn(), f)
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}
