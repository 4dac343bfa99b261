// Package edge is relay-edge: a TCP and TLS proxy whose clients move between gateways together with
// their connections to backends. Each such pair is parked, so an idle one has no goroutine and no buffer.
//
//	edge.go      listeners, reloads and the stop
//	route.go     one listener's settings; rule.go has its `routes`, each with a pool
//	lookup.go    the names of their backends
//	handshake.go  a client's TLS; greeting.go routes one whose TLS is passed through
//	connect.go   a pair's dial, PROXY header and TLS to the backend
//	pair.go      its bytes and half-closes; failure.go has its resets
//	web.go       the same while it speaks HTTP, with web_*.go and package http1
//	state.go     what travels with it
//	pairs.go     all that are served; limits.go refuses some, and ends the idle
//	patrol.go    finds peers that have vanished
//	report.go    what `relay status` shows
//	retire.go    sends a retired backend's clients away
//	log.go       a pair's line in the access log
//
// Package pool has a list of backends. It chooses among them with balance, checks them with health, and looks them up with names.
package edge

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/proxy/edge/accesslog"
	"github.com/tidewater/relay/proxy/edge/limit"
	"github.com/tidewater/relay/proxy/edge/pool"
	"github.com/tidewater/relay/proxy/internal/reach"
	"github.com/tidewater/relay/relaytls"
)

// Listening is how an Edge's listeners should be opened. A pair is closed once both peers have sent
// their FINs, and then one of them may be slow to take its last bytes.
var Listening = relay.ListenConfig{Linger: maxStall}

// An Edge serves a set of listeners. Its methods are for one goroutine.
type Edge struct {
	// SinceLapse says how long ago clients could last not reach this gateway, if that is known. Set it before the first Apply.
	SinceLapse func() (since time.Duration, lapsed bool)
	// Log is the access log.
	Log accesslog.Log

	made      time.Time
	listen    func(network, address string) (relay.Listener, error)
	listeners map[string]*listener        // by Route.Listen
	serving   atomic.Pointer[[]*listener] // those of them that have a route
	backends  pool.Registry
	pairs     pairs
	clock     limit.Clock // of idleness
	lapse     atomic.Pointer[lapse]

	sinceDelivery func(socket) time.Duration // a test cannot make the kernel's own times pass
	maxHeadTime   time.Duration              // nor would it wait so long
	maxBodyTime   time.Duration              // nor rely on so short a wait

	// These go on through a reload that leaves them as they were.
	retirements map[pool.Entry]context.CancelFunc
	withPairs   atomic.Pointer[[]*route] // those of the listeners, and the last of each that was removed
	idleTimeout time.Duration            // the shortest
	stopClock   context.CancelFunc

	retiring errgroup.Group
	patience context.Context // of the listeners that are retiring, and of the patrol
	giveUp   context.CancelFunc
}

type listener struct {
	relay.Listener
	edge      *Edge
	route     atomic.Pointer[route]
	metrics   listenerMetrics
	reach     reach.Watcher
	unwatch   context.CancelFunc
	reporting sync.Once
	name      string // its Route.Listen
	endsTLS   bool
	tally     limit.Tally        // under the lock of the edge's pairs
	closing   map[netip.Addr]int // the same. Clients whose pairs have ended, and that are still held

	crowded atomic.Bool
	telling sync.Mutex // of that, so that the last word is the latest

	refusals, failures rate.Sometimes // bound the warnings of limits, and of handshakes
	badResponses       rate.Sometimes
}

// New returns an Edge with no listeners. It will open them with listen, which is Listening.Listen outside tests.
func New(listen func(network, address string) (relay.Listener, error)) *Edge {
	e := &Edge{made: time.Now(), listen: listen, sinceDelivery: socket.SinceDelivery, maxHeadTime: maxHeadTime, maxBodyTime: maxBodyTime, SinceLapse: func() (time.Duration, bool) { return 0, false }}
	e.serving.Store(new([]*listener))
	e.patience, e.giveUp = context.WithCancel(context.Background())
	go e.pairs.patrol(e.patience)
	return e
}

// Apply serves new clients by these routes, or returns an error and changes nothing. Pairs keep their backends.
func (e *Edge) Apply(routes []Route) error {
	found := e.LookUp(routes)
	defer found.Release()
	if err := e.checkNames(routes, found); err != nil {
		return err
	}
	var started []*route
	for _, r := range routes {
		started = append(started, e.start(r)) // first, since a port that is open gets clients
	}
	e.awaitChecks(started)
	next, err := e.open(routes)
	if err != nil {
		for _, r := range started {
			r.yieldTo(e.current(r.Listen))
		}
		return err
	}
	var serving []*listener
	for _, r := range started {
		l := next[r.Listen]
		if serving = append(serving, l); r.MaxPerSource > 0 {
			e.pairs.countSources(l)
		}
		if l.use(r) {
			go l.serve()
		}
		l.setFormer(false)
		e.pairs.heedLimits(l)
		delete(e.listeners, r.Listen)
	}
	e.serving.Store(&serving)
	for _, l := range serving {
		l.reporting.Do(func() { go l.keepReporting() })
	}
	for address, l := range e.listeners {
		l.setFormer(true)
		l.use(l.route.Load().removed())
		if e.servingAt(l.Addr()) != nil {
			e.retire(l)
			continue
		}
		// A listener with no route stays open, and resets the new clients that no other would serve. Its pairs can then still move, here too.
		// If it retired, the agent would take the process to be stopping, and send the pairs of every port away.
		next[address], started = l, append(started, l.route.Load().former)
	}
	e.listeners = next
	e.retireBackends(started)
	e.watchIdleness(started)
	return nil
}

