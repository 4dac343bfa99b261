package relayhttp_test

import (
	"errors"
	"log/slog"
	"net/http"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relayws"
)

func TestAWebSocketNeverReachesAnotherUpgradersHandler(t *testing.T) {
	for name, listen := range map[string]func(first, second *relayws.Upgrader, ln, other relay.Listener) relay.Listener{
		"on one listener": func(first, second *relayws.Upgrader, ln, _ relay.Listener) relay.Listener {
			return second.Listener(first.Listener(ln))
		},
		"on one that is wrapped": func(first, second *relayws.Upgrader, ln, _ relay.Listener) relay.Listener {
			return struct{ relay.Listener }{second.Listener(struct{ relay.Listener }{first.Listener(ln)})}
		},
		"on another port": func(first, second *relayws.Upgrader, ln, other relay.Listener) relay.Listener {
			second.Listener(other)
			return first.Listener(ln)
		},
	} {
		t.Run(name, func(t *testing.T) {
			mux := http.NewServeMux()
			first, second, other := route(mux, "/a"), route(mux, "/b"), newSite(t, false, nil).Listen()
			s := newSiteWith(t, false, relay.ListenConfig{}, func(ln relay.Listener) relay.Listener { return listen(first, second, ln, other) }, &http.Server{Handler: mux})
			a := s.dial()
			a.upgrade("/a")
			s.move()
			a.expectRoute("/a")
			b := s.dial()
			b.upgrade("/b")
			s.expectToStay("Upgrader")
			b.expectRoute("/b")
		})
	}
}

// route answers each message with its path.
func route(mux *http.ServeMux, path string) *relayws.Upgrader {
	upgrader := &relayws.Upgrader{Config: relayws.Config{Logger: slog.New(slog.DiscardHandler)}, MovedIn: func(c *relayws.Conn) {
		defer c.Close()
		for {
			if _, _, err := c.ReadMessage(); errors.Is(err, relay.ErrMoving) {
				_ = c.Handoff(nil)
			} else if err != nil || c.WriteMessage(relayws.Text, []byte(path)) != nil {
				return
			}
		}
	}}
	mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		if c, err := upgrader.Upgrade(w, r); err == nil {
			upgrader.MovedIn(c)
		}
	})
	return upgrader
}

func TestAPanicInMovedInFailsTheDrain(t *testing.T) {
	mux := http.NewServeMux()
	upgrader := route(mux, "/")
	talk := upgrader.MovedIn
	upgrader.MovedIn = func(c *relayws.Conn) {
		if c.Resumed() {
			panic("unknown state")
		}
		talk(c)
	}
	s := newSiteWith(t, false, relay.ListenConfig{}, upgrader.Listener, &http.Server{Handler: mux})
	c := s.dial()
	c.upgrade("/")
	_, _ = s.moveToARefusal(c.r)
}

// upgrade returns once the route is reading.
func (c client) upgrade(path string) {
	c.send("GET " + path + " HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
		"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")
	c.expect("")
	c.expectRoute(path)
}

func (c client) expectRoute(path string) {
	c.send("\x82\x80\x00\x00\x00\x00")
	expectText(c.t, c.r, string([]byte{0x81, byte(len(path))})+path)
}
