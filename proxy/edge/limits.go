package edge

import (
	"errors"
	"log/slog"
	"net"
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
			for _, p := range e.pairs.all() {
				p.endIfIdle()
			}
		}
	})
}

// endIfIdle spares a pair that is still dialling, and one whose slow reader is still being sent what the kernel has.
func (p *pair) endIfIdle() {
	timeout := p.listener.routeFor(p.client.conn).IdleTimeout
	if timeout == 0 || p.backend.Load() == nil || p.idleFor() < timeout+limit.Tick || p.client.socket.IsDelivering(timeout) {
		return
	}
	if p.listener.edge.pairs.has(p) {
		p.listener.metrics.idle.Inc()
		p.client.socket.Reset()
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
