package relayhttp_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/layer/layertest"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relaytest"
	"github.com/tidewater/relay/relaytls"
)

// newSiteOfTwo gives each worker a server of its own.
func newSiteOfTwo(t *testing.T, secure bool, servers ...*http.Server) *site {
	s := &site{Fleet: relaytest.New(t), t: t}
	config, client := layertest.Configs()
	for i, server := range servers {
		ln := s.Listen()
		if secure {
			ln, s.tls = relaytls.NewListener(ln, config), client
		}
		s.workers[i] = ln
		go func() { _ = relayhttp.Serve(server, ln) }()
		s.Count(ln)
	}
	return s
}

// stoppedAt returns a server that is shut down just as its first connection enters a state.
func stoppedAt(state http.ConnState, handler http.Handler) *http.Server {
	server := &http.Server{Handler: handler}
	closed := make(chan struct{})
	server.RegisterOnShutdown(func() { close(closed) })
	stop := sync.OnceFunc(func() {
		go func() { _ = server.Shutdown(context.Background()) }()
		<-closed
	})
	server.ConnState = func(_ net.Conn, now http.ConnState) {
		if now == state {
			stop()
		}
	}
	return server
}

func says(name string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, name, r.URL.Path) })
}

func TestARequestThatMeetsShutdownGoesToAnotherWorker(t *testing.T) {
	eachStack(t, func(t *testing.T, secure bool) {
		t.Run("read", func(t *testing.T) {
			c := newSiteOfTwo(t, secure, stoppedAt(http.StateActive, says("old")), &http.Server{Handler: says("new")}).dial()
			c.send(get("/1") + get("/2"))
			c.expect("new/1")
			c.expect("new/2")
		})
		t.Run("pipelined", func(t *testing.T) {
			c := newSiteOfTwo(t, secure, stoppedAt(http.StateIdle, says("old")), &http.Server{Handler: says("new")}).dial()
			c.send(get("/1") + get("/2"))
			c.expect("old/1")
			c.expect("new/2")
		})
		t.Run("half sent", func(t *testing.T) {
			old := &http.Server{Handler: says("old")}
			c := newSiteOfTwo(t, secure, old, &http.Server{Handler: says("new")}).dial()
			c.send(get("/1") + "GET /2 HT")
			c.expect("old/1")
			time.Sleep(50 * time.Millisecond) // for net/http to read it, though it need not have
			must(t, old.Shutdown(t.Context()))
			c.send("TP/1.1\r\nHost: a\r\n\r\n")
			c.expect("new/2")
		})
	})
}

func TestAStreamThatMovesInAsItsServerShutsDownGoesOn(t *testing.T) {
	eachStack(t, func(t *testing.T, secure bool) {
		s := newSiteOfTwo(t, secure, &http.Server{Handler: ticker}, stoppedAt(http.StateActive, ticker))
		c := s.dial()
		c.send(get("/"))
		events := c.response()
		expectText(t, events, "id: 1\n\n")
		s.Move(s.workers[0], s.workers[1])
		for id := 2; id < 50; id++ {
			expectText(t, events, fmt.Sprintf("id: %d\n\n", id))
		}
	})
}

// A client that is told "Connection: close" knows that the rest of what it pipelined was not served.
func TestShutdownUnderLoadDropsNoRequestThatHadArrived(t *testing.T) {
	var served atomic.Int32
	count := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served.Add(1) })
	old := &http.Server{Handler: count}
	s := newSiteOfTwo(t, false, old, &http.Server{Handler: count})
	const clients, requests = 32, 100
	var all []client
	for range clients {
		all = append(all, s.dial())
	}
	for _, c := range all {
		c.send(strings.Repeat(get("/"), requests))
	}
	must(t, old.Shutdown(t.Context()))
	answered := 0
	for i, c := range all {
		for range requests {
			response, err := http.ReadResponse(c.r, nil) //nolint:bodyclose // it is empty
			if answered++; err != nil {
				t.Fatalf("client %d was not told that its connection would end: %v", i, err)
			} else if response.Close {
				break
			}
		}
	}
	if int(served.Load()) != answered {
		t.Fatalf("%d requests were served, and %d answered", served.Load(), answered)
	}
}

func TestShutdownStillClosesAnIdleConnection(t *testing.T) {
	eachStack(t, func(t *testing.T, secure bool) {
		old := &http.Server{Handler: says("old")}
		c := newSiteOfTwo(t, secure, old, &http.Server{Handler: says("new")}).dial()
		c.send(get("/1"))
		c.expect("old/1")
		must(t, old.Shutdown(t.Context()))
		if _, err := c.r.ReadByte(); !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
	})
}
