//go:build linux

package worker_test

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
)

// move takes the scene's connection to b.
func (s scene) move(t testing.TB, state []byte) relay.Conn {
	t.Helper()
	h := s.Ask(s.a)
	check(t, s.server.Handoff(state))
	check(t, h.MoveTo(s.b))
	return accept(t, s.b)
}

func TestErrorsLookLikeNets(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	check(t, s.server.SetDeadline(time.Now()))
	for _, err := range []error{readError(s.server), write(s.server, []byte{1})} {
		wantError(t, err, os.ErrDeadlineExceeded)
		if op := new(net.OpError); !errors.As(err, &op) || !op.Timeout() || op.Addr.String() != s.client.LocalAddr().String() {
			t.Fatalf("got %#v", err)
		}
	}
	check(t, s.server.Close())
	for _, err := range []error{readError(s.server), write(s.server, nil), s.server.Close(), s.server.Handoff(nil), s.server.SetDeadline(time.Time{})} {
		wantError(t, err, net.ErrClosed)
	}
}

func TestAResetIsReported(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	check(t, errors.Join(s.client.SetLinger(0), s.client.Close()))
	wantError(t, readError(s.server), unix.ECONNRESET)
	wantError(t, write(s.server, []byte{1}), unix.EPIPE)
}

func TestStateAndUnreadBytesTravel(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	if s.server.Resumed() || s.server.State() != nil {
		t.Fatal("a new connection claims a past")
	}
	check(t, write(s.client, []byte("abcdef")))
	expect(t, s.server, []byte("abcd"))
	s.server.Unread([]byte("cd"))
	s.server.Unread([]byte("b"))

	h := s.Ask(s.a)
	wantError(t, readError(s.server), relay.ErrMoving)
	state := []byte("state")
	check(t, s.server.Handoff(state))
	clear(state)
	check(t, s.server.Close())
	wantError(t, write(s.server, []byte("lost")), net.ErrClosed)
	check(t, h.MoveTo(s.b))

	moved := accept(t, s.b)
	if !moved.Resumed() || string(moved.State()) != "state" {
		t.Fatalf("resumed %v with state %q", moved.Resumed(), moved.State())
	}
	if moved.RemoteAddr().String() != s.client.LocalAddr().String() || moved.LocalAddr().String() != s.a.Addr().String() {
		t.Fatalf("the ends became %v and %v", moved.LocalAddr(), moved.RemoteAddr())
	}
	expect(t, moved, []byte("bcdef"))
	converse(t, s.client, moved)
}

func TestSocketOptionsAreSetOnceAndLeftAlone(t *testing.T) {
	s := newScene(t, relay.ListenConfig{KeepAlive: 7 * time.Second})
	wantOption := func(c net.Conn, level, option, want int) {
		t.Helper()
		control(t, c, func(fd int) error {
			got, err := unix.GetsockoptInt(fd, level, option)
			if got != want {
				t.Errorf("option %d is %d, want %d", option, got, want)
			}
			return err
		})
	}
	wantOption(s.server, unix.SOL_SOCKET, unix.SO_PROTOCOL, unix.IPPROTO_TCP)
	wantOption(s.server, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
	wantOption(s.server, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 7)
	wantOption(s.server, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	control(t, s.server, func(fd int) error {
		return errors.Join(
			unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 0),
			unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 99))
	})
	moved := s.move(t, nil)
	wantOption(moved, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 99)
	wantOption(moved, unix.IPPROTO_TCP, unix.TCP_NODELAY, 0)
}

func TestABlockedWriteEndsAndItsBytesFollow(t *testing.T) {
	s := newScene(t, relay.ListenConfig{}).narrow(t)
	data := random(2 << 20)
	written := s.startBlockedWrite(t, data)
	h := s.Ask(s.a)
	check(t, <-written)
	check(t, write(s.server, []byte("more")))
	check(t, s.server.CloseWrite())
	check(t, s.server.Handoff(nil))
	check(t, h.MoveTo(s.b))

	// Nobody at b has even accepted it.
	expect(t, s.client, append(data, "more"...))
	wantError(t, readError(s.client), io.EOF)
	moved := accept(t, s.b)
	wantError(t, write(moved, []byte{1}), unix.EPIPE)
	check(t, write(s.client, []byte("up")))
	expect(t, moved, []byte("up"))
}

// The client here takes nothing for longer than the Write that travelled would have waited.
func TestAWriteBehindTravelledBytesKeepsItsDeadlineAndOrder(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	data := s.hoardWithin(t, time.Second)
	moved := s.move(t, nil)

	eventually(t, "a Write to time out", func() bool {
		check(t, moved.SetWriteDeadline(time.Now().Add(20*time.Millisecond)))
		if err := write(moved, []byte("late")); err != nil {
			wantError(t, err, os.ErrDeadlineExceeded)
			return true
		}
		data = append(data, "late"...)
		return false
	})
	expect(t, s.client, data[:1<<20]) // the expired deadline does not stop the flush
	check(t, moved.SetWriteDeadline(time.Time{}))
	written := background(func() error { return write(moved, []byte("next")) })
	expect(t, s.client, append(data[1<<20:], "next"...))
	check(t, <-written)
}

func TestABlockedReadHeedsItsDeadlineAfterADeclinedYield(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	release := s.server.Stay()
	defer release()
	read := background(func() error { return readError(s.server) })
	s.Ask(s.a).Withdraw()
	notYet(t, read)
	check(t, s.server.SetReadDeadline(time.Now().Add(time.Millisecond)))
	wantError(t, <-read, os.ErrDeadlineExceeded)
}

func TestTooMuchOutputDeclinesTheMove(t *testing.T) {
	s := newScene(t, relay.ListenConfig{}).narrow(t)
	data := random(10 << 20)
	written := s.startBlockedWrite(t, data)
	wantReason(t, s.TryMove(s.a, s.b), "written too much")
	notYet(t, written)
	expect(t, s.client, data)
	check(t, <-written)
}
