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
	// maxExcuse, with the 15 s that the layers allow a handshake, is within what a drain waits.
	maxExcuse = 15 * time.Second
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

// StayForHandshake is Stay for the layers, and tells the agent why.
func (c *Conn) StayForHandshake() (release func()) {
	_ = c.do("stay", func(*socket) { c.greeting = true })
	stay := c.Stay()
	return func() {
		_ = c.do("stay", func(*socket) { c.greeting = false })
		stay()
	}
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
	if c.keptWaiting() && !c.socket.unhurried && !c.socket.delayedHere() {
		c.heldUp += time.Since(c.askedAt)
	}
	c.askedAt = time.Now()
	if c.greeting {
		c.socket.decline(workerlink.InHandshake)
	} else {
		c.socket.decline(reasonStaying)
	}
	for _, m := range c.socket.members() {
		m.out.interrupt()
	}
}

// delayedHere reports whether the client is waiting for output, on a connection whose segments
// this host has refused to send, as a full link does. Linux counts those as sent, though the
// stream has not advanced. No client can bring that about.
func (s *socket) delayedHere() bool {
	undelivered := s.undelivered()
	if undelivered == 0 {
		return false
	}
	info := s.tcpInfo()
	return info.Bytes_sent-info.Bytes_retrans+uint64(info.Notsent_bytes) > info.Bytes_acked+uint64(undelivered)
}

// keptWaiting reports whether a move is probably still waiting for c.
func (c *Conn) keptWaiting() bool { return !c.askedAt.IsZero() && time.Since(c.askedAt) < maxAskGap }

// HeldUp returns how long the connection has kept a drain or its worker's exit waiting, by staying,
// apart from the time for which this host's link is to blame. It is for the layers,
// which must not let a handshake hold up a drain for ever.
func (c *Conn) HeldUp() (d time.Duration) {
	_ = c.do("stay", func(*socket) { d = c.heldUp })
	return d
}

// Excuse takes d off HeldUp, for a fault that lasted so long. TCP doubles its wait at
// each try, so the client's next may come as long again after the fault has ended.
func (c *Conn) Excuse(d time.Duration) {
	_ = c.do("stay", func(*socket) { c.heldUp = max(c.heldUp-d, -maxExcuse) })
}
