package hold_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// oldAnswer is that of a server of HTTP/1.0.
func oldAnswer(events string) string {
	return fmt.Sprintf("HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(events), events)
}

// dialSlowly meets a server that leaves out "100 Continue", since the body is there by the time that it looks.
func (w *world) dialSlowly() client {
	w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
		w.first.Store(nil)
		conn, in, _ := http.NewResponseController(out).Hijack()
		defer conn.Close()
		_, _ = io.ReadFull(in, make([]byte, len("OPEN\r\n")))
		w.heard <- "OPEN  "
		_, _ = io.WriteString(conn, oldAnswer("OPEN\r\n"))
		return true
	})
	return w.dial("")
}

func TestOneSlowOpenDoesNotStopAProxyAskingForGood(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	w.dialSlowly()
	c := w.dial("")
	w.dropLate(time.Second)
	c.echo("first")
}

func TestOneSlowOpenIsForgivenThoughNoOtherFollows(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dialSlowly()
	w.dropLate(10 * time.Second)
	c.send("first")
	if _, _, err := c.ws.Read(w.ctx); err != nil {
		t.Errorf("the message was sent unasked, and lost: %v", err)
	}
}

// Both servers are on one path. The second has changed the proxy's mind, and the first still ignores Expect.
func TestAProxyThatWasWrongToChangeItsMindGoesBack(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: 5 * time.Second, Outage: patience})
	c := w.dialSlowly()
	w.dial("")
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		conn, in, _ := http.NewResponseController(out).Hijack()
		defer conn.Close()
		if _, err := io.CopyN(io.Discard, in, r.ContentLength); err == nil {
			_, _ = io.WriteString(conn, oldAnswer(event("TEXT", "heard")))
		}
		return true
	})
	c.send("first")
	c.expect("heard")
}

// answerUnasked reads a request's events without saying to continue, and opens or echoes.
func (w *world) answerUnasked(out http.ResponseWriter, r *http.Request) {
	conn, in, _ := http.NewResponseController(out).Hijack()
	defer conn.Close()
	var events strings.Builder
	if _, err := io.CopyN(&events, in, r.ContentLength); err != nil {
		return
	} else if events.String() == "OPEN\r\n" {
		w.heard <- "OPEN  "
	}
	_, _ = io.WriteString(conn, oldAnswer(events.String()))
}

func TestABackendThatDoesNotContinueIsAskedOnlyAtFirst(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		refuses       bool
		here, inTotal int32
	}{"it refuses": {true, 1, 2}, "it says nothing": {false, 3, 5}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: patience})
			var asked atomic.Int32
			w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
				if r.Header.Get("Expect") != "" {
					if asked.Add(1); test.refuses {
						out.WriteHeader(http.StatusExpectationFailed)
						return true
					}
				}
				w.answerUnasked(out, r)
				return true
			})
			c := w.dial("")
			for _, want := range []int32{test.here, test.inTotal} { // each proxy finds out for itself
				for _, text := range []string{"first", "second"} {
					c.send(text)
					c.expect(text)
				}
				w.dial("")
				w.equal(asked.Load(), want)
				w.move()
			}
		})
	}
}

// The server is like Jetty, and slower than an OPEN waits for every request.
func TestABackendThatIsAlwaysSlowIsNotTakenToIgnoreExpect(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		conn, in, _ := http.NewResponseController(out).Hijack()
		defer conn.Close()
		time.Sleep(time.Second)
		_ = conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		if _, err := in.Peek(1); err != nil {
			_, _ = io.WriteString(conn, "HTTP/1.1 100 Continue\r\n\r\n")
		}
		_ = conn.SetReadDeadline(time.Time{})
		events, _ := io.ReadAll(io.LimitReader(in, r.ContentLength))
		if string(events) == "OPEN\r\n" {
			w.heard <- "OPEN  "
		}
		_, _ = io.WriteString(conn, oldAnswer(string(events)))
		return true
	})
	c := w.dial("")
	c.send("first")
	c.expect("first")
	w.dropLate(time.Second)
	c.send("second")
	w.expectHeard("TEXT second ")
}

