package python_test

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/tidewater/relay/relaytest"
)

func TestAnApplicationsOwnLingerPassesThrough(t *testing.T) {
	for _, backlog := range []int{0, 6 << 20} {
		f := relaytest.New(t)
		ln, python := f.Listen(), start(t, f)
		c := newClient(t, f.Dial(ln))
		server, err := ln.AcceptConn()
		check(t, err)
		raw, err := server.(syscall.Conn).SyscallConn()
		check(t, err)
		check(t, raw.Control(func(fd uintptr) {
			_ = syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
		}))
		h := f.Ask(ln)
		n, err := server.Write(make([]byte, backlog))
		check(t, errors.Join(err, server.Handoff([]byte("v1 0")), h.MoveTo(python)))
		_, err = io.CopyN(io.Discard, c.replies, int64(n))
		check(t, err)
		f.Move(python, ln)
		server, err = ln.AcceptConn()
		check(t, errors.Join(err, server.Close()))
		if _, err = io.ReadAll(c.replies); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("after a backlog of %d bytes, the client got %v, and no reset", backlog, err)
		}
	}
}
