//go:build linux

package worker_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
)

// A server that flushes before Handoff closes a connection whose flush fails. A client can bring that about.
func TestClosingALayerThatItsClientBrokeStopsNoDrain(t *testing.T) {
	for _, p := range []pile{{tls: true}, {ws: true}, {true, true}} {
		for _, broken := range []bool{true, false} {
			f := relaytest.New(t)
			raw := f.Listen()
			client, server := p.connect(t, f, p.over(raw))
			if broken {
				// It is neither a record that decrypts, nor a frame.
				check(t, write(client.tcp, append([]byte{23, 3, 3, 0, 32}, make([]byte, 32)...)))
				if readError(server) == nil || write(server, []byte("late")) == nil {
					t.Fatalf("%+v is not broken", p)
				}
			}
			h := f.Ask(raw)
			<-server.Moving()
			wantError(t, readError(server), relay.ErrMoving)
			check(t, server.Close())
			err := h.Abort()
			if blamed := err != nil && strings.Contains(err.Error(), "would stop a drain"); blamed == broken {
				t.Errorf("%+v, broken: %v: the handoff ended with: %v", p, broken, err)
			}
		}
	}
}

func TestAServerThatBreaksItsOwnLayerAtAMoveStopsTheDrain(t *testing.T) {
	for name, spoil := range map[string]func(relay.Conn){
		"CloseWrite": func(c relay.Conn) { _ = c.CloseWrite() },
		"a deadline": func(c relay.Conn) { _ = c.SetDeadline(time.Unix(1, 0)); _ = write(c, []byte("late")) },
	} {
		for _, p := range []pile{{tls: true}, {ws: true}, {true, true}} {
			f := relaytest.New(t)
			raw := f.Listen()
			_, server := p.connect(t, f, p.over(raw))
			h := f.Ask(raw)
			wantError(t, readError(server), relay.ErrMoving)
			spoil(server)
			check(t, server.Close())
			if err := h.Abort(); err == nil || !strings.Contains(err.Error(), "would stop a drain") {
				t.Errorf("%+v, after %s: the handoff ended with: %v", p, name, err)
			}
		}
	}
}

// Each layer sets a CheckState beneath it, and writes as it closes. Neither is the application's doing.
func TestClosingALayerAsItArrivesStopsTheDrain(t *testing.T) {
	for _, p := range []pile{{tls: true}, {ws: true}, {true, true}} {
		for _, checked := range []bool{false, true} {
			f := relaytest.New(t)
			a, b := f.Listen(), f.Listen()
			_, server := p.connect(t, f, p.over(a))
			target := p.over(b)
			if checked {
				target.CheckState(func([]byte) error { return nil })
			}
			var arrived relay.Conn
			accepted := background(func() (err error) { arrived, err = target.AcceptConn(); return err })
			go echo(server)
			f.Move(a, b)
			check(t, <-accepted)
			check(t, arrived.Close())
			if err := f.Ask(b).Abort(); stopsADrain(err) == checked {
				t.Errorf("%+v, with a CheckState: %v: got %v", p, checked, err)
			}
		}
	}
}
