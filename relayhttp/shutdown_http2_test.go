package relayhttp_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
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
