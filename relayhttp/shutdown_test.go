package relayhttp_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay"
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

func TestARequestThatMeetsShutdownIsAnsweredIfNoOtherWorkerTakesIt(t *testing.T) {
	t.Parallel()
	eachStack(t, func(t *testing.T, secure bool) {
		old := &http.Server{Handler: says("old")}
		c := newSiteOfTwo(t, secure, old).dial()
		c.send(get("/1") + "GET /2 HT")
		c.expect("old/1")
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		if err := old.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("with a request unanswered, Shutdown returned %v", err)
		}
		c.send("TP/1.1\r\nHost: a\r\n\r\n")
		c.expect("old/2")
		must(t, old.Shutdown(t.Context()))
	})
}

func TestShutdownWaitsForAVerdictButHeedsItsContext(t *testing.T) {
	t.Parallel()
	old := &http.Server{Handler: says("old")}
	s := newSiteOfTwo(t, false, old)
	c := s.dial()
	h := s.Ask(s.workers[0])
	time.Sleep(time.Second) // for it to be lent; if it is not yet, it is a new client, which Shutdown waits for too
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if err := old.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("with a move undecided, Shutdown returned %v", err)
	}
	c.send(get("/1"))
	h.Withdraw()
	must(t, old.Shutdown(t.Context()))
	c.expect("old/1")
}

func TestShutdownClosesAnIdleConnectionWhoseMoveFailsButAnswersOneThatHasAsked(t *testing.T) {
	t.Parallel()
	eachStack(t, func(t *testing.T, secure bool) {
		for _, asks := range []bool{false, true} {
			old := &http.Server{Handler: says("old")}
			s := newSiteOfTwo(t, secure, old)
			c := s.dial()
			c.send(get("/1"))
			c.expect("old/1")
			time.Sleep(time.Second) // for the request to be over, or the move would be declined
			h := s.Ask(s.workers[0])
			time.Sleep(time.Second) // for it to be lent
			if asks {
				c.send(get("/2"))
			}
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second) // a new client is given five
			defer cancel()
			old.RegisterOnShutdown(func() { time.AfterFunc(200*time.Millisecond, h.Withdraw) })
			must(t, old.Shutdown(ctx))
			if asks {
				c.expect("old/2")
			}
		}
	})
}

func TestCloseEndsALoneServerThoughARequestHasArrived(t *testing.T) {
	t.Parallel()
	old := &http.Server{Handler: says("old")}
	c := newSiteOfTwo(t, false, old).dial()
	c.send(get("/1") + "GET /2 HT")
	c.expect("old/1")
	must(t, old.Close())
	if _, err := c.r.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
}

// No other worker could take it, as none can a health check.
func TestARequestThatMeetsShutdownIsAnsweredWithNoAgent(t *testing.T) {
	t.Parallel()
	ln, err := relay.ListenConfig{Agent: filepath.Join(t.TempDir(), "none")}.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	server := stoppedAt(http.StateActive, says("old"))
	go func() { _ = relayhttp.Serve(server, ln) }()
	time.Sleep(300 * time.Millisecond) // for the worker to find that there is none
	tcp, err := net.Dial("tcp", ln.Addr().String())
	must(t, err)
	c := client{tcp, t, bufio.NewReader(tcp)}
	must(t, c.SetDeadline(time.Now().Add(time.Minute)))
	c.send(get("/1"))
	c.expect("old/1")
	must(t, c.Close())
}

// A wrapping is an application's own listener.
type wrapping struct {
	relay.Listener
	wrap func(relay.Conn) relay.Conn
}

func (l wrapping) AcceptConn() (relay.Conn, error) {
	c, err := l.Listener.AcceptConn()
	if err != nil {
		return nil, err
	}
	return l.wrap(c), nil
}

type (
	opaqueConn      struct{ relay.Conn }
	transparentConn struct{ relay.Conn }
)

func (c transparentConn) NetConn() relay.Conn { return c.Conn }

func TestARequestThatMeetsShutdownIsAnsweredOnAWrappedConnection(t *testing.T) {
	t.Parallel()
	ask := func(t *testing.T, requests string, wrap func(relay.Conn) relay.Conn) client {
		s := &site{Fleet: relaytest.New(t), t: t}
		for i, server := range []*http.Server{stoppedAt(http.StateActive, says("old")), {Handler: says("new")}} {
			s.workers[i] = s.Listen()
			go func() { _ = relayhttp.Serve(server, wrapping{s.workers[i], wrap}) }()
			s.Count(s.workers[i])
		}
		c := s.dial()
		c.send(requests)
		return c
	}
	t.Run("with NetConn", func(t *testing.T) {
		ask(t, get("/1"), func(c relay.Conn) relay.Conn { return transparentConn{c} }).expect("new/1")
	})
	t.Run("without", func(t *testing.T) {
		c := ask(t, get("/1")+get("/2"), opaque)
		c.expect("new/1")
		c.expect("new/2")
	})
}

func opaque(c relay.Conn) relay.Conn { return opaqueConn{c} }

func TestALoneServerOfWrappedConnectionsAnswersARequestAndClosesTheIdle(t *testing.T) {
	t.Parallel()
	eachStack(t, func(t *testing.T, secure bool) {
		s := &site{Fleet: relaytest.New(t), t: t}
		ln, server := s.Listen(), &http.Server{Handler: says("old")}
		if config, client := layertest.Configs(); secure {
			ln, s.tls = relaytls.NewListener(ln, config), client
		}
		s.workers[0] = ln
		go func() { _ = relayhttp.Serve(server, wrapping{ln, opaque}) }()
		s.Count(ln)
		idle, c := s.dial(), s.dial()
		idle.send(get("/1"))
		idle.expect("old/1")
		c.send(get("/1") + "GET /2 HT")
		c.expect("old/1")
		stopped := make(chan error)
		go func() { stopped <- server.Shutdown(t.Context()) }()
		if _, err := idle.r.ReadByte(); !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
		c.send("TP/1.1\r\nHost: a\r\n\r\n")
		c.expect("old/2")
		must(t, <-stopped)
	})
}
