package relayhttp_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relaytest"
)

// endOfLastResponse is how long a client waits for the FIN behind a response that was under way at Shutdown.
func endOfLastResponse(t *testing.T, ln relay.Listener, dial func() net.Conn, request string) time.Duration {
	server, stopping, answered := &http.Server{}, make(chan struct{}), make(chan time.Time, 1)
	server.RegisterOnShutdown(func() { close(stopping) })
	server.Handler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		go func() { _ = server.Shutdown(context.Background()) }()
		<-stopping
		time.Sleep(20 * time.Millisecond) // for its listener to be closed
		answered <- time.Now()
	})
	go func() { _ = relayhttp.Serve(server, ln) }()
	c := dial()
	defer c.Close()
	_, err := io.WriteString(c, request)
	must(t, err)
	_, err = io.ReadAll(c)
	must(t, err)
	return time.Since(<-answered)
}

// The fault was a wait of half a second, every time. A busy machine is slow only sometimes.
func TestShutdownDoesNotDelayTheEndOfALastResponse(t *testing.T) {
	t.Parallel()
	for name, try := range map[string]func(*testing.T, string) time.Duration{
		"agent": func(t *testing.T, request string) time.Duration {
			f := relaytest.New(t)
			ln := f.Listen()
			return endOfLastResponse(t, ln, func() net.Conn { return f.Dial(ln) }, request)
		},
		"no agent": func(t *testing.T, request string) time.Duration {
			ln, err := relay.ListenConfig{Agent: "/nonexistent", Logger: slog.New(slog.DiscardHandler)}.Listen("tcp", "127.0.0.1:0")
			must(t, err)
			return endOfLastResponse(t, ln, func() net.Conn {
				c, err := net.Dial("tcp", ln.Addr().String())
				must(t, err)
				return c
			}, request)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, request := range []string{get("/"), "GET / HTTP/1.0\r\n\r\n"} {
				for tries := 1; try(t, request) > 400*time.Millisecond; tries++ {
					if tries == 10 {
						t.Fatalf("the FIN was always late after %q", request)
					}
				}
			}
		})
	}
}
