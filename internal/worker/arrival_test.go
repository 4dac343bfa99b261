//go:build linux

package worker_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

func TestAnArrivalsFailureCountsWheneverItComes(t *testing.T) {
	unknown := errors.New("unknown state")
	failToOpen := func(first func(relay.Conn)) func(relay.Conn) {
		return func(c relay.Conn) {
			relay.ServeParkedConn(c, func(c relay.Conn) (relay.Handler, error) { first(c); return nil, unknown })
		}
	}
	for name, c := range map[string]struct {
		fail    func(relay.Conn)
		checked bool
	}{
		"a late Close":      {fail: func(c relay.Conn) { time.Sleep(1200 * time.Millisecond); _ = c.Close() }},
		"open closes first": {failToOpen(func(c relay.Conn) { _ = c.Close() }), true},
		"open writes first": {failToOpen(func(c relay.Conn) { _ = write(c, []byte("bye")) }), true},
		"a panic after a deferred Close": {func(c relay.Conn) {
			_ = c.Close()
			layer.Base(c).AbandonIfResuming(unknown)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, relay.ListenConfig{})
			if c.checked {
				s.b.CheckState(func([]byte) error { return nil })
			}
			go echo(s.server)
			s.Move(s.a, s.b)
			c.fail(accept(t, s.b))
			wantReason(t, s.Ask(s.b).Abort(), "would stop a drain")
		})
	}
}
