package relayhttp_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay"
)

const short = 2 * time.Second

func timedSite(t *testing.T, server *http.Server) *site {
	t.Parallel()
	server.Handler = describe(new(atomic.Int32))
	return newSiteWith(t, false, relay.ListenConfig{}, nil, server)
}

func TestAnIdleConnectionKeepsItsIdleTimeoutThroughAMove(t *testing.T) {
	for name, server := range map[string]*http.Server{
		"none":                    {ReadHeaderTimeout: short},
		"longer than ReadTimeout": {ReadTimeout: short, IdleTimeout: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			s := timedSite(t, server)
			c := s.dial()
			c.send(get("/one"))
			c.expect("/one  false")
			s.move()
			s.move()
			time.Sleep(short * 5 / 4)
			c.send("POST /two HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\nbody")
			c.expect("/two body false")
		})
	}
}

func TestAMoveLiftsNoTimeout(t *testing.T) {
	for name, c := range map[string]struct {
		server        *http.Server
		used          bool
		before, after string
	}{
		"of a new connection":    {server: &http.Server{ReadHeaderTimeout: short}},
		"of an idle one":         {server: &http.Server{IdleTimeout: short}, used: true},
		"of a head that moves":   {server: &http.Server{ReadHeaderTimeout: short}, used: true, before: "GET / HTTP/1.1\r\n"},
		"of a head that follows": {server: &http.Server{ReadHeaderTimeout: short}, used: true, after: "GET / HTTP/1.1\r\n"},
		"of a body that follows": {server: &http.Server{ReadTimeout: short, IdleTimeout: time.Hour}, used: true, after: chunked},
	} {
		t.Run(name, func(t *testing.T) {
			s := timedSite(t, c.server)
			client := s.dial()
			if c.used {
				client.send(get("/"))
				client.expect("/  false")
			}
			client.send(c.before)
			s.drain()
			_, _ = io.WriteString(client, c.after)
			if _, err := io.Copy(io.Discard, client.r); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error("the connection was never closed")
			}
		})
	}
}
