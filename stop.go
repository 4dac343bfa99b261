//go:build linux

package relay

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// announceInterval is that of a drain, which also says again and again that it is waiting.
	announceInterval = time.Second
	// maxPassWait is how long Close waits for other workers to take what nobody has accepted.
	maxPassWait = time.Second
	// maxReturnWait is how long Accept outlives Close, for moves that had begun.
	maxReturnWait = 5 * time.Second
	// lookAgain is the pause in those two waits.
	lookAgain = 2 * time.Millisecond
)

func (l *listener) Retire(ctx context.Context) error {
	l.retiring.Add(1)
	defer l.retiring.Add(-1)
	l.stopAccepting()
	for ctx.Err() == nil {
		l.announceDrain()
		select {
		case <-l.emptied:
			return nil
		case <-ctx.Done():
		case <-time.After(announceInterval):
		}
	}
	l.announceDrain()
	if n := len(l.held()); n > 0 {
		return fmt.Errorf("relay: retire: %d connections remain: %w", n, context.Cause(ctx))
	}
	<-l.emptied // the last descriptors are being closed
	return nil
}

// Close starts no move of a connection that is being served: if that failed, there would be
// no Accept to come back to. The agent passes on the others, and Accept returns those that nobody takes.
func (l *listener) Close() error {
	l.closeTurn.Lock()
	defer l.closeTurn.Unlock()
	l.mu.Lock()
	again := l.closed
	l.closed, l.stopping = true, true
	for e := l.queue.Front(); e != nil && !again; e = e.Next() {
		e.Value.(*socket).closeLater()
	}
	l.mu.Unlock()

	defer l.awaitCopies()
	if again {
		l.awaitPassing((*socket).unattended) // a layer may have given some back
		return l.closedError("close")
	}
	l.startCopying()
	l.stopAccepting()
	l.keepServed()
	l.awaitPassing((*socket).unserved)
	return nil
}

func (l *listener) isClosed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.closed
}

// keepsServed reports whether Close has stopped the moves of connections that are being served. Retire starts them again.
func (l *listener) keepsServed() bool { return l.isClosed() && l.retiring.Load() == 0 }

// stranded reports whether only another worker is sure to read a socket that has no conn.
func (s *socket) stranded() bool {
	return !s.closed && s.listener.isClosed() && s.listener.attendants.Load() == 0
}

// keepServed calls off the moves that the application has not heard of, and notes the others.
func (l *listener) keepServed() {
	l.closedAt = time.Now()
	for _, s := range l.held() {
		s.mu.Lock()
		if c := s.conn; c != nil && !c.told {
			c.askedAt = time.Time{}
			s.decline(reasonClosed)
		} else if s.mayReturn() {
			l.underway = append(l.underway, s)
		}
		s.mu.Unlock()
	}
}

// mayReturn reports whether the socket waits for Accept, or will if its move fails.
func (s *socket) mayReturn() bool {
	return !s.closed && !s.gone && (s.conn == nil || s.conn.told)
}

// takeBack is Accept for a closed listener. It returns nil once no move can fail any more.
func (l *listener) takeBack() *conn {
	if !l.isClosed() {
		return nil
	}
	defer l.awaitCopies()
	for ; ; time.Sleep(lookAgain) {
		if c, more := l.claimReturned(); c != nil || !more {
			return c
		}
	}
}

// claimReturned waits for Close, since a process may exit as soon as Accept has failed.
func (l *listener) claimReturned() (c *conn, more bool) {
	l.closeTurn.Lock()
	defer l.closeTurn.Unlock()
	for i, s := range l.underway {
		if c := s.claim(); c != nil {
			l.underway[i] = l.underway[0] // each comes out once, so that a layer can give it back
			l.underway = l.underway[1:]
			l.dequeue(s)
			return c, true
		}
	}
	l.underway = slices.DeleteFunc(l.underway, func(s *socket) bool { return !s.is((*socket).mayReturn) })
	return nil, len(l.underway) > 0 && time.Since(l.closedAt) < maxReturnWait
}

// AcceptLate is for Serve, whose handler can still take a connection once Accept has failed.
// It returns nil when the last one has gone.
func (l *listener) AcceptLate() Conn {
	l.attendants.Add(1)
	defer l.attendants.Add(-1)
	if c := l.claimNext(true); c != nil {
		return c
	}
	return nil
}

// awaitPassing keeps a process that is about to exit from taking with it the
// clients that it never accepted, whose first bytes may have been acknowledged.
func (l *listener) awaitPassing(toPass func(*socket) bool) {
	if l.stationary.Load() {
		return
	}
	until := time.Now().Add(maxPassWait)
	for _, s := range l.held() {
		for s.is(toPass) && !l.agentAway.Load() && !hasPassed(until) {
			time.Sleep(lookAgain)
		}
	}
}

func (s *socket) unattended() bool { return s.conn == nil && !s.closed && !s.gone }
func (s *socket) unserved() bool   { return s.unattended() && !s.resumed }

// is takes mu.
func (s *socket) is(condition func(*socket) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return condition(s)
}

// Unclaim is for a layer that has done its handshake, and whose listener was closed before
// the application had the connection. After Handoff it is still new, though it has a state.
func (c *conn) Unclaim() { _ = c.do("handoff", func(s *socket) { s.resumed = false }) }

// Silent is for the layers, and reports whether the client has yet to send a byte.
func (c *conn) Silent() (silent bool) {
	_ = c.do("read", func(s *socket) { silent = s.tcpInfo().Bytes_received == 0 })
	return silent
}

// GiveBackIfSilent is for a layer whose listener is closed. It reports whether c is spent, and its socket new again.
// That is one step with the look, so that the layer cannot read a byte in between.
func (c *conn) GiveBackIfSilent() (given bool) {
	defer c.socket.listener.awaitCopies()
	_ = c.do("handoff", func(s *socket) {
		if given = s.tcpInfo().Bytes_received == 0; given {
			s.resumed = false
			c.handOff(nil)
		}
	})
	return given
}

// Passable is for the layers. It reports whether an agent could find c another worker, and whether input is waiting.
func (c *conn) Passable() (passable, hasInput bool) {
	_ = c.do("read", func(s *socket) {
		passable, hasInput = s.listener.everLinked.Load() && !s.listener.stationary.Load() && s.isAtVIP(), s.hasUnread()
	})
	return passable, hasInput
}

// isAtVIP is false of a health check, which no other worker could be given. An older agent does not say.
func (s *socket) isAtVIP() bool {
	vips := s.listener.vips.Load()
	return vips == nil || slices.Contains(*vips, s.service.Addr().Unmap().String())
}

func (s *socket) hasUnread() bool {
	queued, _ := unix.IoctlGetInt(s.fd, unix.SIOCINQ)
	return queued+len(s.unread) > 0
}

// closeLater closes a socket that waits for a closed listener, unless it has something that
// another worker could take up. That is kept for as long as the process lasts. It needs no lock.
func (s *socket) closeLater() {
	l := s.listener
	time.AfterFunc(l.config.Linger, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if !s.waiting() || l.attendants.Load() > 0 {
			return
		}
		unread := s.hasUnread()
		if (unread || s.resumed || len(s.state) > 0) && l.everLinked.Load() && !l.stationary.Load() {
			return
		}
		if unread && s.undelivered() == 0 {
			s.broken = unix.ECONNABORTED // a FIN would let the client think that its input was read
		}
		l.dequeue(s)
		s.close()
	})
}
