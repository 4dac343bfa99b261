//go:build linux

package worker_test

import (
	"errors"
	"io"
	"testing"

	"github.com/tidewater/relay"
)

type failing struct {
	reads relay.Conn // if set, as a layer does that has input buffered
	err   error
}

func (failing) Save() ([]byte, error) { return nil, nil }

func (f failing) Ready() error {
	if f.reads != nil {
		_, _ = f.reads.Read(nil)
	}
	return f.err
}

func TestAFirstReadyThatHasFinishedStopsNoDrain(t *testing.T) {
	for _, open := range []func(relay.Conn) (relay.Handler, error){
		func(relay.Conn) (relay.Handler, error) { return failing{err: io.EOF}, nil },
		func(c relay.Conn) (relay.Handler, error) { return failing{c, errors.New("it said QUIT")}, nil },
		func(c relay.Conn) (relay.Handler, error) {
			c.Stay()
			return failing{err: errors.New("on purpose")}, nil
		},
	} {
		s := newScene(t, relay.ListenConfig{})
		go echo(s.server)
		s.Move(s.a, s.b)
		relay.ServeParkedConn(accept(t, s.b), open)
		wantError(t, readError(s.client), io.EOF)
		check(t, s.Ask(s.b).Abort())
	}
}
