package relay

import (
	"errors"
	"fmt"

	"github.com/tidewater/relay/internal/workerlink"
)

// maxChecks bounds the goroutines that a CheckState which hangs can pile up.
const maxChecks = 16384

// adopt handles an Adopt.
func (l *listener) adopt(m *workerlink.Adopt) {
	s, err := l.restore(m)
	if err != nil {
		l.refuse(m, err)
		return
	}
	state := s.state
	check, err := l.admit(s)
	if err != nil {
		_ = s.file.Close()
		l.refuse(m, err)
		return
	}
	if check == nil || !s.resumed || s.closed {
		s.vote()
		return
	}
	// On its own goroutine, a slow check delays no other connection.
	l.checks.Add(1)
	go func() {
		defer l.checks.Add(-1)
		if err := runCheck(check, state); err != nil {
			s.dropIf(func() bool { return s.checking }, func() { l.refuse(m, err) })
			return
		}
		s.vote()
	}()
}

// admit adds an offered socket if there is room, and returns the check to run.
func (l *listener) admit(s *socket) (func([]byte) error, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.stopping:
		return nil, errors.New("the worker is retiring")
	case l.sockets[s.cookie] != nil:
		return nil, errors.New("the worker already holds this socket")
	case processIsFull():
		return nil, errFull
	case l.checks.Load() >= maxChecks:
		return nil, errors.New("too many checks of state are unfinished")
	}
	l.addLocked(s)
	return l.check, nil
}

func runCheck(check func([]byte) error, state []byte) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("the check of its state panicked: %v", p)
		}
	}()
	return check(state)
}

func (l *listener) refuse(m *workerlink.Adopt, reason error) {
	l.config.Logger.Warn("relay: refused a connection's move here", "client", m.GetClient(), "reason", reason)
	l.send(declinedMessage(m.GetHandoff(), m.GetSocket(), reason.Error()))
}

// vote accepts an Adopt, unless it has been called off meanwhile. It takes mu.
func (s *socket) vote() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.checking {
		s.checking = false
		s.listener.send(adoptedMessage(s))
	}
}
