package gateway

import (
	"fmt"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout"
)

// A quietConn has moved here, and has no input.
type quietConn struct {
	relay.Conn
	state []byte
}

func (c *quietConn) State() []byte          { return c.state }
func (*quietConn) Read([]byte) (int, error) { return 0, relay.ErrWouldBlock }
func (*quietConn) Backlog() int             { return 0 }
func (*quietConn) Unread([]byte)            {}

// BenchmarkMove is Tidewater's and fanout's share of a move, for a client with a shared topic and one of its own.
// Thousands arrive before any leaves, so that the collector has them to mark.
func BenchmarkMove(b *testing.B) {
	s := &Server{hub: fanout.NewHub(nil, messageLine)}
	conns, clients := make([]quietConn, 5000), make([]relay.Handler, 5000)
	mark := fanout.Mark{Log: 1, Run: 1, Seq: 100}
	for i := range conns {
		conns[i].state = (&state{id: "ABCDEFGHIJKLMNOPQRSTUVWXYZ", session: "0123456789abcdef", positions: []fanout.Position{
			{Topic: fmt.Sprint("inbox", i), After: 100, Mark: mark}, {Topic: fmt.Sprint("match", i%100), After: 100, Mark: mark},
		}}).encode()
	}
	b.ReportAllocs()
	for n := 0; b.Loop(); n++ {
		i := n % len(conns)
		var err error
		if n >= len(conns) {
			_, err = clients[i].Save()
		}
		if err != nil || checkState(conns[i].state) != nil {
			b.Fatal("it cannot move:", err)
		}
		if clients[i], err = s.open(&conns[i]); err != nil {
			b.Fatal(err)
		}
		_ = clients[i].Ready()
		if n%60 == 0 {
			s.hub.Requests()
		}
	}
}
