package hold_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// The client has a and x. Each channel gets two messages while the backend has the request.
func TestAnAnswerThatChangesChannelsLeavesEachWhole(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	for n, test := range []struct{ answer, whole string }{
		{"-a +b one -x +y two", "axby"},
		{"-a -x +b one +y two", "axby"},
		{"-a +b one +y", "axby"},
		{"-a +b one -x +y two +a", "axby"},
		{"-a one +b -x +y", "axby"},
		{"-a one +b -x +y two", "axby"},
		{"-a one +b -x +a", "axb"},
	} {
		for i, order := range []string{"axbyaxby", "ybxaybxa", "aaxxbbyy", "bbyyaaxx"} {
			channel := func(name string) string { return fmt.Sprint(name, n, "-", i) }
			var answer string
			var said, published []string
			for word := range strings.FieldsSeq(test.answer) {
				if verb := map[byte]string{'-': "unsubscribe", '+': "subscribe"}[word[0]]; verb != "" {
					answer += command(verb, channel(word[1:]))
				} else {
					answer, said = answer+event("TEXT", "m:"+word), append(said, word)
				}
			}
			for j, name := range order {
				published = append(published, fmt.Sprintf("%c%d", name, j))
			}
			c := w.dial("")
			c.control(fmt.Sprintf(`{"type":"subscribe","channel":%q}`, channel("a")))
			c.control(fmt.Sprintf(`{"type":"subscribe","channel":%q}`, channel("x")))
			w.onceRead(func() {
				for _, m := range published {
					w.publish(channel(m[:1]), m)
				}
			})
			c.send("say " + answer)
			<-w.heard
			w.move() // which waits for the answer
			w.publish(channel("b"), "end")
			var got []string
			for m := c.read(); m != "end"; m = c.read() {
				got = append(got, m)
			}
			right := slices.Equal(without(got, func(m string) bool { return len(m) == 2 }), said)
			for _, name := range test.whole {
				others := func(m string) bool { return len(m) != 2 || rune(m[0]) != name }
				right = right && slices.Equal(without(got, others), without(published, others))
			}
			if !right {
				t.Errorf("%q after %q: it got %q", test.answer, published, got)
			}
		}
	}
}

func without(all []string, drop func(string) bool) []string {
	return slices.DeleteFunc(slices.Clone(all), drop)
}

func TestASnapshotComesBetweenAllOldChannelsAndAllNewOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("")
	c.control(`{"type":"subscribe","channel":"x"}`)
	w.onceRead(func() { w.publish("news", "news"); w.publish("b", "b"); w.publish("x", "x"); w.publish("y", "y") })
	c.send("say " + command("unsubscribe", "news") + event("TEXT", "m:left") + command("subscribe", "b") +
		command("unsubscribe", "x") + command("subscribe", "y") + event("TEXT", "m:snapshot"))
	c.expect("news", "x", "left", "snapshot", "b", "y")
}

func TestAnOldChannelIsNotCutWhereANewOneBegins(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("")
	w.onceRead(func() { w.publish("y", "y"); w.publish("news", "last") })
	c.send("say " + command("unsubscribe", "news") + event("TEXT", "m:left") + command("subscribe", "b") +
		command("unsubscribe", "x") + command("subscribe", "y") + event("TEXT", "m:snapshot"))
	c.expect("last", "left", "snapshot", "y")
}
