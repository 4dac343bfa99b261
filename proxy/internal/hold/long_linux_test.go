package hold_test

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/proxy/internal/hold"
)

func page(i, size int) string { return fmt.Sprintf("%08d", i) + strings.Repeat(".", size-8) }

func pages(count, size int) string {
	var events strings.Builder
	for i := range count {
		events.WriteString(event("TEXT", "m:"+page(i, size)))
	}
	return events.String()
}

func (c client) expectPages(count, size int) {
	c.Helper()
	for i := range count {
		if got := c.read(); got != page(i, size) {
			c.Fatalf("page %d is %.20q, of %d bytes", i, got, len(got))
		}
	}
}

// answerNext has the backend read its next request, do something, and give this answer.
func (w *world) answerNext(meanwhile func(), events string) {
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		w.first.Store(nil)
		_, _ = io.Copy(io.Discard, r.Body)
		meanwhile()
		out.Header().Set("Sec-WebSocket-Extensions", "grip")
		if r.URL.Query().Has("gzip") {
			out.Header().Set("Content-Encoding", "gzip")
			packer, _ := gzip.NewWriterLevel(out, gzip.BestSpeed)
			defer packer.Close()
			out = compressed{out, packer}
		}
		_, _ = io.WriteString(out, events)
		return true
	})
}

func TestALongAnswerArrivesWholeAndInItsPlace(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		query       string
		count, size int
	}{{"", 200, 60_000}, {"gzip", 100, 60_000}, {"", 2, 7<<20 - 2}} {
		w := newWorld(t, hold.Config{Timeout: patience})
		c := w.dial(test.query)
		w.answerNext(func() { w.publish("lobby", "update"); w.publish("news", "update") }, command("subscribe", "lobby")+rejoin+pages(test.count, test.size))
		c.send("all")
		c.expectPages(test.count, test.size)
		c.expect("update", "update")
		w.move()
		c.echo("next")
	}
}

func TestTheAnswersToOpenAndCloseMayBeLongToo(t *testing.T) {
	t.Parallel()
	const count, size = 10, 512 << 10
	w := newWorld(t, hold.Config{Timeout: patience})
	w.answerNext(func() { w.heard <- "OPEN  "; w.publish("news", "update") }, "OPEN\r\n"+rejoin+pages(count, size))
	c := w.dial("")
	c.expectPages(count, size)
	c.expect("update")

	path := w.cutOffLog()
	c, conn := w.dialRaw()
	path.Hold() // so that a slow host does not answer the close by itself
	w.answerNext(func() {}, pages(count, size)+event("CLOSE", "\x0f\xa0"))
	_, _ = io.WriteString(conn, closeFrame)
	c.expectPages(1, size)
	path.Release()
	for range count - 1 {
		w.equal(len(c.read()), size)
	}
	c.expectClose(4000, "")
}

// Each message has a call of its own, and the client reads nothing until it has moved.
func TestAnswersWaitForAClientThatIsBehindAndHalfClosed(t *testing.T) {
	t.Parallel()
	const calls, size = 6, 1 << 20
	w := newWorld(t, hold.Config{Timeout: patience, Outage: patience})
	for i, ln := range []*relay.Listener{&w.here, &w.there} {
		roomy := w.fleet.ListenWith(relay.ListenConfig{MaxState: 7 << 20}) // as the program's are
		*ln = roomy
		go func() { _ = w.proxies[i].Serve(roomy) }()
	}
	c, conn := w.dialRaw()
	w.check(conn.SetReadBuffer(256 << 10))
	w.takeBackendAway()
	for range calls {
		c.send(page(0, 64<<10))
	}
	_, _ = io.WriteString(conn, "\x89\x80\x00\x00\x00\x00")
	w.expectBytes(conn, "\x8a\x00") // so the proxy has read them all
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = io.WriteString(out, pages(3, size))
		w.heard <- "answered"
		return true
	})
	w.nextHeard()
	w.nextHeard()
	w.move()
	w.check(conn.CloseWrite())
	w.move()
	for range calls {
		c.expectPages(3, size)
	}
}

func TestALongAnswerThatGoesWrongClosesItsClient(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	for _, answer := range []string{pages(5, 1<<20) + "TEXT 9\r\n", pages(1, 8<<20)} {
		c := w.dial("")
		w.answerNext(func() {}, answer)
		c.send("all")
		c.expectClose(1011, "malformed")
		w.expectHeard("DISCONNECT  ada")
	}
}

func TestAClientThatLeavesInAnEndlessAnswerFreesTheBackend(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c, conn := w.dialRaw()
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		w.first.Store(nil)
		_, err := io.Copy(io.Discard, r.Body)
		for err == nil {
			_, err = io.WriteString(out, pages(1, 60_000))
		}
		close(w.gate)
		return true
	})
	c.send("all")
	c.expectPages(1, 60_000)
	w.check(conn.Close())
	w.expectHeard("DISCONNECT  ada")
	select {
	case <-w.gate:
	case <-w.ctx.Done():
		t.Error("the backend is still writing")
	}
}

func TestAProxyThatStopsFinishesAnAnswer(t *testing.T) {
	t.Parallel()
	const count, size = 32, 512 << 10
	w := newWorld(t, hold.Config{Timeout: patience})
	c, conn := w.dialRaw()
	w.check(conn.SetReadBuffer(256 << 10))
	w.answerNext(func() {}, event("TEXT", "m:start")+pages(count, size))
	c.send("all")
	c.expect("start")
	atOnce, cancel := context.WithCancel(w.ctx)
	cancel()
	_, _ = w.proxies[0].Stop(atOnce)
	c.expectPages(count, size)
}
