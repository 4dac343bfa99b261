package relayhttp

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

var errMalformed = errors.New("relayhttp: the request is malformed")

// A conn is what net/http serves. It stays from the end of a request's head until
// the response is complete, and net/http gets no byte of the next request before then.
// At any other time net/http is waiting in Read, with nothing but the start of a head,
// which the conn has too. So Read can hand it off, and say EOF.
type conn struct {
	net.Conn // inner, without the methods that a hijacker could misuse
	inner    relay.Conn
	listener *listener
	tls      *tls.ConnectionState
	room     int    // for the client's bytes in the saved state
	takenUp  func() // tells the drain that the stream which has moved here goes on

	hijacked atomic.Bool // and not yet used
	writing  atomic.Bool
	late     atomic.Bool // it came after Shutdown, so it has been offered to other workers already
	passing  sync.Once
	lingers  bool       // passing has left it to a goroutine, which will end it
	reading  sync.Mutex // held by a Read of a request, and taken before mu
	sending  sync.Mutex // likewise by a Write, so that a stream moves only when all that its wire has passed is on its way

	mu       sync.Mutex
	framing  framing
	rawInput io.Reader    // inner, or a goAwayReader of it
	release  func()       // of its Stay
	current  *exchange    // nil between requests
	saved    *savedStream // that has moved here, until its head has been read
	raw      bool         // it is hijacked or speaks HTTP/2, and has no more exchanges
	begun    bool         // net/http has had a request on it
	used     bool         // a server has answered one, here or elsewhere
	spoilt   bool         // its next request cannot begin again elsewhere
	answered bool         // a response has ended, and net/http has not read since
	leaving  bool         // net/http has closed it between requests
	deadline time.Time    // for reading
	idle     idleness
}

func newConn(l *listener, inner relay.Conn) *conn {
	c := &conn{Conn: inner, inner: inner, rawInput: inner, listener: l, tls: tlsState(inner), room: layer.Base(inner).MaxState() / 4 * 3}
	if inner.Resumed() {
		c.saved, c.used, _ = parseState(inner.State()) // CheckState has vetted it
	}
	if c.saved != nil {
		c.stay() // its head is not the client's to be read again elsewhere
		inner.Unread(c.saved.head)
		c.takenUp = layer.Base(inner).Resuming()
	} else {
		c.idle.waiting = c.used
	}
	return c
}

// stay is called with mu held, and so is free.
func (c *conn) stay() {
	if c.release == nil {
		c.release = layer.Base(c.inner).StayForRequest()
	}
}

func (c *conn) free() {
	if c.release != nil {
		c.release()
		c.release = nil
	}
}

func (c *conn) Read(p []byte) (int, error) {
	c.pinIfHijacked()
	for {
		c.mu.Lock()
		c.beginIdling()
		raw, input, part, x := c.raw, c.rawInput, c.framing.part, c.current
		c.spoilt, c.answered = c.spoilt || x != nil, false
		leaving := c.leaving
		c.mu.Unlock()
		switch {
		case leaving:
			return 0, net.ErrClosed
		case len(p) == 0:
			return c.inner.Read(p)
		case raw:
			return input.Read(p)
		case part == lost:
			return 0, errMalformed
		case part == atEnd:
			return 0, x.watch()
		}
		if n, err := c.readRequest(p); n > 0 || err != nil {
			return n, err
		}
	}
}

// readRequest may return neither bytes nor an error.
func (c *conn) readRequest(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	switch n, err := c.readInTurn(p); {
	case n > 0:
		return c.admit(p[:n]), nil
	case !errors.Is(err, relay.ErrMoving):
		c.mu.Lock()
		defer c.mu.Unlock()
		c.spoilt = true
		return 0, err
	case c.move():
		return 0, io.EOF
	}
	return 0, nil
}

