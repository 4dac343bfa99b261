//go:build linux

package worker

import (
	"context"
	"time"

	"github.com/tidewater/relay/internal/poll"
)

// A Write that is parked, or that a move takes over, returns early. On net.Listen the application would still be in it, and so
// would not exit, after which any input from the client draws a reset. That wait is paid back where a server learns that it may exit: in its listener's
// Close, and in the Accept that then fails. A conn's Close never pays it, since one goroutine may close many.

// clientLook is how late a closed listener may notice that such a wait is over.
const clientLook = 20 * time.Millisecond

// holdsUpExit reports whether such a Write would still be waiting. A later Write with no deadline does
// that waiting itself. One that the application would have ended by Close looks like any other, hence maxStall.
func (s *socket) holdsUpExit() bool {
	if s.backlog() == 0 || !s.owesOutput() || len(s.writing) > 0 && s.conn != nil && s.conn.allowed == forever {
		return false
	}
	stalled := time.Since(processStart) - s.flushedAt
	if s.patience == 0 { // it was parked, unless it is only a layer's last words
		return (s.spilled > 0 || s.ownLinger != nil) && s.search.owed > 0 && stalled < s.listener.config.stall()
	}
	return stalled < min(s.patience, maxStall)
}

// noteFlushed is for n bytes of the backlog, which left it so long ago.
func (s *socket) noteFlushed(n int, ago time.Duration) {
	if s.flushedAt = max(s.flushedAt, time.Since(processStart)-ago); s.search != nil {
		s.search.owed -= n
	}
}

// reviewBacklog is the part of review that counts a socket which holds up the exit.
func (s *socket) reviewBacklog(h *search) {
	if h.owed = s.backlog(); h.writing || !s.holdsUpExit() {
		return
	}
	h.writing = true
	s.listener.countWrites(1)
	go s.awaitWrite(h)
}

// awaitWrite polls, since the time ends that wait as well as every kind of input and output. It takes mu.
func (s *socket) awaitWrite(h *search) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for warnAt := time.Now().Add(s.listener.config.linger()); s.holdsUpExit(); s.lookAtBacklog() {
		if poll.HasPassed(warnAt) {
			warnAt = never
			s.listener.config.Logger.Warn("relay: Close is waiting for a client to take what was written, and an exit will lose that", "client", s.client)
		}
		s.mu.Unlock()
		time.Sleep(clientLook)
		s.mu.Lock()
	}
	h.writing = false
	s.listener.countWrites(-1)
	s.vacated.Broadcast()
}

func (l *Listener) countWrites(more int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writes += more
	l.changed.Broadcast()
}

func (l *Listener) awaitsWritesLocked() bool { return l.writes > 0 && !l.delegated }

// DelegateBacklogs is part of [Stoppable].
func (l *Listener) DelegateBacklogs() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.delegated = true
	l.changed.Broadcast()
}

// AwaitBacklogs is part of [Stoppable].
func (l *Listener) AwaitBacklogs(ctx context.Context) {
	for _, s := range l.held() {
		stop := context.AfterFunc(ctx, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.vacated.Broadcast()
		})
		s.mu.Lock()
		for ctx.Err() == nil && (s.closed && s.state != gone && s.backlog() > 0 || s.searching().writing) {
			s.vacated.Wait()
		}
		s.mu.Unlock()
		stop()
	}
}
