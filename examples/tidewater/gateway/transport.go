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
	switch c := conn.(type) {
	case layer.Upper:
		return isReset(c.NetConn())
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				_, err := unix.Getpeername(int(fd))
				reset = errors.Is(err, unix.ENOTCONN)
			})
		}
	}
	return reset
}
