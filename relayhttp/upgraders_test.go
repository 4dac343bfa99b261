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
			open := func(path string) (ask func()) {
				c := s.dial()
				c.send("GET " + path + " HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
					"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")
				c.expect("")
				return func() {
					c.send("\x82\x80\x00\x00\x00\x00")
					expectText(t, c.r, "\x81\x02"+path)
				}
			}
			ask := open("/a")
			s.move()
			ask()
			ask = open("/b")
			s.expectToStay("Upgrader")
			ask()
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
