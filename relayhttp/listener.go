package relayhttp

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
)

// A listener is what net/http accepts from. Shutdown waits for its Close and its Accept whatever the context
// says, so neither may wait for connections to find a home. A standIn has Shutdown wait for that instead.
type listener struct {
	relay.Listener
	server   *http.Server
	base     context.Context // from the server's BaseContext, which is asked once for each call of Serve
	goAway   bool
	stopping *stopping

	start    sync.Once // of pump
	conns    chan *conn
	failures chan error
	failed   atomic.Bool // Accept has, so net/http closes it though the server goes on
	stoodIn  bool        // Accept has returned the standIn
	late     *sideServer // pump's, for the connections that come after shut

	shut    event // net/http has closed it, and would drop any further request unanswered
	cut     event // the server's Close has been called
	settled event // the inner Accept has failed, so no connection is without a home
	over    event // pump has ended

	mu   sync.Mutex
	open map[*conn]struct{} // until they are closed or hijacked
	stir func()             // has pump look again

	http2Turn sync.Mutex  // held while that takes a connection, and so while the application's hooks run
	http2     *sideServer // for the connections since the last drain
}

// An event happens once.
type event struct {
	context.Context
	happen context.CancelFunc
}

func newEvent() (e event) {
	e.Context, e.happen = context.WithCancel(context.Background())
	return e
}

func (e event) happened() bool { return e.Err() != nil }

func newListener(ln relay.Listener, server *http.Server, stopping *stopping) *listener {
	return &listener{
		Listener: ln, server: server, base: context.Background(), stopping: stopping,
		conns: make(chan *conn), failures: make(chan error), open: map[*conn]struct{}{}, stir: func() {},
		shut: newEvent(), cut: newEvent(), settled: newEvent(), over: newEvent(),
	}
}

func (l *listener) Close() error {
	if l.shut.happen(); !l.failed.Load() {
		l.stopping.begin()
	}
	l.forget(nil)
	l.start.Do(l.over.happen) // net/http has never called Accept
	go func() {
		if _ = l.Listener.Close(); l.over.happened() {
			l.settled.happen()
		}
	}()
	go l.takeOnBacklogs()
	return nil
}

// takeOnBacklogs leaves the wait for them to pump, so that Shutdown's context and the server's Close can end it.
// It repeats, since a listener beneath the application's may be found only once it is closed.
func (l *listener) takeOnBacklogs() {
	for !l.settled.happened() {
		worker.Beneath(l.Listener).DelegateBacklogs()
		select {
		case <-l.settled.Done():
		case <-time.After(shutdownLag):
		}
	}
}

func (l *listener) Accept() (net.Conn, error) {
	l.start.Do(func() { go l.pump() })
	select {
	case c := <-l.conns:
		return c, nil
	case err := <-l.failures:
		l.failed.Store(true)
		return nil, err
	case <-l.over.Done():
	case <-l.shut.Done():
	}
	if !l.stoodIn && !l.endsAtOnce() {
		l.stoodIn = true
		return newStandIn(l), nil
	}
	l.failed.Store(true)
	return nil, net.ErrClosed
}

// endsAtOnce spares a server with no clients the standIn, with which a Shutdown whose context has ended would fail.
func (l *listener) endsAtOnce() bool {
	if len(l.openConns()) == 0 {
		select {
		case <-l.over.Done():
		case <-time.After(shutdownLag):
		}
	}
	return l.over.happened()
}

// pump accepts for as long as a connection can come back: until the last has gone, or the server has stopped and has none left to hand off.
func (l *listener) pump() {
	defer l.over.happen()
	l.acceptAll()
	for l.settled.happen(); ; {
		stirred := newEvent()
		l.mu.Lock()
		idle := len(l.open) == 0
		l.stir = stirred.happen
		l.mu.Unlock()
		switch {
		case l.acceptAll() > 0:
		case idle && l.shut.happened():
			worker.Beneath(l.Listener).AwaitBacklogs(l.cut) // of responses that a move completed early
			return
		case worker.Beneath(l.Listener).AwaitReturn(stirred):
		case idle:
			return
		default: // the application's listener cannot say when a connection is back, and its Handoff may be waiting for Accept
			select {
			case <-stirred.Done():
			case <-time.After(shutdownLag):
			}
		}
	}
}

// acceptAll returns how many connections it has had, once the inner listener is closed and expects no more.
func (l *listener) acceptAll() (n int) {
	for {
		inner, err := l.AcceptConn()
		if err == nil {
			n++
			l.dispatch(newConn(l, inner))
			continue
		} else if errors.Is(err, net.ErrClosed) {
			return n
		}
		select {
		case l.failures <- err:
		case <-l.shut.Done():
			return n
		}
	}
}

// dispatch gives c to a server that will answer it.
func (l *listener) dispatch(c *conn) {
	l.mu.Lock()
	l.open[c] = struct{}{}
	l.mu.Unlock()
	switch {
	case l.cut.happened():
		c.late.Store(true)
		_ = c.Close()
	case c.speaksEncryptedHTTP2():
		l.serveHTTP2(c)
	case l.shut.happened():
		l.serveLate(c)
	default:
		select {
		case l.conns <- c:
		case <-l.shut.Done():
			l.serveLate(c)
		}
	}
}

// lateHeadTimeout is how long Shutdown waits for a new client's request, too.
const lateHeadTimeout = 5 * time.Second

// serveLate answers one request of a client that no other worker has taken from a server that is shutting down.
func (l *listener) serveLate(c *conn) {
	if c.isBetweenRequests() { // Shutdown closes those. To wait for one would never end while its moves kept failing.
		c.late.Store(!c.wrapped()) // passOn takes a surer look at a wrapped one
		_ = c.Close()
		return
	}
	if l.late == nil {
		l.late = l.newSideServer(func(s *http.Server) {
			s.Protocols, s.ReadHeaderTimeout = l.server.Protocols, lateHeadTimeout
			s.SetKeepAlivesEnabled(false)
		})
		context.AfterFunc(l.over, l.late.closed.happen)
	}
	c.mu.Lock()
	c.idle = idleness{}
	c.mu.Unlock()
	c.late.Store(true)
	l.late.conns <- c
}

// forget notes that c, if any, will not be handed off by net/http's closing it.
func (l *listener) forget(c *conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if delete(l.open, c); len(l.open) == 0 {
		l.stir()
	}
}

func (l *listener) openConns() []*conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.open))
}
