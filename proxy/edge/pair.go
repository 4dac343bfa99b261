package edge

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/proxy/edge/accesslog"
	"github.com/tidewater/relay/proxy/edge/limit"
	"github.com/tidewater/relay/proxy/edge/pool"
	"github.com/tidewater/relay/relaytls"
)

const (
	// bufferSize is the most that is read at once. Nothing is read for a peer
	// that has a backlog, so this also bounds what a pair holds in each direction.
	bufferSize = 64 << 10
	// buffersPerTurn is how many a busy pair passes on before it lets the others have a turn.
	buffersPerTurn = 4
)

var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// A socket is the library's connection beneath any TLS: see internal/worker/proxied.go.
type socket interface {
	JoinPair()
	TrustPoller()
	ParkWithClient()
	Failed() bool
	HasInput() bool
	Undelivered() int
	SinceDelivery() time.Duration
	Silences() (client, backend time.Duration)
	Unanswered(within time.Duration) time.Duration
	IsDelivering() bool
	CloseWrite() error
	Reset()
	ResetOnClose(bool)
}

// A side is a pair's connection to its client, or to its backend.
type side struct {
	conn   relay.Conn
	socket socket
	progress
	spoke  bool // it has sent something, to this process
	silent bool // it has vanished, though TCP has yet to give up
	heard  limit.Stamp
}

// progress is how near a side is to its end.
type progress struct {
	ended  bool // all its input has been passed on, with its FIN if it sent one
	failed bool // it was reset, timed out or broke the rules of TLS, so it takes no more output
}

// isCutShort reports whether the other side must be reset if the edge dies now, lest it take part of a stream for the whole.
func (p progress) isCutShort() bool { return !p.ended || p.failed }

func (s *side) take(conn relay.Conn) {
	s.conn, s.socket = conn, socketOf(conn)
	s.socket.JoinPair()
	s.socket.TrustPoller()
}

func socketOf(conn relay.Conn) socket { return layer.Base(conn).(socket) }

// A pair is a client and its leg. It is a relay.Handler, so one call runs at a time.
type pair struct {
	listener    *listener
	backend     atomic.Pointer[pool.Member] // nil until it has a leg
	chosenBy    atomic.Pointer[Match]       // the rule that chose that; nil for the listener's own backends
	client, leg side
	web         *web             // nil unless it speaks HTTP, and after an upgrade
	greeting    *greeting        // nil unless it is reading its client's hello
	tally       *accesslog.Tally // nil unless an access log has wanted it, here or elsewhere
	failure     *failure         // nil until a side has failed
	discarded   bool             // some of the other side's input since
	marks       atomic.Uint32
	excuse      excuse
}

func (l *listener) openPair(client relay.Conn) (relay.Handler, error) {
	p := &pair{listener: l}
	p.client.take(client)
	var limits limit.Limits // one that has moved is never refused
	if !client.Resumed() {
		limits = l.routeFor(client).Limits
	} else if err := p.restore(client.State()); err != nil {
		p.client.socket.Reset()
		return nil, err
	}
	if p.tally == nil && l.edge.Log.IsOn() {
		p.tally = accesslog.Begin(client.Resumed())
	}
	if p.web == nil && p.backend.Load() == nil && l.routeFor(client).HTTP && !p.isPassedThrough() {
		p.web = new(web) // also for one that has moved here before its dial, from an edge that would not have read it
	}
	p.client.socket.ResetOnClose(p.leg.isCutShort())
	if err := l.edge.pairs.add(p, limits); err != nil {
		l.noteRefusal(client, err)
		p.log(err)
		p.client.socket.Reset()
		return refused{}, nil
	} else if !client.Resumed() {
		l.metrics.accepted.Inc()
	}
	l.metrics.pairs.Inc()
	return p, nil
}

// attach takes a leg that has been counted for its backend.
func (p *pair) attach(leg relay.Conn, m *pool.Member, rule Match) {
	if rule == (Match{}) {
		p.chosenBy.Store(nil)
	} else {
		p.chosenBy.Store(new(rule))
	}
	p.backend.Store(m)
	p.leg.take(leg)
	p.leg.socket.ParkWithClient()
	p.leg.socket.ResetOnClose(p.client.isCutShort())
}

// match names the rule that chose its backend.
func (p *pair) match() (rule Match) {
	if m := p.chosenBy.Load(); m != nil {
		return *m
	}
	return rule
}

func (p *pair) Ready() error {
	if p.web != nil {
		return p.serveHTTP()
	}
	if p.backend.Load() == nil {
		if err := p.awaitHello(); err != nil {
			return err
		} else if err := p.connect(); err != nil {
			return err
		}
	}
	p.heedMarks()
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	switch {
	case p.pass(&p.client, &p.leg, buffer[:]), p.pass(&p.leg, &p.client, buffer[:]):
		return relay.ErrMoving
	case p.client.failed || p.leg.failed:
		return p.passFailure()
	case p.client.ended && p.leg.ended:
		return io.EOF // the library delivers what is left
	}
	return nil
}

// pass gives one side's input to the other, for as long as that keeps up. All that it reads it writes, so the pair can move after any call.
func (p *pair) pass(from, to *side, buffer []byte) (moving bool) {
	for range buffersPerTurn {
		if from.ended || !to.failed && to.conn.Backlog() > 0 {
			from.failed = from.failed || from.socket.Failed()
			return false
		}
		n, err := fill(buffer, from.conn)
		if n > 0 {
			from.spoke = true
			from.heard.Renew(&p.listener.edge.clock)
		}
		if p.discarded = p.discarded || n > 0 && to.failed; n > 0 && !to.failed {
			_, failure := to.conn.Write(buffer[:n])
			to.failed = failure != nil
			p.count(from, n)
		}
		switch {
		case err == nil:
		case errors.Is(err, relay.ErrWouldBlock):
			from.ended = from.silent
			return false
		case errors.Is(err, relay.ErrMoving):
			return true
		case errors.Is(err, io.EOF):
			from.ended, to.failed = true, to.failed || passEnd(from, to) != nil
			p.noteEnd(from)
		default:
			from.ended, from.failed = true, true
			p.noteEnd(from)
		}
	}
	p.client.conn.Wake()
	return false
}

// noteEnd has a backend checked at once if it has turned a client away. With no pairs, it might be given all the next.
func (p *pair) noteEnd(of *side) {
	if of == &p.leg && !of.spoke && !p.client.ended {
		p.backend.Load().Suspect()
	}
}

// passEnd passes a FIN that cuts TLS short as just that, since close_notify would say that the stream is whole.
func passEnd(from, to *side) error {
	to.socket.ResetOnClose(false)
	if secure, ok := from.conn.(*relaytls.Conn); ok && !secure.CloseNotified() {
		return to.socket.CloseWrite()
	}
	return to.conn.CloseWrite()
}

// fill reads until the buffer is full or there is an error, so that several TLS records leave in one write.
// After a short read, the one that ends with ErrWouldBlock makes no system call.
func fill(buffer []byte, from relay.Conn) (n int, err error) {
	for n < len(buffer) && err == nil {
		var more int
		more, err = from.Read(buffer[n:])
		n += more
	}
	return n, err
}

// Close is for a pair that has ended. The library closes its connections.
func (p *pair) Close() error {
	p.log(nil)
	p.release()
	return nil
}

// release stops counting a pair that has ended or is leaving.
func (p *pair) release() {
	if !p.listener.edge.pairs.remove(p) {
		return
	}
	if p.listener.metrics.pairs.Dec(); p.web != nil {
		p.web.wait.stop()
	}
	if m := p.backend.Load(); m != nil {
		m.Release()
	}
}
