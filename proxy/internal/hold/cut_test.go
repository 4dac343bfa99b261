package hold_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
	"github.com/tidewater/relay/relaytls"
)

func (w *world) answerWith(f http.HandlerFunc) {
	first := func(out http.ResponseWriter, r *http.Request) bool { f(out, r); return true }
	w.first.Store(&first)
}

func sendPart(out http.ResponseWriter, part string) {
	_, _ = io.WriteString(out, part)
	_ = http.NewResponseController(out).Flush()
}

// askRaw returns once the response has begun with "hello\n".
func (w *world) askRaw(conn net.Conn, target, version string) (rest io.Reader) {
	w.Helper()
	w.Cleanup(func() { _ = conn.Close() })
	w.check(conn.SetDeadline(time.Now().Add(patience)))
	fmt.Fprintf(conn, "GET %s HTTP/%s\r\nHost: x\r\n\r\n", target, version)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // conn is closed
	w.check(err)
	hello := make([]byte, 6)
	_, err = io.ReadFull(response.Body, hello)
	w.check(err)
	w.equal(string(hello), "hello\n")
	return response.Body
}

func TestAClientThatHasHalfClosedGetsItsWholeResponse(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"1.0", "1.1"} {
		w := newWorld(t, hold.Config{Timeout: patience})
		w.answerWith(func(out http.ResponseWriter, r *http.Request) {
			sendPart(out, "hello\n")
			select {
			case <-w.gate:
				time.Sleep(time.Second) // for the proxy to act on the FIN
				sendPart(out, strings.Repeat("x", 200_000))
			case <-r.Context().Done():
			}
		})
		conn := w.fleet.Dial(w.here)
		body := w.askRaw(conn, "/", version)
		w.check(conn.CloseWrite())
		close(w.gate)
		rest, err := io.ReadAll(body)
		w.check(err)
		w.equal(len(rest), 200_000)
	}
}

// The backend either says nothing more, or too little to fill a buffer.
func TestAClientThatHasGoneFreesTheBackend(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"reset", "close", "close with a length"} {
		w, freed := newWorld(t, hold.Config{Timeout: patience}), make(chan struct{})
		w.proxies[0].SetStall(10 * patience) // only the reset may free it
		w.answerWith(func(out http.ResponseWriter, r *http.Request) {
			if how == "close with a length" {
				out.Header().Set("Content-Length", "1000000")
			}
			for sendPart(out, "hello\n"); r.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				if how != "reset" {
					sendPart(out, "x")
				}
			}
			close(freed)
		})
		conn := w.fleet.Dial(w.here)
		if w.askRaw(conn, "/", "1.1"); how == "reset" {
			w.check(conn.SetLinger(0))
		}
		w.check(conn.Close())
		select {
		case <-freed:
		case <-time.After(patience * 3 / 4): // the limit on a silent backend must not be what frees it
			t.Fatalf("%s: the backend is still answering", how)
		}
	}
}

// dialer returns a function that connects to w.here. If secure, both proxies get listeners with TLS.
func (w *world) dialer(secure bool) func() net.Conn {
	if !secure {
		return func() net.Conn { return w.fleet.Dial(w.here) }
	}
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	config := &tls.Config{Certificates: lender.TLS.Certificates}
	w.here, w.there = w.fleet.Listen(), w.fleet.Listen()
	here, there := relaytls.NewListener(w.here, config), relaytls.NewListener(w.there, config)
	go func() { _ = w.proxies[0].Serve(here) }()
	go func() { _ = w.proxies[1].Serve(there) }()
	return func() net.Conn {
		return tls.Client(w.fleet.Dial(w.here), &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // its own server
	}
}

func TestAnHTTP10ResponseEndsCleanlyOnlyIfItIsWhole(t *testing.T) {
	t.Parallel()
	for _, secure := range []bool{false, true} {
		w := newWorld(t, hold.Config{Timeout: patience})
		dial := w.dialer(secure)
		w.answerWith(func(out http.ResponseWriter, r *http.Request) {
			sendPart(out, "hello\n")
			select {
			case <-w.gate:
			case <-r.Context().Done():
			}
			if r.URL.Path == "/dies" {
				panic(http.ErrAbortHandler)
			}
		})
		for _, path := range []string{"/whole", "/dies"} {
			body := w.askRaw(dial(), path, "1.0")
			w.gate <- struct{}{}
			if _, err := io.ReadAll(body); (err == nil) != (path == "/whole") {
				t.Errorf("%s, with TLS %v, ended with %v", path, secure, err)
			}
		}
	}
}

func TestAnHTTP10StreamEndsCleanlyOnlyIfTheBackendClosesIt(t *testing.T) {
	t.Parallel()
	const target = "/?Grip-Hold=stream&Grip-Channel=news"
	for _, secure := range []bool{false, true} {
		w := newWorld(t, hold.Config{Timeout: patience})
		dial := w.dialer(secure)
		for _, moves := range []bool{false, true} {
			conn := dial()
			cut := w.askRaw(conn, target, "1.0")
			if moves {
				w.move()
			}
			for _, p := range w.proxies {
				_, _ = p.Stop(w.ctx)
			}
			if _, err := io.ReadAll(cut); err == nil || os.IsTimeout(err) {
				t.Errorf("with TLS %v and a move %v, a stream that was cut ended with %v", secure, moves, err)
			}
			whole := w.askRaw(dial(), target, "1.0")
			if moves {
				w.move()
			}
			w.equal(w.post(secret.Sign("test"), `{"items":[{"channel":"news","formats":{"http-stream":{"action":"close"}}}]}`), http.StatusOK)
			_, err := io.ReadAll(whole)
			w.check(err)
		}
	}
}
