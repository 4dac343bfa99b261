package hold_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func command(verb, channel string) string {
	return event("TEXT", fmt.Sprintf(`c:{"type":%q,"channel":%q}`, verb, channel))
}

// during has the backend do something before it deals with its next request.
func (w *world) during(f func()) {
	w.intercept(func(http.ResponseWriter, *http.Request) bool {
		w.first.Store(nil)
		f()
		return false
	})
}

// onceRead is during, for a backend that has the request's events.
func (w *world) onceRead(f func()) {
	w.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		w.first.Store(nil)
		events, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(events))
		f()
		return false
	})
}

func (c client) expect(messages ...string) {
	c.Helper()
	for _, want := range messages {
		c.equal(c.read(), want)
	}
}

func TestASubscriptionBeginsWhereItsRequestDid(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	w.publish("news", "too early")
	w.during(func() { w.publish("news", "for the stream") })
	expectLine, _ := w.stream("")
	w.publish("news", "next")
	expectLine("for the stream")

	w.during(func() { w.publish("news", "for the socket") })
	c := w.dial("")
	w.publish("news", "next")
	c.expect("for the socket", "next")

	w.during(func() { w.publish("sport", "goal") })
	c.send("say " + command("subscribe", "sport") + event("TEXT", "m:subscribed"))
	c.expect("subscribed")
	w.publish("sport", "next")
	c.expect("goal", "next")
}

func TestWhatIsPublishedIsNotHeldForASlowAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: 2 * patience})
	c := w.dial("")
	c.send("wait")
	w.expectHeard("TEXT wait ada")
	w.publish("news", "goal")
	c.expect("goal")
	close(w.gate)
}

func TestACloseFollowsWhatWasPublished(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	for range 10 {
		for status, closing := range map[websocket.StatusCode]string{0x0f01: event("CLOSE", "\x0f\x01"), 1001: "DISCONNECT\r\n"} {
			c := w.dial("")
			w.during(func() { w.publish("news", "half time"); w.publish("news", "final score") })
			c.send("say " + closing)
			for c.read() != "final score" {
			}
			c.expectClose(status, "")
			if <-w.heard; status != 1001 {
				w.expectHeard("CLOSE \x0f\x01 ada")
			}
		}
	}
}

func TestAnAnswerWaitsItsTurnBehindASlowClientAndMovesMeanwhile(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c, conn := w.dialRaw()
	w.check(conn.SetReadBuffer(128 << 10))
	const backlog = 20 // more than the sockets hold, and too little more to make it slow
	for i := range backlog {
		if w.publish("news", strings.Repeat("x", 256<<10)); i == backlog/2 {
			c.send("say ") // by the time of that request, the proxy has written what it can
			<-w.heard
		}
	}
	c.send("say " + command("unsubscribe", "news") + command("subscribe", "lobby") + event("TEXT", "m:unsubscribed"))
	<-w.heard
	w.move() // which waits for the answer
	w.publish("news", "for members only")
	w.publish("lobby", "welcome")
	w.move()
	for range backlog {
		if got := c.read(); len(got) < 256<<10 {
			t.Fatalf("%q came before the last message of the channel", got)
		}
	}
	c.expect("unsubscribed", "welcome")
}

func TestAClientThatChangesChannelsMissesNothingOfEither(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	w.switchChannels(command("unsubscribe", "hall")+command("subscribe", "lobby")+event("TEXT", "m:done")).
		expect("left", "done", "joined", "next")
}

// The new channel's first message is older than the old one's last.
func TestAMessageBetweenLeavingAndJoiningCostsNeitherChannelAnything(t *testing.T) {
	t.Parallel()
	newWorld(t, hold.Config{Timeout: patience}).
		switchChannels(command("unsubscribe", "hall")+event("TEXT", "m:done")+command("subscribe", "lobby")).
		expect("left", "done", "joined", "next")
}

// For every order of four publications.
func TestAMessageBetweenLeavingAndJoiningCostsNoPublication(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	for order := range 1 << 4 {
		hall, lobby := fmt.Sprint("hall", order), fmt.Sprint("lobby", order)
		var channels, before, after []string
		for i := range 4 {
			if order>>i&1 == 1 {
				channels, after = append(channels, lobby), append(after, fmt.Sprint(lobby, ":", i))
			} else {
				channels, before = append(channels, hall), append(before, fmt.Sprint(hall, ":", i))
			}
		}
		c := w.dial("")
		w.during(func() {
			for i, channel := range channels {
				w.publish(channel, fmt.Sprint(channel, ":", i))
			}
		})
		c.send("say " + command("subscribe", hall) + command("unsubscribe", hall) + event("TEXT", "m:done") + command("subscribe", lobby))
		<-w.heard
		w.move() // which waits for the answer
		w.publish(hall, "too late")
		w.publish(lobby, "next")
		c.expect(slices.Concat(before, []string{"done"}, after, []string{"next"})...)
	}
}

func TestAMessageBetweenLeavingAndJoiningComesThereIfItCan(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("")
	w.during(func() { w.publish("hall", "left"); w.publish("lobby", "joined") })
	c.send("say " + command("subscribe", "hall") + command("unsubscribe", "hall") + event("TEXT", "m:done") + command("subscribe", "lobby"))
	c.expect("left", "done", "joined")
}

func TestAChannelThatIsLeftAndJoinedAgainRepeatsNothing(t *testing.T) {
	t.Parallel()
	newWorld(t, hold.Config{Timeout: patience}).
		switchChannels(command("subscribe", "lobby")+command("unsubscribe", "lobby")+event("TEXT", "m:done")+command("subscribe", "lobby")).
		expect("done", "joined", "left", "next")
}

// The answer comes only once the client has been sent a later message of its old channel.
func TestASlowAnswersChannelIsNeitherSkippedNorOutOfOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: 2 * patience})
	c := w.dial("")
	w.onceRead(func() { w.publish("lobby", "joined"); w.publish("news", "goal"); <-w.gate })
	c.send("say " + command("subscribe", "lobby"))
	c.expect("goal")
	close(w.gate)
	c.expect("joined")
	w.publish("news", "next")
	c.expect("next")
}

func TestASlowAnswersChannelMissesNothing(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(*world, func()){"unread": (*world).during, "read": (*world).onceRead} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: 2 * patience})
			c := w.dial("")
			stall(w, func() { w.publish("news", "goal"); w.publish("lobby", "joined"); <-w.gate })
			c.send("say " + command("subscribe", "lobby"))
			c.expect("goal")
			close(w.gate)
			<-w.heard
			w.move()
			w.publish("news", "next")
			c.expect("joined", "next")
		})
	}
}

// switchChannels has the backend publish on both, and then answer. The old one begins in that answer too.
func (w *world) switchChannels(answer string) client {
	c := w.dial("")
	w.during(func() { w.publish("lobby", "joined"); w.publish("hall", "left") })
	c.send("say " + command("subscribe", "hall") + answer)
	<-w.heard
	w.move() // which waits for the answer
	w.publish("lobby", "next")
	return c
}
