package hold_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// The backend publishes four messages on the client's channel and a new one, in every order, and then answers.
func TestASnapshotPrecedesItsUpdatesInEveryOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	for n, answer := range []string{"-+s", "+-s", "-s+", "+s-", "s+-", "s-+"} {
		for order := range 1 << 4 {
			hall, lobby := fmt.Sprint("hall", n, "-", order), fmt.Sprint("lobby", n, "-", order)
			var channels []string
			messages := map[string][]string{}
			for i := range 4 {
				channels = append(channels, []string{lobby, hall}[order>>i&1])
				messages[channels[i]] = append(messages[channels[i]], fmt.Sprint(channels[i], ":", i))
			}
			c := w.dial("")
			c.control(fmt.Sprintf(`{"type":"subscribe","channel":%q}`, hall))
			w.onceRead(func() {
				for i, channel := range channels {
					w.publish(channel, fmt.Sprint(channel, ":", i))
				}
			})
			c.send("say " + strings.NewReplacer("-", command("unsubscribe", hall), "+", command("subscribe", lobby), "s", event("TEXT", "m:snapshot")).Replace(answer))
			<-w.heard
			w.move() // which waits for the answer
			w.publish(hall, "too late")
			w.publish(lobby, "next")
			var first []string
			for range len(messages[hall]) + 1 {
				first = append(first, c.read())
			}
			mustBeLast := strings.Index(answer, "-") < strings.Index(answer, "s")
			old := without(first, func(m string) bool { return m == "snapshot" })
			if !slices.Equal(old, messages[hall]) || mustBeLast && first[len(old)] != "snapshot" {
				t.Fatalf("%s after %q: it began with %q", answer, channels, first)
			}
			c.expect(append(messages[lobby], "next")...)
		}
	}
}

func TestASnapshotPrecedesItsUpdatesThoughTheAnswerEndsThem(t *testing.T) {
	t.Parallel()
	for _, end := range []string{command("unsubscribe", "lobby"), event("CLOSE", "")} {
		w := newWorld(t, hold.Config{Timeout: patience})
		c := w.dial("")
		w.onceRead(func() { w.publish("lobby", "update"); w.publish("news", "chat") })
		c.send("say " + command("subscribe", "lobby") + command("unsubscribe", "news") + event("TEXT", "m:snapshot") + end)
		c.expect("chat", "snapshot", "update")
	}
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
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("")
	w.onceRead(func() { w.publish("lobby", "update"); w.publish("news", "chat") })
	c.send("say " + command("unsubscribe", "news") + command("subscribe", "lobby") + event("TEXT", "m:snapshot"))
	c.expect("chat", "snapshot", "update")
}
