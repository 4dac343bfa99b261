//go:build linux

package worker

import (
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/poll"
)

// The backlog is output that Write has accepted and a full socket had no room for. A parked
// conn makes its own. Any other has one only because a move took over a Write that
// would have waited. That wait is then the library's to do, with the same patience,
// and it counts against neither Linger nor a later deadline.

// forever is the patience of a Write with no deadline.
const forever = time.Duration(math.MaxInt64)

// processStart lets a socket keep a time in 8 bytes.
var processStart = time.Now()

func timeLeft(deadline time.Time) time.Duration {
	if deadline.IsZero() {
		return forever
	}
	return time.Until(deadline)
}

// keep adds p to the backlog. Only what the kernel refuses stays in this process (spill.go).
func (s *socket) keep(p []byte) {
	if s.backlog() == 0 {
		s.flushedAt = time.Since(processStart)
	}
	if len(s.unflushed) == 0 {
		p = s.spill(p)
	}
	if len(p) > 0 && s.broken == nil && !s.listener.refused.Swap(true) {
		s.listener.config.Logger.Warn("relay: the kernel has no room for a backlog, so a crash would lose it; raise net.core.wmem_max or net.ipv4.tcp_mem", "client", s.client, "wanted", wideBuffer)
	}
	s.unflushed = append(s.unflushed, p...)
	s.resetOnExit()
}

func (s *socket) hasRoomForWrite() bool { return s.backlog()+len(s.writing) <= poll.MaxBacklog }

// takeOverWrite completes the current Write, if there is one, by keeping what is left of it.
func (c *Conn) takeOverWrite() {
	s := c.socket
	if len(s.writing) == 0 {
		return
	}
	if s.patience == 0 {
		s.flushedAt = time.Since(processStart)
	}
	s.patience, s.ahead = max(s.patience, c.allowed), s.ahead || c.answering || !c.readMoving && s.in.idle()
	s.keep(s.writing)
	s.writing, c.tookOver = nil, true
	s.review()
}

// awaitBacklog is one wait of a Write for the backlog that a move has left, after which
// the deadline starts afresh. If that comes first, the Write joins the backlog, if there is room. It times
// out only if the client has taken nothing for too long, so that a Write would have anyway.
func (c *Conn) awaitBacklog() error {
	s := c.socket
	err := s.out.poll(&c.writeDeadline, func(s *socket) bool { return s.flush() || s.send() })
	if s.lookAtBacklog(); c.allowed <= 0 || c.allowed == forever || c.writeError() != nil {
		return err
	}
	if c.answering && c.keptWaiting() && !c.renewed {
		return err // one deadline for a whole response is what bounds a drain
	}
	if stalled := time.Since(processStart) - s.flushedAt; stalled >= max(c.allowed, s.patience) {
		return err
	}
	if c.writeDeadline = time.Now().Add(c.allowed); err != nil && s.hasRoomForWrite() {
		c.takeOverWrite()
	}
	return nil
}

// leastExtension keeps a very short deadline from making a Read spin.
const leastExtension = 10 * time.Millisecond

// readBehindBacklog is one wait of a Read that would not have begun until a Write had
// ended, if a move had not taken that over. Its deadline runs from when the backlog has left.
func (c *Conn) readBehindBacklog() error {
	s, deadline := c.socket, c.readDeadline
	allowed := timeLeft(deadline)
	err := s.in.poll(&c.readDeadline, (*socket).receive)
	s.lookAtBacklog()
	switch stalled := time.Since(processStart) - s.flushedAt; {
	case allowed <= 0 || allowed == forever || !deadline.Equal(c.readDeadline) || s.broken != nil:
		return err
	case !s.ahead:
		c.readDeadline = time.Now().Add(allowed - stalled)
	case stalled < s.patience:
		c.readDeadline = time.Now().Add(max(allowed, leastExtension))
	default:
		return err
	}
	return nil
}

// maxLastWords is room for a close frame in a TLS record.
const maxLastWords = 256

// Hurry is for a layer that is about to close. Its last words, and a Write that is in their way, join the
// backlog that a move has left instead of waiting for it. Last words that time out become a backlog too.
func (c *Conn) Hurry() {
	_ = c.do("write", func(s *socket) {
		if c.closesOnArrival() { // its last words would hide that
			c.abandon(errClosedOnArrival)
		}
		if c.hurried = true; len(s.writing) > 0 {
			s.patience = min(s.patience, 1) // with no move, this would have ended the Write that waits
			s.out.interrupt()
		}
	})
}

// resetOnExit has the kernel reset the client if the process ends while it holds part of a backlog.
// A FIN would pass off part of the stream as the whole.
func (s *socket) resetOnExit() {
	if len(s.unflushed) > 0 && s.ownLinger == nil {
		s.ownLinger = s.lingerOption()
		s.setLingerOption(&unix.Linger{Onoff: 1})
	}
}

// restoreLinger undoes resetOnExit.
func (s *socket) restoreLinger() {
	if s.ownLinger != nil {
		s.setLingerOption(s.ownLinger)
		s.ownLinger = nil
	}
}

// settleLinger is for a socket that has just been resumed. A zero that no cargo has called the application's
// is resetOnExit's: a worker in another language may have sent the backlog, and left that as it was.
func (s *socket) settleLinger() {
	if s.ownLinger == nil && s.adopted && s.resumed && (s.touched || s.isLeg()) && !s.listener.resets && *s.lingerOption() == (unix.Linger{Onoff: 1}) {
		s.ownLinger = &unix.Linger{}
	}
	if len(s.unflushed) == 0 {
		s.restoreLinger()
	}
}

// lingerOption returns SO_LINGER as the application left it.
func (s *socket) lingerOption() *unix.Linger {
	if s.ownLinger != nil {
		return s.ownLinger
	}
	if o, err := unix.GetsockoptLinger(s.fd, unix.SOL_SOCKET, unix.SO_LINGER); err == nil {
		return o
	}
	return &unix.Linger{}
}

func (s *socket) setLingerOption(o *unix.Linger) {
	_ = unix.SetsockoptLinger(s.fd, unix.SOL_SOCKET, unix.SO_LINGER, o) // fails only for a bad descriptor
}

func resetsOnClose(listener *os.File) (resets bool) {
	raw, _ := listener.SyscallConn() // fails only for a nil file
	_ = raw.Control(func(fd uintptr) {
		o, err := unix.GetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER)
		resets = err == nil && *o == unix.Linger{Onoff: 1}
	})
	return resets
}
