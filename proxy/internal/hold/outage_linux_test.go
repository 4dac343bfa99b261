package hold_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAClientThatWaitsForATurnHearsAllThatIsPublished(t *testing.T) {
	t.Parallel()
	const count = 12
	w := newWorld(t, hold.Config{Calls: 1, Timeout: 3 * patience})
	c, _ := w.fallBehind(0)
	other := w.dial("")
	other.control(`{"type":"unsubscribe","channel":"news"}`)
	other.send("wait")
	w.expectHeard("TEXT wait ada")
	c.send("question")
	w.eventually(func() bool { return w.proxies[0].Busy() == 2 })
	for i := range count {
		w.publish("news", page(i, 128<<10))
	}
	for i := range count {
		if c.read() != page(i, 128<<10) {
			t.Fatalf("message %d is wrong", i)
		}
	}
	close(w.gate)
	c.expect("question")
}

func TestAReplyWaitsForTheLogThoughItMoves(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	addr := backbonetest.Start(t, 1<<28)
	path := backbonetest.NewPath(t, addr)
	w.useLog(addr)
	w.here, w.there = w.newProxy(backbone.NewClient(w.ctx, path.Addr())), w.newProxy(backbone.NewClient(w.ctx, path.Addr()))
	c := w.dial("")
	path.Hold()
	w.publish("news", "goal")
	c.send("question")
	w.expectHeard("TEXT question ada")
	w.move()
	time.Sleep(time.Second) // in which the reply would go ahead
	path.Release()
	c.expect("goal", "question")
}

func TestAClientWithNoChannelIsAnsweredWhileTheLogIsAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	path := w.cutOffLog()
	c := w.dial("")
	c.control(`{"type":"unsubscribe","channel":"news"}`)
	path.Hold()
	c.echo("still there")
	path.Release()
}

func TestRepliesThatOverfillTheQueueInTheLogsOutageCloseTheirClient(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: faultTimeout})
	path := w.cutOffLog()
	c := w.dial("")
	path.Hold()
	w.answerNext(func() {}, pages(3, 100<<10))
	c.send("all")
	if _, got, err := c.ws.Read(w.ctx); err == nil || !strings.Contains(err.Error(), "log cannot be reached") {
		t.Errorf("got %d bytes, and %v", len(got), err)
	}
}
