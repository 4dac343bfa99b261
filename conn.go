//go:build linux

package relay

import (
	"bytes"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

// A conn is a socket as one call of Accept handed it to the application. Its
// methods take the socket's lock, which guards the fields from handedOff on.
type conn struct {
	// One Read and one Write at a time. These are the conn's, not the socket's,
	// so that a call on a spent conn never waits behind its successor.
	readTurn, writeTurn sync.Mutex

	socket  *socket
	state   []byte
	resumed bool

	// The small fields are together, since an idle connection has under 1 KiB.
	handedOff  bool
	told       bool // the application knows of a move, which cannot be taken back
	readMoving bool // and it was Read that said so
	unblocked  bool // the move has completed a Write, and Moving has not been called since
	hurried    bool // a layer is closing it
	tookOver   bool // a Write has joined the backlog, since the last StayForRequest
	renewed    bool // and the write deadline has been set since
	greeting   bool // one of its stays is a layer's handshake
	answering  bool // or an HTTP request: see StayForRequest
	stays      int32

	moving      chan struct{} // made when first asked for
	waker       *waker        // nil unless it is parked
	heldUp      time.Duration // how long staying has kept a drain waiting
	askedAt     time.Time     // when it last did
	keptForStay int           // output that has joined the backlog so that a Stay could end

	readDeadline, writeDeadline time.Time
	allowed                     time.Duration // how long the deadline gives the current Write
}

func (c *conn) Resumed() bool        { return c.resumed }
func (c *conn) State() []byte        { return c.state }
func (c *conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.socket.service) }
func (c *conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.socket.client) }

// MaxState is for the layers, which must not let a client make their state too large to travel.
func (c *conn) MaxState() int { return c.socket.listener.config.MaxState }

func (c *conn) spent() bool { return c.socket.conn != c }

func (c *conn) opError(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// do calls f under the socket's lock, unless the conn is spent.
func (c *conn) do(op string, f func(s *socket)) error {
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	if c.spent() {
		return c.opError(op, net.ErrClosed)
	}
	f(c.socket)
	return nil
}

func (c *conn) Moving() <-chan struct{} {
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	c.unblocked = false
	if c.moving == nil {
		c.moving = make(chan struct{})
		if c.told {
			close(c.moving)
		} else if c.socket.asked && !c.spent() {
			c.tell()
		}
	}
	return c.moving
}

// tell notes that the application has learnt of a move.
func (c *conn) tell() {
	if !c.told && c.moving != nil {
		close(c.moving)
	}
	c.told = true
}

func (c *conn) Handoff(state []byte) error {
	state = bytes.Clone(state)
	defer c.socket.listener.awaitCopies() // the process may exit once its handlers have returned
	return c.do("handoff", func(*socket) { c.handOff(state) })
}

func (c *conn) handOff(state []byte) {
	s := c.socket
	c.handedOff, s.state = true, state
	s.dismiss()
	if !s.writeClosed {
		c.takeOverWrite()
	}
	s.updateCopy()
	s.listener.unanswered.Store(0)
	s.interrupt()
	switch {
	case s.lend():
	case c.keptWaiting() || s.listener.isClosed(): // another worker is the better place
		s.awaitYield()
	default:
		s.serve()
	}
}

func (c *conn) SetDeadline(t time.Time) error {
	return c.do("set", func(s *socket) {
		c.readDeadline, c.writeDeadline, c.allowed = t, t, timeLeft(t)
		c.renewed = c.tookOver
		c.waker.wakeAt(t)
		s.in.arm()
		s.out.arm()
	})
}

func (c *conn) SetReadDeadline(t time.Time) error {
	return c.do("set", func(s *socket) {
		c.readDeadline = t
		c.waker.wakeAt(t)
		s.in.arm()
	})
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	return c.do("set", func(s *socket) {
		c.writeDeadline, c.allowed, c.renewed = t, timeLeft(t), c.tookOver
		s.out.arm()
	})
}

// SyscallConn gives access to socket options. The function passed to Control
// must not block or use the connection. Raw reads and writes are unsupported:
// they would overtake the bytes that the library holds.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c}, nil }

type rawConn struct{ conn *conn }

func (r rawConn) Control(f func(fd uintptr)) error {
	return r.conn.do("raw-control", func(s *socket) {
		s.touched = true
		s.restoreLinger()
		defer s.resetOnExit()
		f(uintptr(s.fd))
	})
}

func (r rawConn) Read(func(uintptr) bool) error {
	return r.conn.opError("raw-read", errors.ErrUnsupported)
}

func (r rawConn) Write(func(uintptr) bool) error {
	return r.conn.opError("raw-write", errors.ErrUnsupported)
}
