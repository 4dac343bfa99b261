package relayhttp_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relayhttp"
)

// An unfinished is a request of HTTP/2 whose handler waits for the rest of its body.
type unfinished struct {
	*site
	server   *http.Server
	upload   *io.PipeWriter
	download io.Reader
	conns    atomic.Int32 // that ConnContext has seen
	requests atomic.Int32
}

func eachUnfinished(t *testing.T, test func(*testing.T, *unfinished)) {
	var only, all http.Protocols
	only.SetHTTP2(true)
	all.SetHTTP1(true)
	all.SetHTTP2(true)
	all.SetUnencryptedHTTP2(true)
	for name, protocols := range map[string]*http.Protocols{"by default": nil, "only HTTP2": &only, "every protocol": &all} {
		t.Run(name, func(t *testing.T) { test(t, newUnfinished(t, protocols)) })
	}
}

func newUnfinished(t *testing.T, protocols *http.Protocols) *unfinished {
	u := &unfinished{server: &http.Server{Protocols: protocols}}
	u.server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		u.requests.Add(1)
		fmt.Fprint(w, r.Proto)
		w.(http.Flusher).Flush()
		_, _ = io.Copy(w, r.Body)
	})
	u.server.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		u.conns.Add(1)
		return ctx
	}
	u.server.ConnState = func(c net.Conn, _ http.ConnState) {
		if c.LocalAddr().String() == c.RemoteAddr().String() {
			t.Error("ConnState saw a connection that has no client")
		}
	}
	u.site = newSiteWith(t, true, relay.ListenConfig{}, nil, u.server, relayhttp.WithGoAway())
	transport := &http.Transport{TLSClientConfig: u.tls, ForceAttemptHTTP2: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		return u.Dial(u.workers[0]), nil
	}}
	t.Cleanup(transport.CloseIdleConnections)
	body, upload := io.Pipe()
	t.Cleanup(func() { _ = upload.Close() })
	response, err := (&http.Client{Transport: transport}).Post("https://scores.test/", "text/plain", body) //nolint:bodyclose // the connection ends with the test
	must(t, err)
	expectText(t, response.Body, "HTTP/2.0")
	u.upload, u.download = upload, response.Body
	return u
}

func (u *unfinished) expectShutdownToWait() {
	u.t.Helper()
	ctx, cancel := context.WithTimeout(u.t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := u.server.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
		u.t.Fatalf("with a request under way, Shutdown returned %v", err)
	}
}

func (u *unfinished) finish() {
	u.t.Helper()
	_, err := io.WriteString(u.upload, "the rest")
	must(u.t, errors.Join(err, u.upload.Close()))
	expectText(u.t, u.download, "the rest")
	ctx, cancel := context.WithTimeout(u.t.Context(), time.Minute)
	defer cancel()
	must(u.t, u.server.Shutdown(ctx))
	if conns, requests := u.conns.Load(), u.requests.Load(); conns != 1 || requests != 1 {
		u.t.Fatalf("the application saw %d connections and %d requests", conns, requests)
	}
}

func TestShutdownWaitsForHTTP2(t *testing.T) {
	eachUnfinished(t, func(_ *testing.T, u *unfinished) {
		u.expectShutdownToWait()
		u.finish()
	})
}

func TestShutdownWaitsForHTTP2ThatADrainHasAskedToLeave(t *testing.T) {
	eachUnfinished(t, func(_ *testing.T, u *unfinished) {
		u.AnnounceDrain(u.workers[0])
		u.expectShutdownToWait()
		u.finish()
	})
}

func TestTheEndOfHTTP2BringsTheHandlerNoRequest(t *testing.T) {
	eachUnfinished(t, func(t *testing.T, u *unfinished) {
		u.AnnounceDrain(u.workers[0])
		must(t, u.upload.Close())
		time.Sleep(300 * time.Millisecond) // for it to end before Shutdown, though it need not have
		must(t, u.server.Shutdown(t.Context()))
		if n := u.requests.Load(); n != 1 {
			t.Fatalf("the handler had %d requests", n)
		}
	})
}

func TestCloseClosesHTTP2(t *testing.T) {
	eachUnfinished(t, func(t *testing.T, u *unfinished) {
		must(t, u.server.Close())
		defer time.AfterFunc(time.Minute, func() { _ = u.upload.Close() }).Stop()
		if _, err := io.ReadAll(u.download); err == nil {
			t.Fatal("the request outlived Close")
		}
	})
}

func TestAServerOfEncryptedHTTP2AloneRefusesTheUnencryptedKind(t *testing.T) {
	eachStack(t, func(t *testing.T, secure bool) { // over TLS, the client does not ask for it by ALPN
		server := &http.Server{Handler: says("served"), Protocols: new(http.Protocols)}
		server.Protocols.SetHTTP2(true)
		s := newSiteWith(t, secure, relay.ListenConfig{}, nil, server)
		ours := s.dial()
		expectRefusal := func(c net.Conn) {
			must(t, c.SetDeadline(time.Now().Add(time.Minute)))
			_, _ = io.WriteString(c, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
			if n, err := c.Read(make([]byte, 64)); n > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("the server sent %d bytes: %v", n, err)
			}
		}
		expectRefusal(ours)

		other, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer other.Close()
		go func() { _ = server.Serve(other) }()
		c, err := net.Dial("tcp", other.Addr().String())
		must(t, err)
		defer c.Close()
		expectRefusal(c)
	})
}

// A limiter does that. The next client must not be waiting with a lock that Close needs.
func TestAHookMayCloseHTTP2ConnectionsAsTheyArrive(t *testing.T) {
	server := &http.Server{ConnState: func(c net.Conn, state http.ConnState) {
		if state == http.StateNew {
			time.Sleep(100 * time.Millisecond) // for the next to arrive
			_ = c.Close()
		}
	}}
	s := newSiteWith(t, true, relay.ListenConfig{}, nil, server)
	s.tls = s.tls.Clone()
	s.tls.NextProtos = []string{"h2"}
	for _, c := range []client{s.dial(), s.dial(), s.dial()} {
		must(t, c.SetDeadline(time.Now().Add(20*time.Second)))
		if _, err := io.ReadAll(c); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal(err)
		}
	}
}
