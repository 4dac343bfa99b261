package hold_test

import (
	"testing"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAReplyFollowsWhatItsProxyHasYetToHearOf(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	addr, far := backbonetest.Start(t, 1<<28), new(farDialer)
	w.useLog(addr)
	w.here = w.newProxy(backbone.NewClient(w.ctx, addr, nats.SetCustomDialer(far)))
	c := w.dial("")
	c.control(`{"type":"subscribe","channel":"hall"}`)
	far.Store(true)
	for _, rest := range []string{"", command("unsubscribe", "hall")} {
		w.answerNext(func() { w.publish("news", "part") }, event("TEXT", "m:done")+rest)
		c.send("go")
		c.expect("part", "done")
	}
}

func TestNoOlderUpdateFollowsASnapshotThatWasAskedForInACut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	path := w.cutOffLog()
	c := w.dial("")
	c.echo("first")
	path.Hold()
	w.publish("news", "older")
	w.answerNext(path.Release, rejoin+snapshot)
	c.send("join")
	c.expect("older", "snapshot")
	w.publish("news", "next")
	c.expect("next")
}
