package hold_test

import (
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/proxy/internal/hold"
)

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

func TestAReplyFollowsWhatItsProxyHasYetToHearOf(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "G25")
	w := newWorld(t, hold.Config{Timeout: patience})
	path := w.cutOffLog()
	c := w.dial("")
	c.echo("first")
	w.answerNext(func() { path.Hold(); w.publish("news", "part") }, event("TEXT", "m:done"))
	c.send("go")
	if c.read() != "part" {
		bug.Errorf("the reply came first")
	}
	path.Release()
}
