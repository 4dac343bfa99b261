//go:build linux

package worker

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A process may exit as soon as Close has returned, or Accept has failed. So both wait until each socket
// that no application is serving has a home. There is one way to find it one: the agent gets a moment to give
// it to another worker, on this gateway or the next, and then it joins the queue, from which Accept or the agent takes it,
// whichever is first. No timer ends that wait, since a worker may start at any time. What no other worker could have is not waited for.

// headStart is that moment. Another worker is the better home, since this one is about to exit.
const headStart = time.Second

// A wait is what a socket of a closed listener is waiting for.
type wait uint8

const (
	forNothing    wait = iota
	forVerdict         // Close and Accept wait
	forAnyWorker       // so they do for this
	forThisWorker      // only Accept waits: no other could have it, or the application has yet to hand it off
	waitKinds
)

// A search is a socket's time without a home.
type search struct {
	wait    wait
	offered bool // it has had its head start
	writing bool // it counts among its listener's writes (exit.go)
	owed    int  // of the backlog at its last review. Later output is not waited for, or a client that always lags would keep Close for ever
}

// review must be called when anything that waitsFor looks at has changed.
func (s *socket) review() {
	if !s.listener.isClosed() {
		return
	}
	h := s.searching()
	s.reviewBacklog(h) // first, or Close could return between the two counts
	next := s.waitsFor()
	s.listener.recount(h.wait, next)
	h.wait = next
	s.vacated.Broadcast()
	switch c := s.conn; {
	case s.timer != nil:
	case s.state == queued:
		s.after(s.listener.config.linger(), s.closeIfLeft)
	case c != nil && c.told && !c.dawdles:
		s.after(s.listener.config.linger(), func() {
			c.dawdles = true // nothing is lost by that: its Handoff will wait
			s.review()
		})
	}
}

func (s *socket) searching() *search {
	if s.search == nil {
		s.search = new(search)
	}
	return s.search
}

func (s *socket) waitsFor() wait {
	held := s.state == queued || s.state == wanted || s.state == served && s.conn.withheld > 0
	switch {
	case s.suspended():
		return forVerdict
	case held && s.passable():
		return forAnyWorker
	case held || s.state == served && s.conn.told && !s.conn.dawdles:
		return forThisWorker
	}
	return forNothing
}

// restartSearch is for a socket that the application has served since the last.
func (s *socket) restartSearch() {
	if h := s.search; h != nil {
		h.offered = false
	}
}

// reviewAll is for news of the agent.
func (l *Listener) reviewAll() {
	if l.isClosed() {
		for _, s := range l.held() {
			s.mu.Lock()
			s.review()
			s.mu.Unlock()
		}
	}
}

func (l *Listener) recount(from, to wait) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waits[from]--
	l.waits[to]++
	l.changed.Broadcast()
}

// expectsLocked reports whether a closed listener's Accept has a socket to return, or to wait for.
func (l *Listener) expectsLocked() bool {
	return l.holdsUpCloseLocked() || l.queue.Len()+l.waits[forThisWorker] > 0
}

func (l *Listener) holdsUpCloseLocked() bool {
	return l.waits[forVerdict]+l.waits[forAnyWorker] > 0 || l.awaitsWritesLocked()
}

// AwaitReturn is part of [Stoppable].
func (l *Listener) AwaitReturn(ctx context.Context) bool {
	defer context.AfterFunc(ctx, func() { l.recount(forNothing, forNothing) })()
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.open > 0 && ctx.Err() == nil && !l.expectsLocked() {
		l.changed.Wait()
	}
	return l.open > 0
}

// awaitHome is Close's wait, for one socket. During Retire, it is Retire that says when to exit.
func (s *socket) awaitHome() {
	for h := s.search; s.listener.keepsServed() && h != nil && (h.wait == forVerdict || h.wait == forAnyWorker); {
		s.vacated.Wait()
	}
}

// offerFirst reports whether the agent has yet to have its head start.
func (s *socket) offerFirst() bool {
	return s.listener.isClosed() && s.passable() && !s.searching().offered
}

// expectYield returns how long the socket is to be kept from Accept.
func (s *socket) expectYield() time.Duration {
	if s.listener.isClosed() {
		s.searching().offered = true
		return headStart
	}
	return maxYieldWait
}

// passable reports whether an agent could find the socket another worker, as it cannot for a health check.
// It is true until the first attempt to reach one has shown otherwise.
func (s *socket) passable() bool {
	l := s.listener
	vips := l.vips.Load()
	return !l.noAgent.Load() && !l.stationary.Load() && (vips == nil || slices.Contains(*vips, s.service.Value().Addr().Unmap().String()))
}

func (s *socket) hasUnread() bool {
	n, _ := unix.IoctlGetInt(s.fd, unix.SIOCINQ)
	return n+len(s.unread) > 0
}

// closeIfLeft closes a socket that stays in a closed listener's queue for Linger,
// unless it has something that another worker could take up.
func (s *socket) closeIfLeft() {
	unread := s.hasUnread()
	if (unread || s.resumed || len(s.saved) > 0) && s.passable() {
		s.listener.config.Logger.Error("relay: Close is waiting for a worker to take a connection, and an exit will lose it; start one, or go on calling Accept", "client", s.client)
		return
	}
	if unread && s.undelivered() == 0 {
		s.broken = unix.ECONNABORTED // a FIN would let the client think that its input was read
	}
	s.close()
}

// The rest is part of [Base].

func (c *Conn) Withhold() (closing <-chan struct{}, release func()) {
	c.withhold(1)
	return c.socket.listener.closing.Done(), func() { c.withhold(-1) }
}

func (c *Conn) withhold(more int8) {
	_ = c.do("withhold", func(s *socket) {
		c.withheld += more
		s.review()
	})
}

func (c *Conn) Unclaim() { _ = c.do("handoff", func(s *socket) { s.resumed = false }) }

func (c *Conn) Silent() (silent bool) {
	_ = c.do("read", func(*socket) { silent = c.silent() })
	return silent
}

// silent looks at the state and at what was put back too, since the kernel's count begins again at a move.
func (c *Conn) silent() bool {
	return len(c.state) == 0 && !c.socket.reread && c.socket.tcpInfo().Bytes_received == 0
}

// maxGiveBacks keeps a silent client that cannot move from holding up a drain for ever.
const maxGiveBacks = 3

func (c *Conn) GiveBackIfSilent() (given bool) {
	_ = c.do("handoff", func(s *socket) {
		forDrain := c.heldUp > 0 && c.keptWaiting() && s.givenBack < maxGiveBacks && !s.listener.isClosed()
		if given = c.silent() && (s.offerFirst() || forDrain); given {
			s.resumed = false
			s.givenBack++
			c.handOff(nil)
		}
	})
	return given
}

func (c *Conn) HasInput() (has bool) {
	_ = c.do("read", func(s *socket) { has = s.hasUnread() })
	return has
}

var (
	_ Base      = (*Conn)(nil)
	_ Stoppable = (*Listener)(nil)
)
