package hold_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/proxy/internal/hold"
)

var leave, longStart = command("unsubscribe", "news"), event("TEXT", "m:start") + pages(10, 512<<10)

// answerInTwo has the backend wait at the gate between the parts of its next answer. It returns once the client has the start.
func (c client) answerInTwo(first, second string) {
	c.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		c.first.Store(nil)
		_, _ = io.Copy(io.Discard, r.Body)
		c.publish("news", "earlier")
		sendPart(out, first+longStart)
		<-c.gate
		sendPart(out, second)
		return true
	})
	c.send("go")
	c.expect("start")
}

// shortOnesUntil leaves out the pages.
func (c client) shortOnesUntil(last string) string {
	var short []string
	for got := c.read(); got != last; got = c.read() {
		if len(got) < 100 {
			short = append(short, got)
		}
	}
	return strings.Join(short, " ")
}

// crowd publishes more than is ever held back for an answer.
func (w *world) crowd(channel string) {
	for range 5 {
		w.publish(channel, strings.Repeat("x", 256<<10))
	}
	w.publish(channel, "crowded")
}

func TestWhatIsPublishedWaitsForTheWholeOfALongAnswer(t *testing.T) {
	t.Parallel()
	for second, want := range map[string]string{"": "earlier end", rejoin: "end earlier later"} {
		w := newWorld(t, hold.Config{Timeout: patience})
		c := w.dial("")
		c.control(`{"type":"subscribe","channel":"hall"}`)
		c.answerInTwo(leave, second+event("TEXT", "m:end"))
		w.publish("news", "later")
		w.crowd("hall")
		close(w.gate)
		w.equal(c.shortOnesUntil("crowded"), want)
	}
}

func TestALongAnswerKeepsItsTurn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: 3 * patience, Calls: 1})
	c := w.dial("")
	c.answerInTwo("", event("TEXT", "m:end"))
	w.equal(w.proxies[0].Turns(), 1)
	close(w.gate)
	w.equal(c.shortOnesUntil("earlier"), "end")
	c.echo("next")
}

func TestALongAnswerEndsAChannelWhereItsOrderArrives(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("")
	c.answerInTwo(leave, event("TEXT", "m:end"))
	w.publish("news", "later")
	time.Sleep(hold.Tolerance) // which the order's place has not used
	close(w.gate)
	w.equal(c.shortOnesUntil("end"), "earlier")
	c.echo("next")
}

func TestALateOrderOfALongAnswerEndsAQuietChannel(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("")
	c.control(`{"type":"subscribe","channel":"hall"}`)
	c.answerInTwo("", command("unsubscribe", "hall")+event("TEXT", "m:end"))
	time.Sleep(hold.Tolerance)
	w.publish("news", "later")
	close(w.gate)
	w.equal(c.shortOnesUntil("end"), "earlier later")
	w.publish("hall", "too late")
	c.echo("next")
}

func TestALateOrderThatComesWithinTheSecondEndsABusyChannel(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c, began := w.dial(""), time.Now()
	c.answerInTwo("", leave+event("TEXT", "m:end"))
	w.publish("news", "later")
	close(w.gate)
	for got := ""; got != "end"; {
		_, message, err := c.ws.Read(w.ctx)
		if took := time.Since(began); err != nil && took < hold.Tolerance {
			t.Fatalf("after %v: %v", took, err)
		} else if err != nil { // the host was slow, so the order may have been late
			w.equal(websocket.CloseStatus(err), websocket.StatusInternalError)
			return
		}
		got = string(message)
	}
	w.publish("news", "too late")
	c.echo("next")
}

// The answer is compressed, so the backend has written it all before the client reads any.
func TestASlowClientDoesNotPutOffAnUnsubscribeAtTheEndOfALongAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	narrow := w.narrowPath()
	c, conn := w.dialRaw()
	narrow(conn)
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed)
	_, _ = io.WriteString(packer, pages(20, 512<<10)+leave+event("TEXT", "m:end"))
	w.check(packer.Close())
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		w.first.Store(nil)
		_, _ = io.Copy(io.Discard, r.Body)
		out.Header().Set("Content-Encoding", "gzip")
		sendPart(out, packed.String())
		w.heard <- "answered"
		return true
	})
	c.send("go")
	w.outlastTolerance()
	w.publish("news", "later")
	for {
		if _, got, err := c.ws.Read(w.ctx); len(got) < 100 {
			w.equal(string(got), "")
			w.equal(websocket.CloseStatus(err), websocket.StatusInternalError)
			return
		}
	}
}
