//go:build linux

package worker_test

import (
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
)

func TestAYieldWakesReadAndMoving(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	read := background(func() error { return readError(s.server) })
	notYet(t, read)
	s.Ask(s.a)
	wantError(t, <-read, relay.ErrMoving)
	<-s.server.Moving()
}

func TestAWithdrawnYieldThatNobodySawLeavesNoTrace(t *testing.T) {
	s := newScene(t, relay.ListenConfig{}).narrow(t)
	data := random(2 << 20)
	written := s.startBlockedWrite(t, data)
	h := s.Ask(s.a)
	check(t, <-written)
	h.Withdraw()
	expect(t, s.client, data)

	written = s.startBlockedWrite(t, data)
	notYet(t, written)
	expect(t, s.client, data)
	check(t, <-written)
	converse(t, s.client, s.server)
}

func TestALateHandoffComesBack(t *testing.T) {
	for name, notice := range map[string]func(relay.Conn){
		"after Read":   func(c relay.Conn) { _ = readError(c) },
		"after Moving": func(c relay.Conn) { <-c.Moving() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, relay.ListenConfig{})
			h := s.Ask(s.a)
			notice(s.server)
			h.Withdraw()
			wantError(t, readError(s.server), relay.ErrMoving)
			check(t, s.server.Handoff([]byte("late")))
			back := accept(t, s.a)
			if !back.Resumed() || string(back.State()) != "late" {
				t.Fatalf("resumed %v with state %q", back.Resumed(), back.State())
			}
			converse(t, s.client, back)
		})
	}
}

func TestALateHandoffAnswersTheNextYield(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	h := s.Ask(s.a)
	wantError(t, readError(s.server), relay.ErrMoving)
	h.Withdraw()
	converse(t, s.client, s.move(t, nil))
}

func TestStayDeclines(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	pending := s.Ask(s.a)
	wantError(t, readError(s.server), relay.ErrMoving)
	first, second := s.server.Stay(), s.server.Stay()
	wantReason(t, pending.MoveTo(s.b), "keeping the connection")
	first()
	first()
	wantReason(t, s.TryMove(s.a, s.b), "keeping the connection")
	converse(t, s.client, s.server)

	read := background(func() error { return readError(s.server) })
	notYet(t, read)
	second()
	wantError(t, <-read, relay.ErrMoving)
	converse(t, s.client, s.move(t, nil))
}

func TestOversizedStateComesBack(t *testing.T) {
	s := newScene(t, relay.ListenConfig{MaxState: 4})
	h := s.Ask(s.a)
	check(t, s.server.Handoff([]byte("12345")))
	wantReason(t, h.MoveTo(s.b), "5 bytes, and the limit is 4")
	if s.server = accept(t, s.a); string(s.server.State()) != "12345" {
		t.Fatalf("the state is %q", s.server.State())
	}
	converse(t, s.client, s.move(t, []byte("1234")))
}

func TestAQueuedConnectionMovesByItself(t *testing.T) {
	f := relaytest.New(t)
	a, b := f.Listen(), f.Listen()
	b.CheckState(func([]byte) error { return errors.New("a new connection has no state to check") })
	client := f.Dial(a)
	f.Abort(a)
	f.Move(a, b)
	server := accept(t, b)
	if server.Resumed() {
		t.Fatal("it was never served, but is resumed")
	}

	server.Unread([]byte("unread"))
	check(t, server.Handoff([]byte("state")))
	f.Move(b, a)
	if server = accept(t, a); !server.Resumed() || string(server.State()) != "state" {
		t.Fatalf("resumed %v with state %q", server.Resumed(), server.State())
	}
	expect(t, server, []byte("unread"))
	converse(t, client, server)
}

func TestABadCheckAffectsOneConnection(t *testing.T) {
	f := relaytest.New(t)
	a, b := f.Listen(), f.Listen()
	othersChecked := make(chan struct{}, 3)
	b.CheckState(func(state []byte) error {
		if string(state) == "slow" {
			_, _, _ = <-othersChecked, <-othersChecked, <-othersChecked
			return nil
		}
		othersChecked <- struct{}{}
		switch string(state) {
		case "panic":
			panic("no idea")
		case "refuse":
			return errors.New("not UTF-8: \xff")
		}
		return nil
	})
	clients, servers := map[string]net.Conn{}, map[string]relay.Conn{}
	for _, state := range []string{"slow", "panic", "refuse", "fine"} {
		clients[state] = f.Dial(a)
		servers[state] = accept(t, a)
	}
	h := f.Ask(a)
	for state, c := range servers {
		check(t, c.Handoff([]byte(state)))
	}
	err := h.MoveTo(b)
	wantReason(t, err, "panicked: no idea")
	wantReason(t, err, "not UTF-8")
	for ln, states := range map[relay.Listener][]string{a: {"panic", "refuse"}, b: {"slow", "fine"}} {
		for range states {
			c := accept(t, ln)
			if !slices.Contains(states, string(c.State())) {
				t.Fatalf("%q is at the wrong worker", c.State())
			}
			converse(t, clients[string(c.State())], c)
		}
	}
}

func TestAPanicInServeClosesOneConnection(t *testing.T) {
	f := relaytest.New(t)
	a, b := f.Listen(), f.Listen()
	doomed, spared := f.Dial(a), f.Dial(a)
	serve(func(c relay.Conn) {
		if c.RemoteAddr().String() != doomed.LocalAddr().String() {
			echo(c)
			return
		}
		_, _ = io.Copy(c, c)
		panic("cannot save")
	}, a, b)
	echoes(t, doomed)
	wantReason(t, f.TryMove(a, b), "closed instead of handed off")
	wantError(t, readError(doomed), io.EOF)
	echoes(t, spared)
}

func TestASpentConnDoesNotWaitBehindItsSuccessor(t *testing.T) {
	s := newScene(t, relay.ListenConfig{}).narrow(t)
	spent := s.server
	check(t, spent.Handoff(nil))
	s.server = accept(t, s.a)
	read := background(func() error { return readError(s.server) })
	s.startBlockedWrite(t, random(2<<20))
	notYet(t, read)
	wantError(t, readError(spent), net.ErrClosed)
	wantError(t, write(spent, []byte{1}), net.ErrClosed)
}

func TestAHandlerOnItsWayToHandoffNeverBlocksInWrite(t *testing.T) {
	s := newScene(t, relay.ListenConfig{}).narrow(t)
	h := s.Ask(s.a)
	wantError(t, readError(s.server), relay.ErrMoving)
	h.Withdraw()
	data := random(2 << 20)
	check(t, write(s.server, data))
	check(t, s.server.Handoff(nil))
	expect(t, s.client, data)
}
