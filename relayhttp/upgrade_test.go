package relayhttp_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relayws"
)

// A handler that logs in or greets only new clients would skip this one.
func TestAWebSocketIsNewThoughItsConnectionMovedBeforeTheUpgrade(t *testing.T) {
	eachStack(t, func(t *testing.T, secure bool) {
		talk := func(c *relayws.Conn) {
			fmt.Fprintf(c, "%-5v", c.Resumed())
			_, _ = io.Copy(io.Discard, c)
			_ = c.Handoff(nil)
		}
		upgrader := &relayws.Upgrader{MovedIn: talk}
		s := newSiteWith(t, secure, relay.ListenConfig{}, upgrader.Listener, &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if c, err := upgrader.Upgrade(w, r); err == nil {
				talk(c)
			}
		})})
		c := s.dial()
		c.send(get("/"))
		c.expect("Bad Request\n")
		s.move()
		c.send("GET / HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
			"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")
		c.expect("")
		expectText(t, c.r, "\x82\x05false")
		s.move()
		expectText(t, c.r, "\x82\x05true ")
	})
}
