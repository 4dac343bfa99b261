//go:build linux

package worker_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/relaytest"
)

// hoard leaves data with the library that the client has not taken.
func (s scene) hoard(t *testing.T) []byte {
	data := random(2 << 20)
	written := s.narrow(t).startBlockedWrite(t, data)
	h := s.Ask(s.a)
	check(t, <-written)
	h.Withdraw()
	return data
}

// hoardWithin is hoard for a Write with a deadline.
func (s scene) hoardWithin(t *testing.T, timeout time.Duration) []byte {
	data := random(2 << 20)
	h := s.narrow(t).Ask(s.a)
	check(t, errors.Join(s.server.SetWriteDeadline(time.Now().Add(timeout)), write(s.server, data)))
	h.Withdraw()
	return data
}

func (s scene) awaitEmpty(t *testing.T, ln relay.Listener) {
	t.Helper()
	eventually(t, "the worker to close the socket", func() bool { return s.Count(ln) == 0 })
}

func TestAClosingConnectionMovesAndDeliversEverything(t *testing.T) {
	s := newScene(t, relay.ListenConfig{Linger: time.Hour})
	s.b.CheckState(func([]byte) error { return errors.New("a closed connection has no state to check") })
	data := s.hoard(t)
	check(t, s.server.Close())
	s.Move(s.a, s.b)
	s.Abort(s.b)
	expect(t, s.client, data)
	wantError(t, readError(s.client), io.EOF)
	s.Move(s.b, s.a)
	check(t, s.client.Close())
	s.awaitEmpty(t, s.a)
}

func TestCloseAnswersAYield(t *testing.T) {
	s := newScene(t, relay.ListenConfig{Linger: time.Hour})
	check(t, s.client.CloseWrite())
	h := s.Ask(s.a)
	check(t, errors.Join(write(s.server, []byte("bye")), s.server.Close()))
	expect(t, s.client, []byte("bye"))
	eof := background(func() error { return readError(s.client) })
	notYet(t, eof) // a suspended socket sends nothing
	check(t, h.MoveTo(s.b))
	wantError(t, <-eof, io.EOF)
	s.awaitEmpty(t, s.b)
}

func TestCloseWakesReadAndWrite(t *testing.T) {
	s := newScene(t, relay.ListenConfig{}).narrow(t)
	read := background(func() error { return readError(s.server) })
	written := s.startBlockedWrite(t, random(2<<20))
	check(t, s.server.Close())
	wantError(t, <-read, net.ErrClosed)
	wantError(t, <-written, net.ErrClosed)
}

func TestAClientThatNeverClosesIsLetGo(t *testing.T) {
	s := newScene(t, relay.ListenConfig{Linger: 200 * time.Millisecond})
	check(t, errors.Join(write(s.server, []byte("bye")), s.server.Close()))
	s.awaitEmpty(t, s.a)
	expect(t, s.client, []byte("bye"))
	wantError(t, readError(s.client), io.EOF)
}

func TestAClientThatKeepsSendingIsLetGo(t *testing.T) {
	s := newScene(t, relay.ListenConfig{Linger: 20 * time.Millisecond})
	check(t, s.server.Close())
	eventually(t, "the client to be refused", func() bool { return write(s.client, random(1000)) != nil })
	s.awaitEmpty(t, s.a)
}

// These are the ways to a backlog for which nobody would have waited for ever.
func TestAClientThatNeverReadsGetsAResetNotAShortStream(t *testing.T) {
	for name, closeWithBacklog := range map[string]func(*testing.T, scene){
		"parked": func(t *testing.T, s scene) {
			s.narrow(t).server.Park(func() {})
			check(t, errors.Join(write(s.server, random(2<<20)), s.server.Close()))
		},
		"a deadline": func(t *testing.T, s scene) {
			s.hoardWithin(t, time.Second)
			check(t, s.server.Close())
		},
		"Close ends a Write": func(t *testing.T, s scene) {
			s.hoard(t)
			written := background(func() error { return write(s.server, []byte("more")) })
			eventually(t, "the Write to wait", func() bool { return worker.IsWriting(s.server) })
			check(t, s.server.Close())
			wantError(t, <-written, net.ErrClosed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, relay.ListenConfig{Linger: 20 * time.Millisecond})
			closeWithBacklog(t, s)
			s.awaitEmpty(t, s.a)
			_, err := io.Copy(io.Discard, s.client)
			wantError(t, err, unix.ECONNRESET)
		})
	}
}

func TestZeroLingerResets(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	control(t, s.server, func(fd int) error {
		return unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
	check(t, s.server.Close())
	wantError(t, readError(s.client), unix.ECONNRESET)
}

// Silence may mean that this host is cut off, which is no reason to end a connection.
func TestLingerDoesNotRunWhileTheClientIsSilent(t *testing.T) {
	const linger = 2 * time.Second // well over the first retransmission
	s := newScene(t, relay.ListenConfig{Linger: linger})
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	control(t, s.client, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	})
	check(t, errors.Join(write(s.server, []byte("bye")), s.server.Close()))
	time.Sleep(linger * 3 / 2)

	control(t, s.client, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	expect(t, s.client, []byte("bye"))
	wantError(t, readError(s.client), io.EOF)
}

// The client would get every message, and then be told that the connection had failed.
func TestACloseFrameWaitsForAClientThatPauses(t *testing.T) {
	t.Parallel()
	f, p := relaytest.New(t), pile{ws: true}
	client, server := p.connect(t, f, p.over(f.Listen()))
	tcp := layer.Base(server).(net.Conn)
	for _, size := range []int{1 << 20, 1} { // until the kernel has room for nothing more
		for tcp.SetWriteDeadline(time.Now().Add(300*time.Millisecond)) == nil && write(tcp, make([]byte, size)) == nil {
		}
	}
	check(t, server.Close())
	got, err := io.ReadAll(client)
	if check(t, err); !bytes.HasSuffix(got, []byte("\x88\x02\x03\xe8")) {
		t.Fatalf("%d bytes came, and no close frame", len(got))
	}
}
