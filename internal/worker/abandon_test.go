//go:build linux

package worker_test

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/internal/testkit"
)

func TestTheFirstCloseOnMovingStopsTheDrain(t *testing.T) {
	for name, before := range map[string]func(*testing.T, scene) <-chan error{
		"idle":       func(*testing.T, scene) <-chan error { return nil },
		"in a Write": func(t *testing.T, s scene) <-chan error { return s.narrow(t).startBlockedWrite(t, random(2<<20)) },
		"answering a half-closed client": func(t *testing.T, s scene) <-chan error {
			check(t, s.client.CloseWrite())
			wantError(t, readError(s.server), io.EOF)
			check(t, write(s.server, []byte("part")))
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, relay.ListenConfig{})
			moving, written := s.server.Moving(), before(t, s)
			h := s.Ask(s.a)
			if <-moving; written != nil {
				check(t, <-written)
			}
			check(t, s.server.Close())
			wantReason(t, h.Abort(), "would stop a drain")
		})
	}
}

func TestAConnectionThatCannotResumeStopsTheDrain(t *testing.T) {
	for name, handle := range map[string]func(relay.Listener){
		"open fails": func(ln relay.Listener) {
			_ = relay.ServeParked(ln, func(relay.Conn) (relay.Handler, error) { return nil, errors.New("unknown state") })
		},
		"its first Ready fails": func(ln relay.Listener) {
			_ = relay.ServeParked(ln, func(relay.Conn) (relay.Handler, error) { return failing{err: errors.New("unknown state")}, nil })
		},
		"a panic": func(ln relay.Listener) { _ = relay.Serve(ln, func(relay.Conn) { panic("unknown state") }) },
		"a panic after Moving": func(ln relay.Listener) {
			_ = relay.Serve(ln, func(c relay.Conn) { c.Moving(); panic("unknown state") })
		},
		"a layer says so": func(ln relay.Listener) {
			_ = relay.Serve(ln, func(c relay.Conn) { c.Stay(); layer.Base(c).Abandon(errors.New("refused")) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, relay.ListenConfig{})
			go echo(s.server)
			s.Move(s.a, s.b)
			go handle(s.b)
			if readError(s.client) == nil {
				t.Fatal("the connection has not ended")
			}
			wantReason(t, s.Ask(s.b).Abort(), "would stop a drain")
		})
	}
}

func TestAPoliteCloseOnErrMovingStopsTheDrain(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	h := s.Ask(s.a)
	wantError(t, readError(s.server), relay.ErrMoving)
	check(t, s.server.CloseWrite())
	wantError(t, readError(s.client), io.EOF)
	check(t, s.client.Close())
	awaitReset(t, s.server) // or any other end
	check(t, s.server.Close())
	wantReason(t, h.Abort(), "would stop a drain")
}

func stopsADrain(err error) bool {
	return err != nil && strings.Contains(err.Error(), "would stop a drain")
}

func TestAFinishedDownloadIsNotBlamedForItsWatcher(t *testing.T) {
	bug := testkit.KnownBug(t, "H50b")
	s := newScene(t, relay.ListenConfig{})
	watched := background(func() error { <-s.server.Moving(); return nil })
	written := s.narrow(t).startBlockedWrite(t, random(2<<20))
	h := s.Ask(s.a)
	check(t, errors.Join(<-watched, <-written, s.server.Close()))
	if stopsADrain(h.Abort()) {
		bug.Errorf("it is blamed for closing after its last piece")
	}
}

func TestAHandlerThatEndsOnItsStateStopsTheDrain(t *testing.T) {
	for name, c := range map[string]struct {
		before  func(relay.Conn)
		checked bool
		stops   bool
	}{
		"at once":             {before: func(relay.Conn) {}, stops: true},
		"after Moving":        {before: func(c relay.Conn) { c.Moving() }, stops: true},
		"with last words":     {before: func(c relay.Conn) { layer.Base(c).Hurry(); _ = write(c, []byte("bye")) }, stops: true},
		"it has a CheckState": {before: func(relay.Conn) {}, checked: true},
		"it has finished":     {before: func(c relay.Conn) { c.Stay()() }},
		"it has answered":     {before: func(c relay.Conn) { _ = write(c, []byte("the rest")) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, relay.ListenConfig{})
			if c.checked {
				s.b.CheckState(func([]byte) error { return nil })
			}
			go echo(s.server)
			s.Move(s.a, s.b)
			arrived := accept(t, s.b)
			c.before(arrived)
			check(t, arrived.Close())
			if err := s.Ask(s.b).Abort(); stopsADrain(err) != c.stops {
				t.Errorf("got %v", err)
			}
		})
	}
}
