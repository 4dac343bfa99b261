package hold_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAHundredMovesLoseAndRepeatNothing(t *testing.T) {
	const moves, each = 100, 5
	w := newWorld(t, hold.Config{})
	c := w.dial("")
	expectLine, _ := w.stream("")
	echoes, news := 0, 0
	for move := range moves {
		busy := make(chan struct{})
		go func() {
			defer close(busy)
			for i := move * each; i < (move+1)*each; i++ {
				_ = c.ws.Write(w.ctx, websocket.MessageText, fmt.Append(nil, "echo ", i))
				w.publish("news", fmt.Sprint("news ", i))
			}
		}()
		if w.move(); move%10 == 0 {
			w.fleet.Move(w.here, w.there) // straight back, before it has caught up
			w.fleet.Move(w.there, w.here)
		}
		<-busy
		for range 2 * each {
			if got := c.read(); strings.HasPrefix(got, "echo") {
				w.equal(got, fmt.Sprint("echo ", echoes))
				w.expectHeard("TEXT " + got + " ada")
				echoes++
			} else {
				w.equal(got, fmt.Sprint("news ", news))
				expectLine(got)
				news++
			}
		}
	}
	w.check(c.ws.Close(4000, "bye"))
	w.expectHeard("CLOSE \x0f\xa0bye ada")
	w.equal(w.fleet.Accepted(), 2)
}

func TestMessagesWaitForTheBackendAndMoveMeanwhile(t *testing.T) {
	w := newWorld(t, hold.Config{Outage: patience})
	c := w.dial("")
	w.backend.Close()
	go func() { // pongs are noticed only by a read
		for err := error(nil); err == nil; {
			_, _, err = c.ws.Read(w.ctx)
		}
	}()
	for i := range 4 {
		c.send(fmt.Sprint(i))
		w.check(c.ws.Ping(w.ctx)) // so the proxy has read it
		w.move()
	}
	w.startBackend()
	for i := range 4 {
		w.expectHeard(fmt.Sprintf("TEXT %d ada", i))
	}
	w.check(c.ws.CloseNow())
	w.expectHeard("DISCONNECT  ada")
}

func TestControlsOutlastAMove(t *testing.T) {
	w := newWorld(t, hold.Config{})
	c := w.dial("Sec-WebSocket-Protocol=b")
	w.equal(c.ws.Subprotocol(), "b")
	c.control(`{"type":"subscribe","channel":"sport"}`)
	c.control(`{"type":"unsubscribe","channel":"news"}`)
	w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
		out.Header().Set("Set-Meta-User", "bob")
		w.first.Store(nil)
		return false
	})
	c.control(`{"type":"set-meta","name":"user","value":"eve"}`) // which is for filters, and makes no header
	w.move()
	w.publish("news", "unwanted")
	w.publish("sport", "goal")
	w.equal(c.read(), "goal")
	c.send("hi")
	w.equal(c.read(), "hi")
	w.expectHeard("TEXT hi bob")

	c.control(`{"type":"keep-alive","content":"still here","timeout":1}`)
	expectLine, _ := w.stream(`&Grip-Keep-Alive=tick\n%3Bformat=cstring%3Btimeout=1`)
	w.dial("Keep-Alive-Interval=1")
	w.move()
	for range 2 {
		w.equal(c.read(), "still here")
		expectLine("tick")
		w.expectHeard("nothing")
	}
}

func TestAProxyWithAnotherLogRefusesTheMove(t *testing.T) {
	w := newWorld(t, hold.Config{})
	c := w.dial("")
	expectLine, _ := w.stream("")
	stranger := w.newProxy(w.newLog())
	for { // until both connections are free to be offered
		err := w.fleet.TryMove(w.here, stranger)
		if err == nil || w.fleet.Count(stranger) > 0 || w.ctx.Err() != nil {
			t.Fatal("it was not refused:", err)
		} else if strings.Count(err.Error(), "another log") == 2 {
			break
		}
	}
	w.publish("news", "goal")
	w.equal(c.read(), "goal")
	expectLine("goal")
}
