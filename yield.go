package relay

import (
	"fmt"

	"github.com/tidewater/relay/internal/repair"
	"github.com/tidewater/relay/internal/workerlink"
)

// Why a Yield is declined.
const (
	reasonUnknown   = "the worker does not hold this socket"
	reasonParked    = "the socket is part of another handoff"
	reasonStaying   = "the application is keeping the connection here for now"
	reasonUnflushed = "the application has written too much that the client has not taken"
)

// maxCargo leaves room in a message for what surrounds the cargo.
const maxCargo = workerlink.MaxMessage / 2

// ask handles a Yield. It takes mu.
func (s *socket) ask(handoff uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.usable() {
		reason := reasonParked
		if s.gone {
			reason = reasonUnknown
		}
		s.listener.send(declinedMessage(handoff, s.cookie, reason))
		return
	}
	s.handoff, s.asked = handoff, true
	switch c := s.conn; {
	case c == nil:
		s.lend()
	case c.stays > 0:
		c.holdUp()
		s.decline(reasonStaying)
	default:
		if c.moving != nil {
			c.tell()
		}
		s.interrupt()
	}
}

// decline refuses the pending Yield, if there is one.
func (s *socket) decline(reason string) {
	if s.asked {
		s.asked = false
		s.listener.send(declinedMessage(s.handoff, s.cookie, reason))
	}
}

// lend answers the pending Yield, if there is one, for a socket that is not
// being served. It reports whether the socket is now parked.
func (s *socket) lend() bool {
	if !s.asked {
		return false
	}
	size, err := s.suspend()
	if err != nil {
		s.listener.config.Logger.Warn("relay: a connection cannot move", "client", s.client, "reason", err)
		s.decline(err.Error())
		return false
	}
	s.asked, s.parked = false, true
	s.interrupt()
	s.listener.dequeue(s)
	s.listener.send(yieldedMessage(s, size))
	return true
}

// suspend returns the size of what would travel, or why the socket cannot.
func (s *socket) suspend() (int, error) {
	if s.broken != nil {
		return 0, fmt.Errorf("the connection has failed: %w", s.broken)
	}
	if limit := s.listener.config.MaxState; len(s.state) > limit {
		return 0, fmt.Errorf("the state has %d bytes, and the limit is %d", len(s.state), limit)
	}
	size := len(s.state) + len(s.unread) + len(s.unflushed)
	if size > maxCargo {
		return 0, fmt.Errorf("the state and the buffered data have %d bytes, and the limit is %d", size, maxCargo)
	}
	identity, err := repair.Inspect(s.fd)
	if err != nil {
		return 0, err
	}
	if size += identity.Queued; size > maxCargo {
		return 0, fmt.Errorf("the queues and the state have %d bytes, and the limit is %d", size, maxCargo)
	}
	return size, repair.Suspend(s.fd)
}

// serve puts a socket that has no conn back to work.
func (s *socket) serve() {
	s.proceed()
	if !s.closed {
		s.listener.enqueue(s)
	}
}

// resume handles the verdict that the socket is this worker's. It takes mu.
func (s *socket) resume(handoff uint64, epoch uint32) {
	// If its verdict was lost and it has been destroyed, its cargo lives elsewhere.
	s.dropIf(func() bool { return handoff == s.handoff && s.reported && s.destroyed() },
		func() { s.listener.send(closedMessage(s)) })
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gone || s.checking || handoff != s.handoff {
		return
	}
	s.epoch, s.asked = max(s.epoch, epoch), false
	if s.parked {
		s.wake()
		s.parked = false
		s.serve()
	}
}

// release handles the verdict that the socket lives elsewhere. It takes mu.
func (s *socket) release(handoff uint64, discard bool) {
	s.dropIf(func() bool {
		if handoff == s.handoff && discard {
			s.silence()
		}
		return handoff == s.handoff
	}, nil)
}

// agentLost withdraws a Yield, and refuses an Adopt, that was not yet
// answered. A parked socket stays parked: it may be live elsewhere. It takes mu.
func (s *socket) agentLost() {
	s.dropIf(func() bool {
		s.asked = false
		return s.checking
	}, nil)
}

// dropIf closes the descriptor if the condition holds under mu, which it takes.
func (s *socket) dropIf(condition func() bool, report func()) {
	s.mu.Lock()
	drop := !s.gone && condition()
	if drop {
		s.drop()
	}
	s.mu.Unlock()
	if drop {
		s.dispose(report)
	}
}