// Backends returns all that any route lists. Any goroutine may call it.
func (e *Edge) Backends() []*pool.Backend { return e.backends.Listed() }

// servingAt returns the listener with a route that listens at all of addr, if there is one. As in the kernel, one that names its address comes first.
func (e *Edge) servingAt(addr net.Addr) (everywhere *listener) {
	at := addr.(*net.TCPAddr)
	for _, l := range *e.serving.Load() {
		if own := l.Addr().(*net.TCPAddr); own.Port == at.Port && own.IP.Equal(at.IP) {
			return l
		} else if own.Port == at.Port && own.IP.IsUnspecified() {
			everywhere = l
		}
	}
	return everywhere
}

// routeFor goes by the address that a client has called, since it may have come before a reload that changed the listener's.
func (l *listener) routeFor(client net.Conn) *route {
	if r := l.route.Load(); len(r.rules) > 0 {
		return r
	}
	return l.routeAt(client.LocalAddr())
}

// routeAt returns nil until the listener is served.
func (l *listener) routeAt(called net.Addr) *route {
	r := l.route.Load()
	if r != nil && len(r.rules) == 0 {
		if successor := l.edge.servingAt(called); successor != nil {
			return successor.route.Load()
		}
	}
	return r
}

// overlap reports whether a client could call an address that both have. A name may stand for any.
func overlap(one, other string) bool {
	host, port, _ := net.SplitHostPort(one)
	otherHost, otherPort, _ := net.SplitHostPort(other)
	ip, otherIP := net.ParseIP(host), net.ParseIP(otherHost)
	return port == otherPort && (ip == nil || otherIP == nil || ip.IsUnspecified() || otherIP.IsUnspecified() || ip.Equal(otherIP))
}

// setFormer tells the agent whether a drain's target may do without this listener.
func (l *listener) setFormer(former bool) {
	if base, ok := worker.Beneath(l.Listener).(interface{ SetFormer(bool) }); ok {
		base.SetFormer(former)
	}
}

// open returns a listener for each route. The new ones accept nothing yet.
func (e *Edge) open(routes []Route) (map[string]*listener, error) {
	for _, r := range routes {
		for address, l := range e.listeners {
			keepsItsOwn := address != r.Listen && slices.ContainsFunc(routes, func(r Route) bool { return r.Listen == address })
			if l.endsTLS != (r.TLS != nil) && overlap(address, r.Listen) && !keepsItsOwn {
				return nil, fmt.Errorf("%s cannot begin or cease to end TLS, since its connections could not move between the two kinds; use another port", r.Listen)
			}
		}
	}
	next := map[string]*listener{}
	var opened []*listener
	for _, r := range routes {
		if next[r.Listen] = e.listeners[r.Listen]; next[r.Listen] != nil {
			continue
		}
		l, err := e.newListener(r)
		if err != nil {
			for _, l := range opened {
				_ = l.Close()
			}
			return nil, err
		}
		next[r.Listen], opened = l, append(opened, l)
	}
	return next, nil
}

func (e *Edge) newListener(r Route) (*listener, error) {
	ln, err := e.listen("tcp", r.Listen)
	if err != nil {
		return nil, err
	}
	if base, ok := worker.Beneath(ln).(interface{ ServePairs() }); ok {
		base.ServePairs()
	}
	l := &listener{Listener: ln, edge: e, name: r.Listen, endsTLS: r.TLS != nil, metrics: metricsOf(r.Listen)}
	if base, ok := worker.Beneath(ln).(interface {
		OnClosing(func(client, service netip.AddrPort) (time.Duration, func(bool)))
	}); ok {
		base.OnClosing(l.countClosing)
	}
	l.badResponses.Interval = 10 * time.Second
	l.refusals.Interval, l.failures.Interval = 10*time.Second, 10*time.Second
	if r.TLS != nil {
		l.Listener = relaytls.NewListener(ln, &tls.Config{GetConfigForClient: l.configFor},
			relaytls.OnFailedHandshake(l.noteFailedHandshake), relaytls.PassThrough(l.passes, wasPassedThrough))
	}
	l.CheckState(func(saved []byte) error {
		_, err := decodeState(saved)
		return err
	})
	return l, nil
}

func (l *listener) serve() {
	slog.Info("serving", "listen", l.Addr())
	if err := relay.ServeParked(l.Listener, l.openPair); err != nil {
		slog.Error("a listener has failed", "listen", l.Addr(), "error", err)
	}
}

// retire does not wait, since a bucket leaves only with the connections of all ports.
func (e *Edge) retire(l *listener) {
	e.retiring.Go(func() error {
		defer l.route.Load().stop()
		defer l.unwatch()
		return l.Retire(e.patience)
	})
}

// Stop hands every pair to this host's other workers, or to other gateways if it has none. It serves them meanwhile.
// If ctx ends first it resets the rest, so that no peer takes part of a stream for the whole.
func (e *Edge) Stop(ctx context.Context) error {
	defer e.giveUp()
	defer context.AfterFunc(ctx, e.giveUp)()
	for _, l := range e.listeners {
		e.retire(l)
	}
	err := e.retiring.Wait()
	left := e.pairs.all()
	for _, p := range left {
		p.end(wasStopped)
	}
	e.finishLog()
	if len(left) > 0 {
		return fmt.Errorf("reset %d connections that no other worker took in time", len(left))
	}
	return err
}
