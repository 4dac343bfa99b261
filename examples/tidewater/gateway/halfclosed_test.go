package gateway

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/internal/layer/layertest"
)

// eachHalfClose runs test with a WebSocket subscriber of "t" on gateway a, and a way to end its half with no close frame.
func eachHalfClose(t *testing.T, test func(w *world, p *peer, raw *net.TCPConn, halfClose func() error)) {
	server, client := layertest.Configs()
	for _, how := range []string{"close_notify", "FIN"} {
		t.Run(how, func(t *testing.T) {
			w := newWorldWith(t, backbone.DefaultRetention, func(ln relay.Listener) relay.Listener { return WebSocket(ln, server, nil) })
			raw := w.dialNarrow(w.a).(*net.TCPConn)
			secure := tls.Client(raw, client)
			p := newPeer(t, upgrade(t, secure))
			p.login("t")
			halfClose := secure.CloseWrite
			if how == "FIN" {
				halfClose = raw.CloseWrite
			}
			test(w, p, raw, halfClose)
		})
	}
}

func TestAHalfClosedWebSocketGetsWhatItIsOwed(t *testing.T) {
	eachHalfClose(t, func(w *world, p *peer, _ *net.TCPConn, halfClose func() error) {
		messages := w.publish("t", bulk, nearlySlow)
		p.send("PING p\n") // its reply waits for room
		if err := halfClose(); err != nil {
			w.t.Fatal(err)
		}
		w.Abort(w.a)
		time.Sleep(100 * time.Millisecond) // for the gateway to meet the end before there is room
		for answered := false; !answered || len(messages) > 0; {
			switch line := p.read(); {
			case !answered && line == p.pong(w.a):
				answered = true
			case len(messages) > 0 && line == messages[0]:
				messages = messages[1:]
			default:
				w.t.Fatalf("got %.80q", line)
			}
		}
		// The client cannot answer the close frame, and its library may report that instead.
		if line, err := p.lines.ReadString('\n'); line != "" || errors.Is(err, os.ErrDeadlineExceeded) {
			w.t.Fatalf("got %.80q, %v; want the end", line, err)
		}
	})
}

// A reset socket cannot move, so it would fail a drain if it waited for the backbone.
func TestAClientThatHalfClosesAndResetsDoesNotWaitForTheBackbone(t *testing.T) {
	eachHalfClose(t, func(w *world, _ *peer, raw *net.TCPConn, halfClose func() error) {
		w.a.backbonePath.Hold()
		if err := halfClose(); err != nil {
			w.t.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond) // for the gateway to begin its wait
		_ = raw.SetLinger(0)
		raw.Close()
		for end := time.Now().Add(patience / 2); w.Count(w.a) > 0; time.Sleep(10 * time.Millisecond) {
			if w.Abort(w.a); time.Now().After(end) {
				w.t.Fatal("the connection has not ended")
			}
		}
	})
}
