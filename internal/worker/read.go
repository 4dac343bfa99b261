//go:build linux

package worker

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/poll"
)

// A readCall is the buffer and the result of the current Read.
type readCall struct {
	p   []byte
	n   int
	err error
}

func (c *Conn) Read(p []byte) (int, error) {
	s := c.socket
	c.readTurn.Lock()
	defer c.readTurn.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.tried = true; len(p) > 0 && !c.spent() {
		s.resumedAt = 0
		defer func() { c.readLast = true }()
	}
	for {
		switch {
		case c.spent():
			return 0, c.opError("read", net.ErrClosed)
		case c.client().reportsMove():
			c.readMoving = true
			return 0, ErrMoving
		case len(p) == 0:
			return 0, nil
		case c.waker != nil:
			n, err := c.readNow(p)
			if err != nil && err != poll.ErrWouldBlock && err != io.EOF { //nolint:errorlint // never wrapped, and on the hot path
				err = c.opError("read", err)
			}
			return n, err
		case !s.in.take():
			continue
		}
		s.reading = readCall{p: p}
		var err error
		if s.ahead && !c.answering {
			err = c.readBehindBacklog()
		} else {
			err = s.in.poll(&c.readDeadline, (*socket).receive)
		}
		call := s.reading
		s.reading = readCall{}
		switch {
		case call.n > 0 || errors.Is(call.err, io.EOF):
			return call.n, call.err
		case call.err != nil:
			return 0, c.opError("read", call.err)
		case err != nil:
			return 0, c.opError("read", err)
		}
	}
}

// reportsMove reports whether the caller is to return ErrMoving, and notes that it has.
func (c *Conn) reportsMove() bool {
	if c.stays > 0 || !c.isMoving() {
		return false
	}
	c.tell()
	c.readMoving = true
	return true
}

func (c *Conn) isMoving() bool { return c.told || c.socket.asked && c.mayHear() }

// receive tries to complete the current Read, and reports whether it did.
func (s *socket) receive() bool {
	call := &s.reading
	if len(s.unread) > 0 {
		call.n = copy(call.p, s.unread)
		s.unread, s.reread = consume(s.unread, call.n), true
		return true
	}
	switch n, err := poll.Recv(s.fd, call.p); {
	case err == unix.EAGAIN: //nolint:errorlint // a bare errno, on the hot path
		return false
	case err != nil:
		call.err = os.NewSyscallError("read", err)
	case n > 0:
		call.n = n
	case s.broken != nil && !errors.Is(s.broken, unix.EPIPE):
		// The kernel reports a reset once, and a flush may have been the one to hear.
		call.err = s.broken
	default:
		call.err = io.EOF
	}
	return true
}

func (c *Conn) Unread(p []byte) {
	if len(p) == 0 {
		return
	}
	_ = c.do("unread", func(s *socket) {
		s.unread = slices.Concat(p, s.unread)
		s.in.interrupt()
	})
}

func (c *Conn) InputCapacity() (n int) {
	_ = c.do("read", func(s *socket) {
		buffer, _ := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
		queued, _ := unix.IoctlGetInt(s.fd, unix.SIOCINQ) // which is more, if the buffer has shrunk
		n = max(buffer, queued) + len(s.unread)
	})
	return n
}

// consume drops the first n bytes of p, and lets go of its memory with the last.
func consume(p []byte, n int) []byte {
	if n == len(p) {
		return nil
	}
	return p[n:]
}
