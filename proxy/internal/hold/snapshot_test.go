package hold_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/proxy/internal/hold"
)

// inEveryOrder has the backend publish four messages on the client's channel and a new one, and then answer.
// The client must get them all in order, with the snapshot at the place that want gives for the old channel's last.
func inEveryOrder(t *testing.T, answer func(leave, join, snapshot string) string, want func(throughOld int) int) {
	w := newWorld(t, hold.Config{Timeout: patience})
	for order := range 1 << 4 {
		hall, lobby := fmt.Sprint("hall", order), fmt.Sprint("lobby", order)
		var channels, messages []string
		throughOld := 0
		for i := range 4 {
			if channels = append(channels, lobby); order>>i&1 == 1 {
				channels[i], throughOld = hall, i+1
			}
			messages = append(messages, fmt.Sprint(channels[i], ":", i))
		}
		c := w.dial("")
		c.control(fmt.Sprintf(`{"type":"subscribe","channel":%q}`, hall))
		w.onceRead(func() {
			for i, channel := range channels {
				w.publish(channel, messages[i])
			}
		})
		c.send("say " + answer(command("unsubscribe", hall), command("subscribe", lobby), event("TEXT", "m:snapshot")))
		<-w.heard
		w.move() // which waits for the answer
		w.publish(hall, "too late")
		w.publish(lobby, "next")
		c.expect(append(slices.Insert(slices.Clone(messages), want(throughOld), "snapshot"), "next")...)
	}
}

func TestASnapshotWaitsOnlyForTheChannelsThatTheClientHad(t *testing.T) {
	t.Parallel()
	inEveryOrder(t, func(leave, join, snapshot string) string { return leave + join + snapshot }, func(throughOld int) int { return throughOld })
}

// That is the guide's advice.
func TestASnapshotBeforeTheUnsubscribeWaitsForNothing(t *testing.T) {
	t.Parallel()
	inEveryOrder(t, func(leave, join, snapshot string) string { return join + snapshot + leave }, func(int) int { return 0 })
}

func TestAChannelThatOneAnswerJoinsAndLeavesIsWhole(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("")
	w.onceRead(func() { w.publish("hall", "left"); w.publish("lobby", "joined") })
	c.send("say " + command("unsubscribe", "news") + command("subscribe", "hall") + command("unsubscribe", "hall") + command("subscribe", "lobby") + event("TEXT", "m:snapshot"))
	c.expect("left", "snapshot", "joined")
}

func TestASnapshotPrecedesItsUpdatesThoughTheOldChannelSpokeLater(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "W72b")
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("")
	w.onceRead(func() { w.publish("lobby", "update"); w.publish("news", "chat") })
	c.send("say " + command("unsubscribe", "news") + command("subscribe", "lobby") + event("TEXT", "m:snapshot"))
	for got := c.read(); got != "snapshot"; got = c.read() {
		if got == "update" {
			bug.Errorf("the snapshot will overwrite an update that it lacks")
			return
		}
	}
}