// Calls to the other route draw "100 Continue" all the while.
func TestARouteThatIgnoresExpectIsServedBesideOneThatDoesNot(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: 5 * time.Second, Outage: 10 * time.Second})
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if r.URL.RawQuery == "old" {
			w.answerUnasked(out, r)
		}
		return r.URL.RawQuery == "old"
	})
	busy, c := w.dial(""), w.dial("old")
	busy.echo("first")
	c.send("hello")
	got := make(chan string, 1)
	go func() { _, m, _ := c.ws.Read(w.ctx); got <- string(m) }()
	for ; len(got) == 0; time.Sleep(10 * time.Millisecond) {
		busy.echo("again")
	}
	w.equal(<-got, "hello")
}

// The server looks up each request's connection, and crashes on one that it does not know.
func TestABackendThatIgnoresExpectAndDropsProbesIsServed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: 3 * time.Second, Outage: 20 * time.Second})
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Connection-Id") != hold.ProbeID {
			w.answerUnasked(out, r)
			return true
		}
		conn, in, _ := http.NewResponseController(out).Hijack()
		defer conn.Close()
		_, _ = io.CopyN(io.Discard, in, r.ContentLength)
		return true
	})
	c := w.dial("")
	c.send("first")
	c.expect("first")
}

func TestEventsThatWereAnsweredBeforeTheyLeftAreStillSent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("")
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if r.Header.Get("Expect") == "" {
			return false
		}
		conn, in, _ := http.NewResponseController(out).Hijack()
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.0 200 OK\r\nContent-Length: 0\r\n\r\n")
		_, _ = io.Copy(io.Discard, in)
		return true
	})
	c.send("first")
	w.expectHeard("TEXT first ada")
}

// answerFirst has the backend answer the next request from its head alone, and close once then has returned.
func (w *world) answerFirst(prelude string, then func(body io.Reader)) {
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		w.first.Store(nil)
		conn, in, _ := http.NewResponseController(out).Hijack()
		defer conn.Close()
		answer := event("TEXT", "m:thanks")
		fmt.Fprintf(conn, "%sHTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s", prelude, len(answer), answer)
		then(io.LimitReader(in, r.ContentLength))
		return true
	})
}

// overWindow is more than a backend takes unread, after shrinkBackendsWindow.
var overWindow = strings.Repeat("x", 128<<10)

func TestABackendThatAnswersBeforeItReadsMissesNothingSilently(t *testing.T) {
	t.Parallel()
	for name, prelude := range map[string]string{"held back": "", "unasked": "", "continued": "HTTP/1.1 100 Continue\r\n\r\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: patience})
			w.shrinkBackendsWindow()
			c := w.dial("")
			if name == "unasked" {
				w.proxies[0].SupposeIgnorance()
			}
			for _, text := range []string{"first", overWindow} {
				read := make(chan string, 1)
				w.answerFirst(prelude, func(body io.Reader) {
					time.Sleep(100 * time.Millisecond) // for a proxy that would close the connection to do so
					events, _ := io.ReadAll(body)
					read <- string(events)
				})
				c.send(text)
				w.equal(len(<-read), len(event("TEXT", text)))
				c.expect("thanks")
			}
			c.echo("next")
		})
	}
}

func TestA200ToEventsThatCannotBeDeliveredClosesTheClient(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	w.shrinkBackendsWindow()
	c := w.dial("")
	w.answerFirst("", func(io.Reader) {})
	c.send(overWindow)
	if _, got, err := c.ws.Read(w.ctx); websocket.CloseStatus(err) != websocket.StatusInternalError {
		t.Fatalf("got %q and %v", got, err)
	}
	w.expectHeard("DISCONNECT  ada")
}

func (w *world) shrinkBackendsWindow() {
	raw, err := w.listener.SyscallConn()
	w.check(err)
	w.check(raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 16<<10) }))
	w.check(err)
}
