//go:build linux

package worker

import (
	"net/netip"
	"time"
)

// A proxy's client is still held after its Close, until it has taken its last bytes and ended too.
// The proxy's limits cover that time, also for one that has moved here closed.

// A ClosingFunc hears that a client has begun to close. It returns how long that may take nothing, or zero for the
// listener's Linger, and what to call when it has ended or left. Both are called under the socket's lock.
type ClosingFunc = func(client, service netip.AddrPort) (stall time.Duration, done func(stalled bool))

// OnClosing is for relay-edge. Call it before the first Accept.
func (l *Listener) OnClosing(f ClosingFunc) { l.onClosing.Store(&f) }

// A closingClient is what a ClosingFunc has said.
type closingClient struct {
	stall   time.Duration
	done    func(stalled bool)
	stalled bool
}

// noteClosing follows each change of state.
func (s *socket) noteClosing(wasServed bool) {
	if c := s.closingClient; c != nil && s.state != closing {
		s.closingClient = nil
		c.done(c.stalled)
	}
	f := s.listener.onClosing.Load()
	switch {
	case f == nil || s.state != closing || s.closingClient != nil || s.broken != nil:
	case s.isLeg(): // it may hold all that is left of a client's stream, so no limit of the proxy's may end it
	case s.unpaired || !wasServed && s.undelivered() <= 1: // one that comes with no bytes may never have had a pair either
	default:
		stall, done := (*f)(s.client, s.service.Value())
		s.closingClient = &closingClient{stall: stall, done: done}
	}
}

// within shortens a limit of the listener's to the proxy's.
func (c *closingClient) within(limit time.Duration) time.Duration {
	if c == nil || c.stall == 0 {
		return limit
	}
	return min(limit, c.stall)
}
