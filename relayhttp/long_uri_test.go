package relayhttp_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
	"github.com/tidewater/relay/relayws"
)

func TestAWebSocketsURICannotKeepItFromMoving(t *testing.T) {
	const maxState = 16 << 10
	listen := relay.ListenConfig{MaxState: maxState}
	echo := func(c relay.Conn) {
		if _, err := io.Copy(c, c); errors.Is(err, relay.ErrMoving) {
			_ = c.Handoff(nil)
		}
	}
	upgraded := func(t *testing.T, secure bool) *site {
		upgrader := &relayws.Upgrader{MovedIn: func(c *relayws.Conn) { echo(c) }}
		return newSiteWith(t, secure, listen, upgrader.Listener, &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if c, err := upgrader.Upgrade(w, r); err == nil {
				defer c.Close()
				echo(c)
			}
		})})
	}
	try := func(s *site) {
		request := func(size int) string {
			return "GET /" + strings.Repeat("x", size-1) + " HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
				"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n"
		}
		c := s.dial()
		c.send(request(maxState / 4))
		c.expect("")
		s.move()
		c.send("\x82\x81\x00\x00\x00\x00x")
		expectText(s.t, c.r, "\x82\x01x")

		c = s.dial()
		c.send(request(maxState))
		expectText(s.t, c.r, "HTTP/1.1 414")
		_, err := io.Copy(io.Discard, c.r)
		must(s.t, err)
	}
	eachStack(t, func(t *testing.T, secure bool) { try(upgraded(t, secure)) })
	t.Run("NewListener", func(t *testing.T) {
		s := &site{Fleet: relaytest.New(t), t: t}
		for i := range s.workers {
			ln := relayws.NewListener(s.ListenWith(listen), relayws.Config{})
			s.workers[i] = ln
			go func() { _ = relay.Serve(ln, echo) }()
		}
		try(s)
	})
}
