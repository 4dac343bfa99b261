//go:build linux

package worker_test

import (
	"context"
	"errors"
	"net"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
)

func TestClosingAListenerCutsNoWriteShort(t *testing.T) {
	s := newScene(t, relay.ListenConfig{}).narrow(t)
	serve(echo, s.b)
	s.Count(s.b)
	data := random(2 << 20)
	written := s.startBlockedWrite(t, data)
	check(t, s.a.Close())
	eventually(t, "a move to be declined", func() bool {
		notYet(t, written)
		err := s.TryMove(s.a, s.b) // unless the agent is trying one of its own
		return err != nil && strings.Contains(err.Error(), "closed its listener")
	})
	notYet(t, written)
	expect(t, s.client, data)
	check(t, <-written)
	converse(t, s.client, s.server)
}

func TestAMoveThatFailsAfterCloseStillComesBack(t *testing.T) {
	eachPile(t, func(t *testing.T, p pile) {
		f := relaytest.New(t)
		a := p.over(f.Listen())
		client, server := p.connect(t, f, a)
		h := f.Ask(a)
		wantError(t, readError(server), relay.ErrMoving)
		client.say(t, "unread")
		closed := beginClose(t, a)
		var back relay.Conn
		accepted := background(func() (err error) { back, err = a.AcceptConn(); return err })
		handedOff := background(func() error { return server.Handoff([]byte("state")) })
		check(t, errors.Join(h.Abort(), <-handedOff, <-accepted, <-closed))
		if !back.Resumed() || string(back.State()) != "state" {
			t.Fatalf("resumed %v with state %q", back.Resumed(), back.State())
		}
		expect(t, back, []byte("unread"))
		_, err := a.Accept()
		wantError(t, err, net.ErrClosed)
	})
}

func TestClosePassesOnAClientThatWasNeverAccepted(t *testing.T) {
	eachPile(t, func(t *testing.T, p pile) {
		f := relaytest.New(t)
		a, b := p.over(f.Listen()), p.over(f.Listen())
		b.CheckState(func([]byte) error { return errors.New("a new connection has no state to check") })
		_, first := p.connect(t, f, a) // from now on the layers do handshakes
		client := p.greet(t, f.Dial(a))
		client.say(t, "unread")
		f.Count(b)
		check(t, a.Close())
		defer time.AfterFunc(20*time.Second, func() { _ = b.Close() }).Stop()
		server := accept(t, b)
		if server.Resumed() || server.State() != nil || server.RemoteAddr().String() == first.RemoteAddr().String() {
			t.Fatalf("%v is resumed %v, with state %q", server.RemoteAddr(), server.Resumed(), server.State())
		}
		expect(t, server, []byte("unread"))
	})
}

func TestInputThatNobodyCanAcceptGetsAReset(t *testing.T) {
	config := alone(t) // with an agent, it would wait for another worker
	config.Linger = 100 * time.Millisecond
	ln := listen(t, config, "127.0.0.1:0")
	client := pile{}.greet(t, dial(t, ln.Addr().String()).(*net.TCPConn))
	client.say(t, "unread")
	check(t, ln.Close())
	wantError(t, readError(client), unix.ECONNRESET)
}

func TestRetireKeepsSayingThatItWaits(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	go func() { _ = s.a.Retire(ctx) }()
	for range 3 {
		select {
		case <-s.a.Draining():
		case <-ctx.Done():
			t.Fatal("a request that began late never heard of it")
		}
	}
}

// There are more moves that fail than spares, and the process takes each descriptor that a loan leaves free.
func TestAWorkerWithNoDescriptorLeftCanStillLend(t *testing.T) {
	s := newScript(t)
	client, server, id := s.open()
	for handoff := 1; handoff <= 20; handoff++ {
		s.send("yield{handoff:%d socket:%d}", handoff, id)
		wantError(t, readError(server), relay.ErrMoving)
		withNoDescriptorLeft(t, func() error { return server.Handoff(nil) })
		if m := s.next(); m.GetYielded() == nil {
			t.Errorf("the answer to handoff %d was %v", handoff, m)
		}
		s.send("resume{handoff:%d socket:%d}", handoff, id)
		server = accept(t, s.ln)
	}
	check(t, errors.Join(server.Close(), client.Close()))
	s.expect("closed{socket:%d}", id)
}

func withNoDescriptorLeft(t *testing.T, f func() error) {
	var limit unix.Rlimit
	check(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	open, err := os.ReadDir("/proc/self/fd")
	check(t, err)
	var highest uint64
	for _, entry := range open {
		fd, _ := strconv.ParseUint(entry.Name(), 10, 64)
		highest = max(highest, fd)
	}
	check(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: highest + 1, Max: limit.Max}))
	for fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC); err == nil; fd, err = unix.Eventfd(0, unix.EFD_CLOEXEC) {
		defer unix.Close(fd)
	}
	err = f()
	check(t, errors.Join(unix.Setrlimit(unix.RLIMIT_NOFILE, &limit), err))
}
