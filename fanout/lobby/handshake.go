package lobby

import (
	"errors"
	"net"
	"syscall"
	"time"
)

const (
	// Patience is how long a caller has to show who it is.
	Patience = 10 * time.Second
	// maxHandshake is several times a hello and a chain of certificates. TLS alone would buffer ten times as much.
	maxHandshake = 32 << 10
)

var errTooLong = errors.New("the handshake is too long")

// Handshake has shake authenticate a caller, in bounded time and memory, and frees its seat.
// If that succeeds, what shake was given goes on working, without those bounds.
func (l *Lobby) Handshake(conn net.Conn, shake func(net.Conn) error) error {
	late := time.AfterFunc(Patience, func() { conn.Close() })
	defer late.Stop()
	metered := &meteredConn{Conn: conn, left: maxHandshake}
	err := shake(metered)
	metered.admitted = err == nil
	l.leave(conn, metered.admitted)
	return err
}

type meteredConn struct {
	net.Conn
	left     int
	admitted bool
}

func (c *meteredConn) Read(p []byte) (int, error) {
	if c.admitted {
		return c.Conn.Read(p)
	} else if c.left == 0 {
		return 0, errTooLong
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}

// SyscallConn is how pki tells that a caller is still there.
func (c *meteredConn) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := c.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
