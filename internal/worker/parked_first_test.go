//go:build linux

package worker_test

import (
	"io"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
)

// A greeter greets a new client in its first Ready, and then echoes.
type greeter struct {
	conn  relay.Conn
	isNew bool
}

func openGreeter(c relay.Conn) (relay.Handler, error) { return &greeter{c, !c.Resumed()}, nil }

func (g *greeter) Save() ([]byte, error) { return nil, nil }

func (g *greeter) Ready() error {
	if g.isNew {
		g.isNew = false
		_ = write(g.conn, []byte("welcome"))
	}
	_, err := io.Copy(g.conn, g.conn)
	return err
}

func TestAParkedClientIsGreetedThoughAMoveIsWaiting(t *testing.T) {
	f := relaytest.New(t)
	a, b := f.Listen(), f.Listen()
	client := f.Dial(a)
	server := accept(t, a)
	h := f.Ask(a)
	relay.ServeParkedConn(server, openGreeter)
	check(t, h.MoveTo(b))
	relay.ServeParkedConn(accept(t, b), openGreeter)
	check(t, write(client, []byte(", friend")))
	expect(t, client, []byte("welcome"))
	expect(t, client, []byte(", friend"))
}
