package hold_test

import (
	"io"
	"net/netip"
	"testing"
	"time"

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

func TestACloseThatFollowsAMessageIsAnsweredThoughTheBackendStaysAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience, Outage: time.Second})
	c, conn := w.dialRaw()
	w.takeBackendAway()
	w.check(conn.SetDeadline(time.Now().Add(patience)))
	_, _ = io.WriteString(conn, "\x81\x83\x00\x00\x00\x00bye"+closeFrame)
	c.expectClose(1011, "cannot be reached")
	w.first.Store(nil)
	w.expectHeard("TEXT bye ada")
	w.expectHeard("CLOSE \x03\xe8 ada")
}

func TestAClientThatOutlastsALogCarriesNoNumberOfIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	first := backbonetest.StartAt(t, netip.AddrPortFrom(backbonetest.Host(), 0), t.TempDir(), 1<<24)
	w.useLog(first.Addr().String())
	c, witness := w.dial(""), w.dial("")
	for range 3 {
		w.publish("news", "old")
		c.expect("old")
	}
	c.control(`{"type":"unsubscribe","channel":"news"}`)
	first.Close()
	backbonetest.StartAt(t, first.Addr(), t.TempDir(), 1<<24)
	witness.expectClose(1011, "has lost messages")
	w.publish("other", "first")
	for _, hall := range []string{"subscribe", "unsubscribe"} {
		c.send("say " + rejoin + command(hall, "hall") + snapshot)
		c.expect("snapshot")
	}
	for _, text := range []string{"1", "2", "3", "4"} {
		w.publish("news", text)
	}
	c.expect("1", "2", "3", "4")
}

func TestAHalfClosedClientThatMissesItsRepliesGetsNoCleanClose(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience, Outage: patience})
	c, conn := w.dialRaw()
	dropped := w.takeBackendAway()
	c.send("question")
	w.check(conn.CloseWrite())
	w.eventually(func() bool { return unacknowledged(conn) == 0 })
	tries := dropped.Load()
	w.eventually(func() bool { return dropped.Load() > tries+2 })
	w.first.Store(nil)
	w.expectHeard("TEXT question ada")
	c.expectClose(1011, "cannot be reached")
}
