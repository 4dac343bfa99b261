package hold_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/proxy/internal/hold"
)

// Go's Shutdown closes a connection whose request it has just read, and calls no handler.
func TestAKeepAliveThatAShutdownDropsClosesNobody(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "G18")
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("Keep-Alive-Interval=1")
	w.intercept(func(http.ResponseWriter, *http.Request) bool {
		w.answerNext(func() {}, event("TEXT", "m:back"))
		panic(http.ErrAbortHandler)
	})
	if _, _, err := c.ws.Read(w.ctx); err != nil {
		bug.Errorf("the client got %v", err)
	}
}

func TestAPingIsAnsweredHoweverMuchIsWaitingBeforeIt(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "G15")
	w := newWorld(t, hold.Config{Timeout: patience, Outage: 3 * time.Second})
	_, conn := w.dialRaw()
	w.takeBackendAway()
	w.check(conn.SetDeadline(time.Now().Add(patience)))
	go func() {
		for i := range 40 {
			_, _ = io.WriteString(conn, bulkFrame(i))
		}
		_, _ = io.WriteString(conn, "\x89\x80\x00\x00\x00\x00")
	}()
	first := make([]byte, 1)
	_, err := conn.Read(first)
	if w.check(err); first[0] != 0x8a {
		bug.Errorf("the outage ended with no pong")
	}
}

// A shutdown can go on only once Stop has returned.
func TestAProxyStopsThoughItsBackendNeverReturns(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "X45c")
	w := newWorld(t, hold.Config{Timeout: patience})
	c, _ := w.dialRaw()
	dropped := w.takeBackendAway()
	c.send("buy 100")
	w.eventually(func() bool { return dropped.Load() > 0 })
	stopping, giveUp := context.WithCancel(w.ctx)
	defer giveUp()
	stopped := make(chan error, 1)
	go func() { _, err := w.proxies[0].Stop(stopping); stopped <- err }()
	c.expectClose(1001, "")
	tries := dropped.Load()
	w.eventually(func() bool { return dropped.Load() >= tries+3 || len(stopped) > 0 })
	if giveUp(); <-stopped != nil {
		bug.Errorf("its client has gone, and it still waits for the backend")
	}
}

// A backend that dies sends the same FIN as one that has finished.
func TestAResponseWithNoLengthDoesNotPassForWholeIfItsBackendFailsInIt(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "J1b")
	w := newWorld(t, hold.Config{Timeout: patience})
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if raw, _, err := http.NewResponseController(out).Hijack(); err == nil {
			head := map[string]string{"/stream": "Grip-Hold: stream\r\nGrip-Channel: news\r\n"}[r.URL.Path]
			_, _ = io.WriteString(raw, "HTTP/1.1 200 OK\r\n"+head+"\r\n1 of 2\n")
			raw.Close()
		}
		return true
	})
	passed := w.get("/")
	defer passed.Body.Close()
	if got, err := io.ReadAll(passed.Body); err == nil {
		bug.Errorf("a response ended cleanly after %q", got)
	}
	stream := w.get("/stream")
	defer stream.Body.Close()
	w.publish("news", "later")
	got := make([]byte, len("1 of 2\nlater\n"))
	if _, err := io.ReadFull(stream.Body, got); err == nil {
		bug.Errorf("a stream went on behind the gap: %q", got)
	}
}
