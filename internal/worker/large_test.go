//go:build linux

package worker_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
)

// Their buffers are used again, but never while an application or an undecided move has one.
func TestLargeStatesAreNeverMixedUp(t *testing.T) {
	f := relaytest.New(t)
	from, to := f.Listen(), f.Listen()
	serve(func(c relay.Conn) {
		own := bytes.Repeat([]byte(c.RemoteAddr().String()), 7000)
		_, err := io.Copy(c, c)
		if c.Resumed() && !bytes.Equal(c.State(), own) {
			t.Errorf("%v has a state that is not its own", c.RemoteAddr())
		}
		if errors.Is(err, relay.ErrMoving) {
			_ = c.Handoff(own)
		}
	}, from, to)
	var clients []net.Conn
	for range 8 {
		clients = append(clients, f.Dial(from))
	}
	for range 3 {
		f.Abort(from)
		f.Move(from, to)
		from, to = to, from
		for _, client := range clients {
			check(t, write(client, []byte("here")))
			expect(t, client, []byte("here"))
		}
	}
}
