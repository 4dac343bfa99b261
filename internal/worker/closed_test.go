//go:build linux

package worker_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer/layertest"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relaytest"
	"github.com/tidewater/relay/relaytls"
)

// longAfterClose is well over every pause that a closed listener makes by itself.
const longAfterClose = 6 * time.Second

// overhear serves ln, and reports each byte that is read.
func overhear(ln relay.Listener) (heard chan byte, served <-chan error) {
	heard = make(chan byte, 16)
	return heard, background(func() error {
		return relay.Serve(ln, func(c relay.Conn) {
			p := make([]byte, 1)
			_, err := io.ReadFull(c, p)
			for ; err == nil; _, err = io.ReadFull(c, p) {
				heard <- p[0]
			}
			if errors.Is(err, relay.ErrMoving) {
				_ = c.Handoff(nil)
			}
		})
	})
}

func hear(t *testing.T, heard <-chan byte) {
	t.Helper()
	select {
	case <-heard:
	case <-time.After(20 * time.Second):
		t.Fatal("acknowledged input reached no handler")
	}
}

func TestAcceptReturnsAClientThatNoOtherWorkerTakes(t *testing.T) {
	t.Parallel()
	for name, open := range map[string]func(*testing.T) relay.Listener{
		"no other worker": func(t *testing.T) relay.Listener { return relaytest.New(t).Listen() },
		"no agent": func(t *testing.T) relay.Listener {
			config := alone(t)
			config.Linger = time.Minute
			return listen(t, config, "127.0.0.1:0")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ln := open(t)
			client := pile{}.greet(t, dial(t, ln.Addr().String()).(*net.TCPConn))
			client.say(t, "unread")
			closed := beginClose(t, ln)
			server := accept(t, ln)
			expect(t, server, []byte("unread"))
			_, err := ln.Accept()
			wantError(t, err, net.ErrClosed)
			check(t, errors.Join(<-closed, server.Close(), client.Close()))
		})
	}
}

// Over plain TCP, or with crypto/tls, the application would have had this client.
func TestAHandshakeThatEndsAfterCloseIsServed(t *testing.T) {
	t.Parallel()
	eachPile(t, func(t *testing.T, p pile) {
		f := relaytest.New(t)
		base := f.Listen()
		ln := p.over(base)
		p.connect(t, f, ln) // from now on the layers do handshakes
		tcp := f.Dial(ln)
		closed := background(ln.Close)
		accepted := make(chan relay.Conn, 1)
		eventually(t, "the listener to close", func() bool { return !worker.IsListening(base) })
		go func() {
			c, _ := ln.AcceptConn()
			accepted <- c
		}()
		p.greet(t, tcp).say(t, "late")
		server := <-accepted
		if server == nil {
			t.Fatal("Accept failed")
		}
		expect(t, server, []byte("late"))
		check(t, <-closed)
	})
}

// A TLS 1.3 client sends its first message before the server has seen the end of the handshake.
func TestCloseSparesAHandshakeThatTheServerIsSlowToFinish(t *testing.T) {
	t.Parallel()
	f := relaytest.New(t)
	config, _ := layertest.Configs()
	config = config.Clone()
	busy, free := make(chan struct{}), make(chan struct{})
	config.VerifyConnection = func(tls.ConnectionState) error {
		close(busy)
		<-free
		return nil
	}
	ln := relaytls.NewListener(f.Listen(), config)
	heard, served := overhear(ln)
	pile{tls: true}.greet(t, f.Dial(ln)).say(t, "x")
	<-busy
	closed := beginClose(t, ln)
	time.Sleep(3 * time.Second) // by when a silent client has been closed
	notYet(t, closed)
	notYet(t, served)
	close(free)
	hear(t, heard)
	check(t, errors.Join(<-closed, <-served))
}

func TestServeTakesBackAMoveThatFailsLongAfterClose(t *testing.T) {
	t.Parallel()
	eachPile(t, func(t *testing.T, p pile) {
		f := relaytest.New(t)
		a := p.over(f.Listen())
		client, server := p.connect(t, f, a)
		h := f.Ask(a)
		check(t, server.Handoff(nil))
		heard, served := overhear(a)
		client.say(t, "x")
		closed := beginClose(t, a)
		time.Sleep(longAfterClose)
		notYet(t, closed)
		notYet(t, served)
		check(t, h.Abort())
		hear(t, heard)
		check(t, errors.Join(<-closed, <-served))
	})
}

func TestRetireAfterCloseMovesWhatServeCanTakeBack(t *testing.T) {
	t.Parallel()
	eachPile(t, func(t *testing.T, p pile) {
		f := relaytest.New(t)
		a, b := p.over(f.Listen()), p.over(f.Listen())
		refuse := make(chan error, 1)
		refuse <- errors.New("not this time")
		close(refuse)
		b.CheckState(func([]byte) error { return <-refuse })
		heardAtA, served := overhear(a)
		heardAtB, _ := overhear(b)
		f.Count(b)
		client := p.greet(t, f.Dial(a))
		client.say(t, "x")
		hear(t, heardAtA)
		check(t, errors.Join(a.Close(), <-served))

		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		check(t, a.Retire(ctx))
		client.say(t, "y")
		hear(t, heardAtB)
	})
}

// After Shutdown, net/http reads a request and drops it.
func TestShutdownLeavesARequestWhoseMoveFailsToAnotherWorker(t *testing.T) {
	t.Parallel()
	f := relaytest.New(t)
	a, b := f.Listen(), f.Listen()
	old, next := &http.Server{Handler: http.NotFoundHandler()}, &http.Server{Handler: http.NotFoundHandler()}
	defer next.Close()
	go func() { _ = relayhttp.Serve(old, a) }()
	client := pile{}.greet(t, f.Dial(a))
	client.say(t, "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n")
	expect(t, client, []byte("HTTP/1.1 404"))
	h := f.Ask(a)
	eventually(t, "the connection to be lent", func() bool {
		if time.Sleep(50 * time.Millisecond); worker.Suspended(a) == 1 {
			return true
		}
		h.Withdraw() // it may have been staying for the request
		h = f.Ask(a)
		return false
	})
	client.say(t, "HEAD / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n")

	shutDown := background(func() error { return old.Shutdown(t.Context()) })
	eventually(t, "the listener to close", func() bool { return !worker.IsListening(a) })
	go func() { _ = relayhttp.Serve(next, b) }()
	check(t, errors.Join(h.Abort(), <-shutDown))
	answers, err := io.ReadAll(client)
	if check(t, err); !bytes.Contains(answers, []byte("HTTP/1.1 404")) {
		t.Fatalf("the second request was not answered: %q", answers)
	}
}