// admit returns how much of p net/http may have, and puts the rest back.
func (c *conn) admit(p []byte) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.framing.part == inHead && len(c.framing.head) == 0 {
		// net/http allows blank lines only after a POST, which may have been served elsewhere.
		p = p[:copy(p, bytes.TrimLeft(p, "\r\n"))]
	}
	n, complete := c.framing.take(p)
	c.inner.Unread(p[n:])
	c.endIdling(complete)
	if complete || len(c.framing.head) > c.room {
		c.stay()
	}
	switch {
	case !complete:
	case !c.begun && c.listener.speaksHTTP2(c.framing.head):
		c.raw = true
		c.inner.Pin(pinnedForHTTP2)
		if c.listener.goAway {
			c.rawInput = newGoAwayReader(c.inner, c.listener.Draining())
		}
	default:
		c.current = &exchange{conn: c, head: c.framing.head, request: c.framing.request, resumed: c.saved, stirred: make(chan struct{}, 1)}
		c.saved, c.begun = nil, true
	}
	return n
}

// move hands the connection off between requests, and reports whether it has.
func (c *conn) move() bool {
	c.mu.Lock()
	head, used, staying := c.framing.head, c.used, c.release != nil
	c.mu.Unlock()
	if !staying {
		_, release := layer.Base(c.inner).Withhold() // so that Handoff does not wait, with a lock that Shutdown needs
		defer release()
		c.inner.Unread(head)
		_ = c.inner.Handoff(marshalIdle(used)) // if it fails, the connection is closed
	}
	return !staying
}

func (c *conn) enter(state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.current.endDoubt()
	switch {
	case state == http.StateHijacked:
		c.stay()
		c.raw = true
		c.hijacked.Store(true)
		c.listener.forget(c)
	case c.raw && c.listener.goAway:
		layer.Base(c.inner).EndsAtDrain(state != http.StateActive)
	case state != http.StateIdle || c.raw:
	case c.framing.part == atEnd:
		c.current.over = true
		c.current.stir()
		c.framing, c.current, c.used, c.spoilt = framing{}, nil, true, false
		c.answered = true
		c.free()
	default: // net/http would take the rest of this request for the next
		c.stay()
		c.framing.part = lost
	}
}

func (c *conn) pinIfHijacked() {
	if c.hijacked.Load() && c.hijacked.Swap(false) {
		c.inner.Pin("a handler has hijacked it")
	}
}

var _ layer.Hijacked = (*conn)(nil)

// Movable is for relayws, which has hijacked the connection and can carry its own state.
func (c *conn) Movable() (inner relay.Conn, release func()) {
	return c.inner, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.free()
	}
}

// Listener is for relayws too.
func (c *conn) Listener() net.Listener { return c.listener.Listener }

// SyscallConn lets the server's hooks set socket options, as on a TCP connection.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	var beneath any = layer.Base(c.inner)
	if wrapped, ok := beneath.(layer.Foreign); ok {
		beneath = wrapped.Conn
	}
	if socket, ok := beneath.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// CloseWrite lets net/http end its last response cleanly.
func (c *conn) CloseWrite() error { return c.inner.CloseWrite() }

func (c *conn) Close() error {
	if c.passing.Do(c.passOn); c.lingers {
		return nil
	}
	return c.end()
}

func (c *conn) end() error {
	c.mu.Lock()
	early := c.current != nil && !c.raw && c.framing.part != atEnd
	c.mu.Unlock()
	if early { // many clients read the answer only when they have sent all of the request (RFC 9112, 9.6)
		layer.Base(c.inner).ExpectFarewell()
	}
	err := c.inner.Close()
	c.listener.forget(c)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.current.stir()
	return err
}

func (c *conn) Write(p []byte) (int, error) {
	c.pinIfHijacked()
	c.sending.Lock()
	defer c.sending.Unlock()
	c.mu.Lock()
	pass, err := p, error(nil)
	c.spoilt = true
	c.current.endDoubt()
	if c.leaving {
		c.mu.Unlock()
		return 0, net.ErrClosed
	} else if c.saved != nil {
		err = errNotResumed // net/http has refused its head
	} else if c.current != nil {
		c.current.noteLast(p)
		pass, err = c.current.filter(p)
	}
	c.mu.Unlock()
	if err != nil {
		c.keepStream()
		c.blameMove()
		return 0, errors.Join(err, c.Close())
	} else if len(pass) == 0 {
		return len(p), nil
	}
	c.writing.Store(true)
	defer c.writing.Store(false)
	n, err := c.inner.Write(pass)
	if err != nil {
		c.keepStream()
	}
	return max(0, n+len(p)-len(pass)), err
}
