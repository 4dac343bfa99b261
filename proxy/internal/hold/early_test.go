package hold_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/proxy/internal/hold"
	"github.com/tidewater/relay/proxy/internal/publish"
)

// The message is confirmed before the client speaks. The log's slow answers look the same as if it had come afterwards.
func TestASlowLogGivesANewChannelNothingOlderThanItsRequest(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "L6e")
	w := newWorld(t, hold.Config{Timeout: patience})
	addr := backbonetest.Start(t, 1<<28)
	path := backbonetest.NewPath(t, addr)
	w.here, w.publisher = w.newProxy(backbone.NewClient(w.ctx, path.Addr())), publish.Handler(backbone.NewClient(w.ctx, addr), secret)
	for try := range 10 { // a busy machine may put more than the delay between the message and the request
		channel, c := fmt.Sprint("lobby", try), w.dial("")
		c.echo("first")
		path.Delay(250 * time.Millisecond)
		w.publish(channel, "too early")
		c.send("say " + event("TEXT", "m:done") + command("subscribe", channel))
		<-w.heard
		c.expect("done")
		w.publish(channel, "next")
		got := c.read()
		if path.Delay(0); got == "too early" {
			bug.Errorf("it was given a message from before its request")
			return
		}
		c.equal(got, "next")
	}
}
