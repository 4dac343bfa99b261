//go:build linux

package worker

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/tidewater/relay/internal/poll"
	"github.com/tidewater/relay/internal/scratch"
)

// A Conn is a socket as one call of Accept handed it to the application. Its
// methods take the socket's lock, which guards the fields from handedOff on.
type Conn struct {
	// One Read and one Write at a time. These are the conn's, not the socket's,
	// so that a call on a spent conn never waits behind its successor.
	readTurn, writeTurn sync.Mutex

	socket  *socket
	resumed bool

	// The small fields are together, since an idle connection has under 1 KiB.
	handedOff   bool
	told        bool // the application knows of a move, which cannot be taken back
	readMoving  bool // and it was Read that said so
	onTrial     bool // it was among the first to be told (trial.go)
	dawdles     bool // it has known for Linger, so a closed listener's Accept waits no more
	tried       bool // Dial has been called, or Read, if only with no buffer, as a layer does before it returns what it holds
	readLast    bool // a Read has returned since the last Write
	quit        bool // it has answered a move with CloseWrite, so the client's end is no excuse
	abandoned   bool // the agent knows that a move has ended it
	unchecked   bool // it was resumed, and no CheckState of the application's has vetted it
	hurried     bool // a layer is closing it
	tookOver    bool // a Write has joined the backlog, since the last StayForRequest
	renewed     bool // and the write deadline has been set since
	answering   bool // or an HTTP request: see StayForRequest
	trusting    bool // see TrustPoller
	paired      bool // see JoinPair
	dismissible bool // see EndsAtDrain
	withheld    int8 // by so many layers: see Withhold
	resuming    int8 // likewise: see Resuming
	stays       int32
	waker       *poll.Waker // nil unless it is parked

	state       []byte        // never changes
	moving      chan struct{} // made when first asked for
	greeting    chan struct{} // nil unless one of its stays is a layer's handshake: see StayForHandshake
	stayedAt    time.Duration // when its stays began, since epoch
	heldUp      time.Duration // how long staying has kept a drain waiting
	askedAt     time.Duration // when it last did, likewise since epoch; zero if never
	keptForStay int           // output that has joined the backlog so that a Stay could end

	ownKeepAlives *keepAlives // the application's, while a handshake's client is probed (unheard.go)

	readDeadline, writeDeadline time.Time
	allowed                     time.Duration // how long the deadline gives the current Write
}

func (c *Conn) Resumed() bool        { return c.resumed }
func (c *Conn) State() []byte        { return c.state }
func (c *Conn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.socket.service.Value()) }
func (c *Conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.socket.client) }

func (c *Conn) MaxState() int { return c.socket.listener.config.MaxState }

func (c *Conn) spent() bool { return c.socket.conn != c }

func (c *Conn) opError(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// do calls f under the socket's lock, unless the conn is spent.
func (c *Conn) do(op string, f func(s *socket)) error {
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	if c.spent() {
		return c.opError(op, net.ErrClosed)
	}
	f(c.socket)
	return nil
}

func (c *Conn) Moving() <-chan struct{} {
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	c = c.client()
	if c.moving == nil {
		c.moving = make(chan struct{}, 1)
		if c.told {
			c.closeMoving()
		} else if !c.spent() && c.isMoving() {
			c.tell()
		}
	}
	return c.moving
}

// tell notes that the application has learnt of a move.
func (c *Conn) tell() {
	if !c.told && c.moving != nil {
		c.closeMoving()
	}
	c.told = true
	c.socket.review()
}

func (c *Conn) Handoff(state []byte) error {
	state = scratch.Clone(state)
	return c.do("handoff", func(s *socket) {
		if s.ownsSaved = true; c != c.client() {
			c.giveUp(state)
			s.enter(following)
		} else if c.handOff(state); c.withheld == 0 {
			s.awaitHome() // the process may exit once its handlers have returned
		}
	})
}

// giveUp leaves the socket with all that is to travel.
func (c *Conn) giveUp(state []byte) {
	c.handedOff, c.socket.saved, c.socket.resumedAt = true, state, 0
	if !c.socket.writeClosed {
		c.takeOverWrite()
	}
}

func (c *Conn) handOff(state []byte) {
	s := c.socket
	if c.giveUp(state); c.told {
		s.listener.trial.pass()
	}
	for _, leg := range s.servedLegs() {
		leg.giveUp(leg.state)
	}
	if c.withheld == 0 {
		s.restartSearch()
	}
	switch {
	case s.lend():
	case c.keptWaiting():
		s.enter(wanted)
	default:
		s.rest()
	}
}

func (c *Conn) SetDeadline(t time.Time) error {
	return c.do("set", func(s *socket) {
		c.readDeadline, c.writeDeadline, c.allowed = t, t, timeLeft(t)
		c.renewed = c.tookOver
		c.waker.WakeAt(t)
		s.in.arm()
		s.out.arm()
	})
}

func (c *Conn) SetReadDeadline(t time.Time) error {
	return c.do("set", func(s *socket) {
		c.readDeadline = t
		c.waker.WakeAt(t)
		s.in.arm()
	})
}

func (c *Conn) SetWriteDeadline(t time.Time) error {
	return c.do("set", func(s *socket) {
		c.writeDeadline, c.allowed, c.renewed = t, timeLeft(t), c.tookOver
		s.out.arm()
	})
}

// SyscallConn gives access to socket options. The function passed to Control
// must not block or use the connection. Raw reads and writes are unsupported:
// they would overtake the bytes that the library holds.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c}, nil }

type rawConn struct{ conn *Conn }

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
