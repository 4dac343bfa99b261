//go:build linux

package worker_test

import (
	"errors"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
)

func setZeroLinger(fd uintptr) {
	_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
}

// resetsAfterAnUnnamedZero moves a socket whose cargo does not name its zero, and closes it.
func resetsAfterAnUnnamedZero(t *testing.T, target relay.ListenConfig) bool {
	s := newScene(t, relay.ListenConfig{})
	to := s.ListenWith(target)
	control(t, s.server, func(int) error { return nil })
	h := s.Ask(s.a)
	check(t, s.server.Handoff(nil))
	setZeroLinger(uintptr(worker.Descriptor(s.server)))
	check(t, h.MoveTo(to))
	check(t, accept(t, to).Close())
	return errors.Is(readError(s.client), unix.ECONNRESET)
}

func TestAZeroLingerThatTheListenerHasTooIsKept(t *testing.T) {
	if !resetsAfterAnUnnamedZero(t, relay.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error { return c.Control(setZeroLinger) }}) {
		t.Error("it ended cleanly")
	}
}
