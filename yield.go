//go:build linux

package relay

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/brake"
	"github.com/tidewater/relay/internal/workerlink"
)

// Why a Yield is declined.
const (
	reasonUnknown    = "the worker does not hold this socket"
	reasonSuspended  = "the socket is part of another handoff"
	reasonStaying    = "the application is keeping the connection here for now"
	reasonStationary = "the application has not opted in to moves: it calls Accept, not AcceptConn or Serve"
	reasonAbandoned  = "the application closed it instead of handing it off"
	reasonClosed     = "the application has closed its listener, so a move that failed would have nowhere to return; it should call Retire instead"
	reasonUnflushed  = "the application has written too much that the client has not taken"
)

// maxCargo leaves room in a message for what surrounds the cargo.
const maxCargo = workerlink.MaxMessage / 2

// ask handles a Yield. It takes mu.
func (s *socket) ask(y *workerlink.Yield) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.usable() {
		reason := reasonSuspended
		if s.gone {
			reason = reasonUnknown
		}
		s.listener.send(declinedMessage(y.GetHandoff(), s.cookie, reason))
		return
	}
	s.handoff, s.asked, s.unhurried = y.GetHandoff(), true, y.GetUnhurried()
	switch c := s.conn; {
	case s.listener.stationary.Load():
		s.decline(reasonStationary)
	case s.pinned != "":
		s.decline(s.pinned)
	case c == nil:
		s.lend()
	case !c.told && s.listener.keepsServed():
		s.decline(reasonClosed)
	case c.stays > 0:
		c.declineForNow()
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
// being served. It reports whether the socket is now suspended.
func (s *socket) lend() bool {
	if !s.asked {
		return false
	}
	loan, err := s.makeLoan()
	if err != nil {
		s.listener.config.Logger.Warn("relay: a connection cannot move", "client", s.client, "reason", err)
		s.decline(err.Error())
		return false
	}
	s.asked, s.suspended = false, true
	s.updateCopy()
	s.interrupt()
	s.stopAwaiting()
	s.listener.dequeue(s)
	s.listener.give(yieldedMessage(s), loan)
	return true
}

// makeLoan returns a descriptor for the agent, or why the socket cannot travel.
func (s *socket) makeLoan() (int, error) {
	if s.broken != nil && !s.stranded() {
		return 0, fmt.Errorf("the connection has failed: %w", s.broken)
	}
	if limit := s.listener.config.MaxState; len(s.state) > limit && !s.stranded() {
		return 0, fmt.Errorf("the state has %d bytes, and the limit is %d", len(s.state), limit)
	}
	if size := len(s.state) + len(s.unread) + len(s.unflushed); size > maxCargo {
		return 0, fmt.Errorf("the state and the buffered data have %d bytes, and the limit is %d", size, maxCargo)
	}
	return s.listener.spares.duplicate(s.fd)
}

// serve puts a socket that has no conn back to work.
func (s *socket) serve() {
	s.proceed()
	if !s.closed {
		s.listener.enqueue(s)
	}
}

// resume handles the verdict that the socket is this worker's. It takes mu.
func (s *socket) resume(handoff uint64, latest uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gone || s.checking || handoff != s.handoff {
		return
	}
	s.epoch, s.asked = max(s.epoch, latest), false
	if s.suspended {
		s.suspended, s.ticket, s.flushedAt = false, nil, time.Since(epoch)
		s.updateCopy()
		s.listener.spares.refill() // its loan may have taken one
		if s.ownLinger != nil {
			s.setLingerOption(&unix.Linger{Onoff: 1}) // a socket that was rebuilt may have only its listener's options
		}
		s.serve()
	}
}

// release handles the verdict that the socket lives elsewhere. It takes mu.
func (s *socket) release(handoff uint64) {
	s.dropIf(func() bool { return handoff == s.handoff }, nil)
}

// agentLost withdraws a Yield, and refuses an Adopt, that was not yet
// answered. A suspended socket stays so: it may be live elsewhere. It takes mu.
func (s *socket) agentLost() {
	s.dropIf(func() bool {
		if s.asked = false; s.epoch > 0 {
			brake.Release(s.fd) // it may have just moved, and only that agent would have
		}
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
