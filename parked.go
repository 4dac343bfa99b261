package relay

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"

	"github.com/tidewater/relay/internal/poll"
)

// ErrWouldBlock is returned by the Read of a parked connection that has no input.
// Nothing is lost, even in the middle of a TLS record or a WebSocket frame.
var ErrWouldBlock = poll.ErrWouldBlock

// A Handler serves one parked connection. Its methods are never called at the same time.
//
// If it is also an [io.Closer], Close is called once when the connection ends
// here for any reason but a successful move.
type Handler interface {
	// Ready does what can be done now. It is called once at the start, and then
	// when input arrives or ends, when the backlog has been sent, when the read
	// deadline passes, and after Wake. It is not called again for input that it
	// leaves unread.
	//
	// It may wait, for another service for instance, and only its own connection
	// waits with it. It returns nil, or Read's ErrWouldBlock or ErrMoving, to stay
	// parked. Any other error closes the connection, once the backlog has been sent.
	// If it has just moved here and has been neither read nor written, that fails the drain.
	// io.EOF and net.ErrClosed do so only if most arrivals end that way.
	Ready() error

	// Save returns the state that travels, and the connection is then handed off.
	// It must first stop other goroutines' writes, which the state would not account for.
	Save() ([]byte, error)
}

// ServeParked is [Serve] with no goroutine for each connection: see [Conn.Park].
// It calls open for each, whether new, moved here or back from an aborted handoff.
// Those calls come one after another, so open must not wait. If it fails, or
// anything panics, that connection alone is closed.
func ServeParked(ln Listener, open func(Conn) (Handler, error)) error {
	return acceptAll(ln, func(c Conn) { ServeParkedConn(c, open) })
}

// ServeParkedConn is [ServeParked] for one connection, such as a WebSocket that an
// HTTP handler has made. It returns as soon as open has.
func ServeParkedConn(c Conn, open func(Conn) (Handler, error)) {
	if p := (&parkedConn{conn: c}); p.open(open) {
		c.Wake()
	}
}

type parkedConn struct {
	conn    Conn
	handler Handler
	opening sync.Mutex // open may write or wake, and so have wake called before there is a handler
	begun   bool       // Ready has been called
	over    bool
}

func (p *parkedConn) open(open func(Conn) (Handler, error)) (opened bool) {
	p.opening.Lock()
	defer p.opening.Unlock()
	defer p.endIfPanicking()
	base := baseOf(p.conn)
	arrives := base != nil && p.conn.Resumed() && base.AwaitTakeUp()
	p.conn.Park(p.wake)
	handler, err := open(p.conn)
	if err != nil {
		slog.Warn("relay: closing a connection that could not be opened", "client", p.conn.RemoteAddr(), "error", err)
		if arrives {
			base.Abandon(err) // whatever open has written, and even if it has closed the connection
		} else {
			failedToResume(p.conn, err)
		}
		p.end()
		return false
	}
	p.handler = handler
	return true
}

func (p *parkedConn) wake() {
	p.opening.Lock()
	defer p.opening.Unlock()
	if p.over {
		return
	}
	defer p.endIfPanicking()
	// The next worker is told that this one has served the connection, so no move may come before the first Ready.
	first := !p.begun
	if p.begun = true; first {
		if p.ready(true); p.over {
			return
		}
	}
	switch _, err := p.conn.Read(nil); {
	case errors.Is(err, ErrMoving):
		p.move()
	case errors.Is(err, net.ErrClosed):
		p.end()
	case !first:
		p.ready(false)
	}
}

func (p *parkedConn) ready(first bool) {
	err := p.handler.Ready()
	goesOn := err == nil || errors.Is(err, ErrWouldBlock) || errors.Is(err, ErrMoving)
	if first && p.conn.Resumed() {
		p.judgeArrival(err, goesOn)
	}
	if !goesOn {
		p.end()
	}
}

// judgeArrival tells the move that brought the connection what came of its first Ready.
func (p *parkedConn) judgeArrival(err error, goesOn bool) {
	finished := errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed)
	switch base := baseOf(p.conn); {
	case base == nil && finished:
		p.conn.Stay()
	case base == nil:
	case goesOn || finished:
		base.TakeUp()
	default:
		base.AbandonIfUntried(err)
	}
}

func (p *parkedConn) move() {
	state, err := p.handler.Save()
	if err != nil {
		slog.Error("relay: closing a connection whose state could not be saved", "client", p.conn.RemoteAddr(), "error", err)
	} else if p.over = p.conn.Handoff(state) == nil; p.over {
		return
	}
	p.end()
}

func (p *parkedConn) end() {
	handler := p.handler
	p.over, p.handler = true, nil
	_ = p.conn.Close()
	if closer, ok := handler.(io.Closer); ok {
		_ = closer.Close()
	}
}

func (p *parkedConn) endIfPanicking() {
	if v := recover(); v != nil {
		logPanic(p.conn, v)
		p.end()
	}
}

// SaveWakeups tunes the whole process for many connections with small messages, until
// ctx ends. Call it once, in a goroutine of its own. It does nothing except on Linux.
//
// Go wakes an idle thread whenever a goroutine becomes ready, and in a virtual machine that
// costs more than serving a message. So this keeps GOMAXPROCS no higher than the load
// needs. Unless the program uses cgo, it also lets every timer be 2 ms late, for good.
//
// It is off unless called, since it affects the whole process, and a timer may then be 2 ms late. Call it in a process that does little but
// serve many connections. Its control of GOMAXPROCS cut a delivery's CPU from 65-66 to 60-62 µs. The gain of its timers was not measured
// alone. See journal/decisions/wake-ups.md.
func SaveWakeups(ctx context.Context) { poll.SaveWakeups(ctx) }
