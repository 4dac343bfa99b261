package edge

import (
	"errors"
	"log/slog"
	"net"
	"sync"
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

// watchIdleness runs the clock, and ends the idle pairs, for as long as these routes are in use. It does nothing if none has a timeout.
func (e *Edge) watchIdleness(routes []*route) {
	var strictest *route
	for _, r := range routes {
		if r.IdleTimeout > 0 && (strictest == nil || r.IdleTimeout < strictest.IdleTimeout) {
			strictest = r
		}
	}
	if strictest == nil {
		return
	}
	between := uint32(max(1, min(strictest.IdleTimeout/idleLooks, time.Minute)/limit.Tick))
	go e.clock.Run(strictest.inUse, func(now uint32) {
		if now%between == 0 {
			e.endIdle()
		}
	})
}

// endIdle counts no time from before the gateway was last cut off, since a client may have sent unheard.
func (e *Edge) endIdle() {
	sinceLapse := sync.OnceValues(e.SinceLapse)
	for _, p := range e.pairs.all() {
		if !p.isOverdue() {
			continue
		}
		if since, lapsed := sinceLapse(); lapsed {
			p.client.heard.Cap(&e.clock, since)
		}
		p.endIfIdle()
	}
}

// isOverdue spares a pair that is still dialling.
func (p *pair) isOverdue() bool {
	timeout := p.listener.routeFor(p.client.conn).IdleTimeout
	return timeout != 0 && p.backend.Load() != nil && p.idleFor() >= timeout+limit.Tick
}

func (p *pair) endIfIdle() {
	if p.noteDelivery(); p.isOverdue() && p.listener.edge.pairs.has(p) {
		p.listener.metrics.idle.Inc()
		p.end(wasIdle)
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
