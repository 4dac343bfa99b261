//go:build linux

package worker

import (
	"cmp"
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/delay"
	"github.com/tidewater/relay/internal/poll"
)

func (c *Conn) Write(p []byte) (int, error) {
	c.writeTurn.Lock()
	defer c.writeTurn.Unlock()
	c.socket.mu.Lock()
	defer c.socket.mu.Unlock()
	if !c.hurried && !c.spent() { // last words are no answer
		c.readLast, c.socket.resumedAt = false, 0
	}
	if c.waker != nil {
		if err := c.writeNow(p); err != nil {
			return 0, c.opError("write", err)
		}
		return len(p), nil
	}
	lastWords := c.hurried && len(p) <= maxLastWords
	n, err := c.write(p)
	if lastWords && errors.Is(err, os.ErrDeadlineExceeded) {
		// Not keep: if the process exits, the kernel should still deliver what came before.
		c.socket.unflushed, n, err = append(c.socket.unflushed, p[n:]...), len(p), nil
	}
	c.socket.proceed()
	if err != nil {
		return n, c.opError("write", err)
	}
	return n, nil
}

// write takes the place of any background flush, and so sends what is owed
// before p. For what that does to the deadline, see awaitBacklog.
func (c *Conn) write(p []byte) (int, error) {
	s := c.socket
	err := c.writeError()
	for err == nil && !s.out.take() {
		err = c.writeError()
	}
	if err != nil {
		return 0, err
	}
	c.allowed = timeLeft(c.writeDeadline)
	for s.writing = p; len(s.writing) > 0 && err == nil; {
		if s.patience > 0 {
			err = c.awaitBacklog()
		} else {
			err = s.out.poll(&c.writeDeadline, (*socket).send)
		}
		err = cmp.Or(err, c.writeError())
	}
	left := len(s.writing)
	s.writing = nil
	if left == 0 {
		return len(p), nil // all of it is on its way, whatever has happened since
	}
	if c.spent() {
		s.patience = min(s.patience, 1) // with no move, Close would have ended the wait
	}
	return len(p) - left, err
}

func (c *Conn) writeError() error {
	switch {
	case c.spent():
		return net.ErrClosed
	case c.socket.writeClosed:
		return os.NewSyscallError("write", unix.EPIPE)
	}
	return c.socket.broken
}

// send tries to complete the current Write, and reports whether it is over.
func (s *socket) send() bool {
	if s.flush() {
		s.writing = s.writeSome(s.writing)
	}
	if len(s.writing) == 0 || s.broken != nil {
		return true
	}
	switch c := s.conn; { // there is one, or the Write would have been interrupted
	case !s.hasRoomForWrite():
		s.first().decline(reasonUnflushed) // and the Write blocks
	case c.hurried && s.patience > 0:
		s.keep(s.writing)
		s.writing = nil
	case c.client().isMoving():
		// Even if the Yield has been withdrawn: the application is on its way to Handoff.
		c.takeOverWrite()
	case c.holdsUpAMove():
		c.keptForStay += len(s.writing)
		c.takeOverWrite()
	}
	return len(s.writing) == 0
}

// writeSome writes what the kernel has room for, and returns the rest.
func (s *socket) writeSome(p []byte) []byte {
	for len(p) > 0 && s.broken == nil {
		switch n, err := poll.Send(s.fd, p); {
		case err == unix.EAGAIN: //nolint:errorlint // a bare errno, on the hot path
			return p
		case err != nil:
			s.broken = os.NewSyscallError("write", err)
		default:
			p = consume(p, n)
		}
	}
	return p
}

// owesOutput reports whether bytes, or a FIN, wait to be given to the kernel.
func (s *socket) owesOutput() bool {
	return (s.backlog() > 0 || s.owesFIN()) && s.usable() && s.broken == nil
}

// owesFIN is false if the stream is to end with a reset.
func (s *socket) owesFIN() bool { return s.writeClosed && !s.finSent && !s.discarded }

// flush gives the kernel what it has room for, and reports whether nothing is owed.
func (s *socket) flush() bool {
	if !s.owesOutput() {
		return true
	}
	owed, held := s.backlog(), len(s.unflushed)
	if s.noteDelivery(); s.spilled == 0 {
		if s.unflushed = s.writeSome(s.unflushed); len(s.unflushed) < held {
			s.noteFlushed(held-len(s.unflushed), 0)
		}
	}
	if len(s.unflushed) > 0 && s.ownLinger != nil { // a layer's last words can wait for room
		s.unflushed = s.spill(s.unflushed)
	}
	if len(s.unflushed) == 0 {
		s.restoreLinger()
	}
	if s.backlog() == 0 {
		s.patience, s.ahead = 0, false
		// Input that linger has yet to see must not be answered with a FIN either.
		s.discarded = s.discarded || owed > 0 && s.closed && !s.warned && s.hasUnread()
	}
	if s.backlog() == 0 && s.owesFIN() {
		_ = unix.Shutdown(s.fd, unix.SHUT_WR) // fails only if the connection has ended
		s.finSent = true
	}
	return !s.owesOutput()
}

// flushInBackground sends what is owed until a Write takes over. It takes mu.
func (s *socket) flushInBackground() {
	delay.Maybe()
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.owesOutput() && s.out.idle() {
		if err := s.out.poll(&never, (*socket).flush); err != nil {
			s.broken = err
		}
	}
	s.flushing = false
	s.wake()
}

func (c *Conn) CloseWrite() error {
	return c.do("close", func(s *socket) {
		c.quit = c.quit || c.closesForMove() && s.tcpInfo().State == unix.BPF_TCP_ESTABLISHED
		c.noteClosing()
		s.writeClosed = true
		s.out.interrupt()
		s.flush()
		s.proceed()
	})
}
