//go:build linux

package worker

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
)

// A connection that is nearly always staying would never be free when the agent
// happens to ask. So it remembers the request, gives the connection up at the
// release, and calls the agent back:
//
//	Yield, Declined ... release, ErrMoving, Handoff, Available, Yield, Yielded

const (
	// maxAskGap is well over the second after which an agent asks again. A longer
	// gap means that the move was given up, or that something was paused or cut off.
	maxAskGap = 3 * time.Second
	// maxYieldWait is how long a client waits if the agent does not answer Available.
	maxYieldWait = 100 * time.Millisecond
	// lastPinned is time for a pinned connection to end where it is, once it is closed.
	lastPinned = time.Second
	// maxStayingBacklog bounds the output that is kept so that a Stay can end though its client does not read.
	maxStayingBacklog = 256 << 10
)

func (c *Conn) Stay() (release func()) {
	_ = c.do("stay", func(*socket) {
		c = c.client()
		if c.stays++; c.stays == 1 {
			c.stayedAt = time.Since(processStart)
		}
		if c.socket.asked {
			c.declineForNow()
		}
	})
	return sync.OnceFunc(func() {
		_ = c.do("stay", func(s *socket) {
			if c.stays--; c.stays == 0 && (c.told || c.keptWaiting()) {
				c.tell()
				s.interrupt()
			}
		})
	})
}

// StayForHandshake is Stay for the layers, and tells the agent why. overdue receives when a drain has reached its limit.
func (c *Conn) StayForHandshake() (overdue <-chan struct{}, release func()) {
	greeting := make(chan struct{}, 1)
	_ = c.do("stay", func(*socket) { c.greeting = greeting })
	stay := c.Stay()
	return greeting, func() {
		_ = c.do("stay", func(*socket) {
			c.greeting = nil
			c.stopProbing()
		})
		stay()
	}
}

// Awaited reports whether what the connection holds up is a drain that will say when it can wait no longer.
func (c *Conn) Awaited() (is bool) {
	_ = c.do("stay", func(s *socket) { is = s.patient })
	return is
}

// GiveUp has that drain count the connection's handshake, which is about to be closed.
func (c *Conn) GiveUp() {
	_ = c.do("stay", func(s *socket) {
		s.listener.send(&workerlink.Message{Body: &workerlink.Message_Declined{Declined: &workerlink.Declined{Socket: s.cookie, GivenUp: true}}})
	})
}

// StayForRequest is Stay for relayhttp. A Read that runs beside a Write only watches for the client's end, so
// the next would have waited for that Write. No backlog puts off the request's own deadline, which bounds a drain.
func (c *Conn) StayForRequest() (release func()) {
	_ = c.do("stay", func(*socket) { c.answering, c.tookOver = true, false })
	stay := c.Stay()
	return func() {
		_ = c.do("stay", func(*socket) { c.answering = false })
		stay()
	}
}

func (c *Conn) Pin(reason string) {
	if why, ok := strings.CutPrefix(reason, PinAbandon); ok {
		c.Abandon(errors.New(why))
	} else if why, ok := strings.CutPrefix(reason, PinAbandonIfResuming); ok {
		c.AbandonIfResuming(errors.New(why))
	} else if reason == PinExpectFarewell {
		c.ExpectFarewell()
	} else {
		_ = c.do("pin", func(s *socket) {
			c.client().stays++
			s.first().pin(reason)
		})
	}
}

// EndsAtDrain tells a dry run that a drain would end this pinned connection, once it is idle. It is called whenever that changes.
func (c *Conn) EndsAtDrain(idle bool) {
	_ = c.do("pin", func(*socket) {
		if c.dismissible, c.stayedAt = true, forever; !idle {
			c.stayedAt = time.Since(processStart)
		}
	})
}

func (s *socket) pin(reason string) {
	s.pinned = fmt.Sprintf("%s, on port %d of process %d", reason, s.first().service.Value().Port(), os.Getpid())
	s.first().decline(s.pinned)
}

// pinnedBecause returns why the socket's group does not move, if any of it is pinned.
func (s *socket) pinnedBecause() (reason string) {
	for _, m := range s.members() {
		reason = cmp.Or(reason, m.pinned)
	}
	return reason
}

// unpinLater lets a closed socket move if its client does not close too. No protocol is left to keep it here.
func (s *socket) unpinLater() {
	if s.pinned != "" && !s.fromHost {
		time.AfterFunc(lastPinned, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.pinned = ""
		})
	}
}

// holdsUpAMove reports whether the current Write is a small one that keeps a Stay from ending.
func (c *Conn) holdsUpAMove() bool {
	return c.client().keptWaiting() && c.keptForStay+len(c.socket.writing) <= maxStayingBacklog
}

// declineForNow refuses the pending Yield, and remembers it.
func (c *Conn) declineForNow() {
	if c.keptWaiting() && !c.socket.unhurried {
		c.heldUp += time.Since(processStart) - c.askedAt
	}
	c.askedAt = time.Since(processStart)
	if c.greeting != nil {
		c.socket.decline(workerlink.InHandshake)
	} else {
		c.socket.decline(reasonStaying)
	}
	for _, m := range c.socket.members() {
		m.out.interrupt()
	}
}

// keptWaiting reports whether a move is probably still waiting for c.
func (c *Conn) keptWaiting() bool {
	return c.askedAt != 0 && time.Since(processStart)-c.askedAt < maxAskGap
}

// HeldUp returns how long the connection has kept a drain or its worker's exit waiting, by staying.
func (c *Conn) HeldUp() (d time.Duration) {
	_ = c.do("stay", func(*socket) { d = c.heldUp })
	return d
}
