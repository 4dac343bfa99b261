package python_test

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/tidewater/relay/relaytest"
)

func TestABacklogThatPassedThroughLeavesNoResetBehind(t *testing.T) {
	f := relaytest.New(t)
	ln, python := f.Listen(), start(t, f)
	c := newClient(t, f.Dial(ln))
	server, err := ln.AcceptConn()
	check(t, err)
	raw, err := server.(syscall.Conn).SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 128<<10) }))
	h := f.Ask(ln)
	n, err := server.Write(make([]byte, 4<<20))
	check(t, errors.Join(err, server.Handoff([]byte("v1 0")), h.MoveTo(python)))
	_, err = io.CopyN(io.Discard, c.replies, int64(n))
	check(t, err)
	f.Move(python, ln)
	server, err = ln.AcceptConn()
	check(t, errors.Join(err, server.Close()))
	_, err = io.ReadAll(c.replies)
	check(t, err)
}
