package linux

import (
	"errors"
	"io/fs"
	"net"
	"os"
	"sync"
	"time"

	"github.com/tidewater/relay/internal/nolinger"
)

// A keptSocket listens again if its file is removed, since no new worker could find it.
type keptSocket struct {
	path string

	mu     sync.Mutex
	ln     *net.UnixListener
	closed bool
}

func (s *keptSocket) AcceptUnix() (*net.UnixConn, error) {
	for {
		ln, err := s.current()
		if err != nil {
			return nil, err
		}
		_ = ln.SetDeadline(time.Now().Add(time.Second)) // if it is closed, Accept says so
		if conn, err := ln.AcceptUnix(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return conn, err
		}
	}
}

func (s *keptSocket) current() (*net.UnixListener, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, err := os.Lstat(s.path); s.closed || !errors.Is(err, fs.ErrNotExist) {
		return s.ln, nil
	}
	_ = closeListener(s.ln) // first, for that removes the path
	ln, err := listenForWorkers(s.path)
	if ln != nil {
		s.ln = ln
	}
	return ln, err
}

func (s *keptSocket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	return closeListener(s.ln)
}

// closeListener also closes the descriptors in links that were never accepted, which can linger.
// It keeps the last descriptor for itself, or Go would leave that to a goroutine in Accept.
func closeListener(ln *net.UnixListener) error {
	if last, err := ln.File(); err == nil {
		defer nolinger.Run(func() { _ = last.Close() })
	}
	return ln.Close()
}
