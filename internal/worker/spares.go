//go:build linux

package worker

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/workerlink"
)

// maxSpares need not be many, since each connection that leaves frees another descriptor.
const maxSpares = 16

// spares are descriptors that are kept for lending sockets, so that a process which has
// run out can still be drained. They are refilled before a client can take their place.
type spares struct {
	mu     sync.Mutex
	fds    []int
	closed bool
}

func (s *spares) refill() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.fds) < maxSpares && !s.closed && hasRoomToLend() {
		fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
		if err == nil {
			s.fds = append(s.fds, fd)
		} else if !unplugged.close(capacity()) { // the application has run out too
			return
		}
	}
}

// duplicate returns a second descriptor for fd, in the place of a spare if there is no other.
func (s *spares) duplicate(fd int) (int, error) {
	dup, err := duplicateIfRoom(fd)
	if errors.Is(err, unix.EMFILE) && unplugged.close(capacity()) {
		dup, err = duplicateIfRoom(fd)
	}
	if !errors.Is(err, unix.EMFILE) {
		return dup, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.fds) - 1
	if last < 0 || unix.Dup3(fd, s.fds[last], unix.O_CLOEXEC) != nil {
		return dup, err
	}
	dup, s.fds = s.fds[last], s.fds[:last]
	return dup, nil
}

func duplicateIfRoom(fd int) (int, error) {
	if !hasRoomToLend() {
		return 0, fmt.Errorf("the worker is full, and has lent all that it can at once: %w", unix.EMFILE)
	}
	return workerlink.Duplicate(fd)
}

func (s *spares) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, fd := range s.fds {
		_ = unix.Close(fd)
	}
	s.fds, s.closed = nil, true
}
