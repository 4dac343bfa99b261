package edge

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/tidewater/relay/proxy/edge/limit"
)

// idleLooks is how often the pairs are looked at within the shortest idle timeout.
const idleLooks = 20

// refused is the handler of a client that has been reset.
type refused struct{}

func (refused) Ready() error          { return net.ErrClosed }
func (refused) Save() ([]byte, error) { return nil, net.ErrClosed }

func (l *listener) noteRefusal(client net.Conn, err error) {
	if exceeded, ok := errors.AsType[limit.Exceeded](err); ok {
		refusedTotal.WithLabelValues(l.name, string(exceeded)).Inc()
		l.refusals.Do(func() {
			slog.Warn("refusing clients", "listen", l.name, "limit", string(exceeded), "client", client.RemoteAddr())
		})
	}
}

// watchIdleness runs the clock, and ends the idle pairs, until the next call. It does nothing if no route has a timeout.
func (e *Edge) watchIdleness(routes []*route) {
	var shortest time.Duration
	for _, r := range routes {
		if r.IdleTimeout > 0 && (shortest == 0 || r.IdleTimeout < shortest) {
			shortest = r.IdleTimeout
		}
	}
	if shortest == e.idleTimeout {
		return // a clock that is started again loses part of a tick
	} else if e.idleTimeout != 0 {
		e.stopClock()
	}
	if e.idleTimeout = shortest; shortest == 0 {
		return
	}
	var running context.Context
	running, e.stopClock = context.WithCancel(e.patience)
	between := uint32(max(1, min(shortest/idleLooks, time.Minute)/limit.Tick))
	go e.clock.Run(running, func(now uint32) {
		if now%between == 0 {
			e.endIdle()
		}
	})
}

// endIdle counts no time in which a peer may have sent unheard; see unheard.go.
func (e *Edge) endIdle() {
	sinceLapse := e.sinceLapse(0)
	for _, p := range e.pairs.all() {
		p.client.heard.Cap(&e.clock, sinceLapse)
		p.endIfIdle()
	}
}

// endIfIdle spares a pair that is still dialling, and one whose client may have left before its stream was passed on.
func (p *pair) endIfIdle() {
	timeout := p.listener.routeFor(p.client.conn).IdleTimeout
	if timeout == 0 || p.backend.Load() == nil {
		return
	}
	if p.idleFor() >= timeout/2 || p.excuse.since() < 0 {
		p.lookForCut(timeout)
	}
	p.client.heard.Cap(&p.listener.edge.clock, max(0, p.excuse.since()))
	isOverdue := func() bool { return p.idleFor() >= timeout+limit.Tick }
	if !isOverdue() {
		return
	}
	if p.noteDelivery(); isOverdue() && !p.client.socket.IsDelivering() && p.listener.edge.pairs.has(p) {
		p.listener.metrics.idle.Inc()
		p.end(wasIdle)
	}
}

// countClosing is a worker.ClosingFunc. A client that has yet to take its last bytes keeps its place, and its idle timeout.
func (l *listener) countClosing(client, service netip.AddrPort) (stall time.Duration, done func(stalled bool)) {
	l.edge.pairs.countClosing(l, client.Addr(), 1)
	l.metrics.pairs.Inc()
	if r := l.routeAt(net.TCPAddrFromAddrPort(service)); r != nil {
		stall = r.IdleTimeout
	}
	return stall, func(stalled bool) {
		l.edge.pairs.countClosing(l, client.Addr(), -1)
		if l.metrics.pairs.Dec(); stalled {
			l.metrics.idle.Inc()
		}
	}
}

// noteDelivery counts what a slow reader is sent by the kernel, long after the edge has written it.
func (p *pair) noteDelivery() {
	if e := p.listener.edge; p.idleFor() > 0 { // which it never is unless some listener has a timeout
		p.client.heard.Cap(&e.clock, e.sinceDelivery(p.client.socket))
	}
}

func (p *pair) idleFor() time.Duration {
	clock := &p.listener.edge.clock
	return min(p.client.heard.Age(clock), p.leg.heard.Age(clock))
}

func (p *pair) setIdleFor(d time.Duration) {
	p.client.heard.SetAge(&p.listener.edge.clock, d)
	p.leg.heard.SetAge(&p.listener.edge.clock, d)
}
