package gateway

import (
	"crypto/tls"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytls"
)

// maxUnsent is about how much of a backlog the kernel takes. Left alone it
// would take megabytes, and a move would have to copy them all.
const maxUnsent = 128 << 10

// TCP prepares a listener of package relay for Serve.
func TCP(ln relay.Listener) relay.Listener { return shallowListener{ln} }

// TLS is TCP with TLS on top. The layer carries its own state in a move.
func TLS(ln relay.Listener, config *tls.Config) relay.Listener {
	return relaytls.NewListener(TCP(ln), config)
}

type shallowListener struct{ relay.Listener }

func (l shallowListener) Accept() (net.Conn, error) { return l.AcceptConn() }

func (l shallowListener) AcceptConn() (relay.Conn, error) {
	conn, err := l.Listener.AcceptConn()
	if err == nil && !conn.Resumed() { // socket options travel
		limitUnsent(conn.(syscall.Conn))
	}
	return conn, err
}

// limitUnsent can only fail on a connection that has ended already.
func limitUnsent(conn syscall.Conn) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
		})
	}
}
