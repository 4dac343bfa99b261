package relayhttp_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relaytest"
)

type renamedListener struct{ relay.Listener }

func (renamedListener) Addr() net.Addr { return &net.UnixAddr{Name: "several"} }

func TestShutdownWaitsForAResponseThatAMoveCompleted(t *testing.T) {
	eachWrapper(t, shutDownWithABacklog)
}

func eachWrapper(t *testing.T, test func(*testing.T, func(relay.Listener) relay.Listener)) {
	for name, wrap := range map[string]func(relay.Listener) relay.Listener{
		"bare":    func(ln relay.Listener) relay.Listener { return ln },
		"wrapped": func(ln relay.Listener) relay.Listener { return struct{ relay.Listener }{ln} },
		"renamed": func(ln relay.Listener) relay.Listener { return renamedListener{ln} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, wrap)
		})
	}
}

func shutDownWithABacklog(t *testing.T, wrap func(relay.Listener) relay.Listener) {
	const size = 240_000
	narrow := relay.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 16<<10) })
	}}
	f := relaytest.New(t)
	a, b := f.ListenWith(narrow), f.ListenWith(narrow)
	handler := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, size)) })
	source, target := &http.Server{Handler: handler}, &http.Server{Handler: handler}
	accepted, closed := make(chan struct{}, 2), make(chan struct{}, 2)
	target.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			accepted <- struct{}{}
		}
		if state == http.StateClosed {
			closed <- struct{}{}
		}
	}
	t.Cleanup(func() { _, _ = source.Close(), target.Close() })
	go func() { _ = relayhttp.Serve(source, a) }()
	go func() { _ = relayhttp.Serve(target, wrap(b)) }()
	get := func(ln relay.Listener) io.Reader {
		client := f.Dial(ln)
		_, _ = client.SetReadBuffer(64<<10), client.SetDeadline(time.Now().Add(time.Minute))
		_, _ = io.WriteString(client, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(client), nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = response.Body.Close() })
		return response.Body
	}
	_, _ = io.Copy(io.Discard, get(b)) // so it is serving
	body := get(a)
	f.Move(a, b)
	if err := a.Retire(t.Context()); err != nil { // or it would take the closed connection back
		t.Fatal(err)
	}
	<-accepted
	<-accepted // or the server would never see it, and so never report it closed

	done := make(chan error, 1)
	go func() { done <- target.Shutdown(t.Context()) }()
	<-closed
	<-closed
	select {
	case err := <-done:
		t.Fatalf("with a response unsent, Shutdown returned %v", err)
	case <-time.After(3 * time.Second):
	}
	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := target.Shutdown(brief); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with a response unsent and its context ended, Shutdown returned %v", err)
	}
	if n, err := io.Copy(io.Discard, body); n != size || err != nil {
		t.Errorf("the client got %d bytes, and %v", n, err)
	}
	if err := <-done; err != nil {
		t.Error(err)
	}
}

// An application that waits for the handlers of its WebSockets finds that one finished.
func TestShutdownWaitsForAHijackersWriteUntilItsContextOrClose(t *testing.T) {
	eachWrapper(t, func(t *testing.T, wrap func(relay.Listener) relay.Listener) {
		f := relaytest.New(t)
		ln, hijacked := f.Listen(), make(chan relay.Conn, 1)
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			c, _, _ := http.NewResponseController(w).Hijack()
			inner, release := c.(layer.Hijacked).Movable()
			release()
			hijacked <- inner
		})}
		go func() { _ = relayhttp.Serve(server, wrap(ln)) }()
		client := f.Dial(ln)
		_ = client.SetReadBuffer(64 << 10)
		_, _ = io.WriteString(client, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		c := <-hijacked
		defer c.Close()
		h := f.Ask(ln)
		if _, err := c.Write(make([]byte, 7<<20)); err != nil || c.Backlog() == 0 {
			t.Fatalf("the Write left a backlog of %d, and %v", c.Backlog(), err)
		}
		h.Withdraw()

		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := server.Shutdown(brief); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("with a Write unsent, Shutdown returned %v", err)
		}
		_, _ = ln.Close(), server.Close() // neither waits for the client
	})
}
