//go:build linux

package worker

import (
	"context"
	"fmt"
	"time"
)

// announceInterval is that of a drain, which also says again and again that it is waiting.
const announceInterval = time.Second

func (l *Listener) Retire(ctx context.Context) error {
	l.retiring.Add(1)
	l.stopAccepting(ctx)
	l.awaitEmpty(ctx)
	l.retiring.Add(-1)
	l.giveUpReceipts()
	switch n, loss := len(l.held()), l.lossSoFar(); {
	case n > 0 && loss != nil:
		return fmt.Errorf("relay: retire: %w; %d connections remain: %w", loss, n, context.Cause(ctx))
	case n > 0:
		return fmt.Errorf("relay: retire: %d connections remain: %w", n, context.Cause(ctx))
	case loss != nil:
		return fmt.Errorf("relay: retire: %w", loss)
	}
	<-l.emptied // the last descriptors are being closed
	return nil
}

func (l *Listener) awaitEmpty(ctx context.Context) {
	for l.announceDrain(); ctx.Err() == nil; l.announceDrain() {
		select {
		case <-l.emptied:
			return
		case <-ctx.Done():
		case <-time.After(announceInterval):
		}
	}
}

// Close starts no move of a connection that is being served: if that failed, there might be
// no Accept to come back to. It waits for the others to find a home (home.go), and for the Writes that returned early (exit.go).
func (l *Listener) Close() error {
	first := l.advance(closingDown)
	if first {
		l.stopAccepting(l.closing)
		for _, s := range l.held() {
			s.noteClose()
		}
		l.advance(closed)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.phase != closed || l.holdsUpCloseLocked() {
		l.changed.Wait()
	}
	if !first {
		return l.closedError("close")
	}
	return nil
}

// noteClose calls off a move that the application has not heard of, or starts the search for a home. It takes mu.
func (s *socket) noteClose() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.conn; c != nil && !c.told {
		c.askedAt = 0
		s.decline(reasonClosed)
	} else if s.state == queued && s.offerFirst() {
		s.rest()
	}
	s.review()
}

// advance reports whether the phase is new.
func (l *Listener) advance(to phase) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.phase >= to {
		return false
	}
	if l.phase = to; to == closingDown {
		l.markClosed()
	}
	l.changed.Broadcast()
	return true
}

func (l *Listener) isClosed() bool { return l.closing.Err() != nil }

// keepsServed reports whether Close has stopped the moves of connections that are being served. Retire starts them again.
func (l *Listener) keepsServed() bool { return l.isClosed() && l.retiring.Load() == 0 }

// stranded reports whether only another worker is sure to read a socket that has no conn.
func (s *socket) stranded() bool { return !s.closed && s.listener.isClosed() }
