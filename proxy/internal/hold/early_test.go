package hold_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/hold"
)

// The message is confirmed before the client speaks.
func TestASlowLogGivesANewChannelNothingOlderThanItsRequest(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	path := w.cutOffLog()
	for try := range 3 {
		channel, c := fmt.Sprint("lobby", try), w.dial("")
		c.echo("first")
		path.Delay(250 * time.Millisecond)
		w.publish(channel, "too early")
		c.send("say " + event("TEXT", "m:done") + command("subscribe", channel))
		<-w.heard
		c.expect("done")
		w.publish(channel, "next")
		c.expect("next")
		path.Delay(0)
	}
}

// cutOffLog gives the world a proxy whose path to the log can be held, and a publisher whose path is not.
func (w *world) cutOffLog() *backbonetest.Path {
	addr := backbonetest.Start(w.T, 1<<28)
	path := backbonetest.NewPath(w.T, addr)
	w.useLog(addr)
	w.here = w.newProxy(backbone.NewClient(w.ctx, path.Addr()))
	return path
}

// The proxy hears nothing from the log from before the client speaks, and again from before the answer. The channel that ends is quiet meanwhile.
func TestPlacesAreFoundThoughTheLogIsSlowToAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	path := w.cutOffLog()
	c := w.dial("")
	c.echo("first")
	path.Hold()
	w.publish("lobby", "too early")
	w.publish("news", "last")
	w.onceRead(func() { path.Hold(); w.publish("lobby", "first") })
	c.send("say " + command("subscribe", "lobby") + command("unsubscribe", "news") + event("TEXT", "m:done"))
	time.Sleep(500 * time.Millisecond)
	path.Release()
	<-w.heard
	time.Sleep(2 * time.Second) // for the answer to reach the proxy
	w.publish("lobby", "second")
	path.Release()
	c.expect("last", "done", "first", "second")
	w.publish("news", "too late")
	w.publish("lobby", "next")
	c.expect("next")
}

func TestALogThatStaysAwayStopsNoTrafficAndGivesNoChannelAWrongStart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	path := w.cutOffLog()
	talker, quiet, busy := w.dial(""), w.dial(""), w.dial("")
	quiet.control(`{"type":"subscribe","channel":"hall"}`)
	w.publish("hall", "before")
	quiet.expect("before")
	path.Hold()
	w.publish("busy", "too early")
	w.publish("news", "goal") // which they have, and so is in no doubt
	for _, text := range []string{"still", "there"} {
		talker.send(text)
		w.expectHeard("TEXT " + text + " ada")
	}
	w.equal(w.get("/").StatusCode, http.StatusOK) //nolint:bodyclose // ends with ctx
	quiet.send("say " + command("subscribe", "quiet") + command("subscribe", "hall") + event("TEXT", "m:done"))
	busy.send("say " + command("subscribe", "busy"))
	<-w.heard
	<-w.heard
	asked := make(chan struct{})
	w.during(func() { close(asked) })
	stream := make(chan int)
	go func() { stream <- w.postTo("/?Grip-Hold=stream&Grip-Channel=busy") }()
	<-asked
	path.Release()
	talker.expect("goal", "still", "there")
	if got := quiet.read() + quiet.read(); got != "donegoal" && got != "goaldone" {
		t.Errorf("got %q", got)
	}
	w.publish("quiet", "next")
	w.publish("hall", "after")
	quiet.expect("next", "after")
	_, got, err := busy.ws.Read(w.ctx)
	if string(got) == "goal" {
		_, got, err = busy.ws.Read(w.ctx)
	}
	if websocket.CloseStatus(err) != websocket.StatusInternalError {
		t.Errorf("a channel with no known start gave %q and %v", got, err)
	}
	w.equal(<-stream, http.StatusServiceUnavailable)
}

// postTo returns the status of a request that cannot be made again.
func (w *world) postTo(path string) int {
	request, _ := http.NewRequestWithContext(w.ctx, http.MethodPost, "http://"+w.here.Addr().String()+path, nil)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// The log comes back only once the backend has the request, so that has gone ahead without its head.
func TestANewClientWhoseStartIsInDoubtIsAskedForAgain(t *testing.T) {
	t.Parallel()
	for name, join := range map[string]func(*world) func(string){
		"stream": func(w *world) func(string) { expect, _ := w.stream(""); return expect },
		"WebSocket": func(w *world) func(string) {
			c := w.dial("")
			if got := <-w.heard + <-w.heard; got != "OPEN  DISCONNECT  ada" && got != "DISCONNECT  adaOPEN  " {
				w.Errorf("the backend heard %q", got)
			}
			return func(want string) { c.expect(want) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: patience})
			path := w.cutOffLog()
			path.Hold()
			w.publish("news", "too early")
			w.during(path.Release)
			expect := join(w)
			w.publish("news", "next")
			expect("next")
		})
	}
}

func TestAPostWaitsForTheLogOnceOneHasBecomeAStream(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	path := w.cutOffLog()
	w.equal(w.postTo("/?Grip-Hold=stream&Grip-Channel=news"), http.StatusOK)
	path.Hold()
	w.publish("news", "too early")
	time.AfterFunc(time.Second, path.Release)
	w.equal(w.postTo("/?Grip-Hold=stream&Grip-Channel=news"), http.StatusOK)
}

func TestAClientThatSubscribesOutlastsACutFromTheLogAndMovesMeanwhile(t *testing.T) {
	t.Parallel()
	for name, moves := range map[string]bool{"it stays": false, "it moves": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: patience})
			path := w.cutOffLog()
			c := w.dial("")
			c.control(`{"type":"subscribe","channel":"hall"}`)
			path.Hold()
			w.publish("lobby", "too early")
			c.send("say " + command("subscribe", "lobby") + event("TEXT", "m:done"))
			if time.Sleep(5 * time.Second); moves {
				w.move()
			} else {
				path.Release()
			}
			c.expect("done")
			w.publish("lobby", "next")
			c.expect("next")
		})
	}
}

// A channel may end up to the tolerance after its answer. If the log is any slower, the client gets nothing that is in doubt.
func TestAProxyThatIsCutOffSendsNothingFromLongAfterAnUnsubscribe(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]string{"unsubscribe": command("unsubscribe", "news") + event("TEXT", "m:done"), "close": event("CLOSE", "")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: patience})
			path := w.cutOffLog()
			c := w.dial("")
			w.onceRead(func() { path.Hold(); w.publish("news", "last") })
			c.send("say " + end)
			w.outlastTolerance()
			w.publish("news", "too late")
			path.Release()
			if _, got, err := c.ws.Read(w.ctx); websocket.CloseStatus(err) != websocket.StatusInternalError {
				t.Errorf("got %q and %v", got, err)
			}
		})
	}
}

// awaitAnswer returns once the latest proxy has read an answer, or the first part of a long one.
func (w *world) awaitAnswer() {
	w.nextHeard()
	w.eventually(func() bool { return w.proxies[len(w.proxies)-1].Answered() })
}

func (w *world) outlastTolerance() {
	w.awaitAnswer()
	for due := awake.After(hold.Tolerance + 100*time.Millisecond); !due.Passed(); { // the proxy counts no pause of this process
		time.Sleep(due.Left())
	}
}
