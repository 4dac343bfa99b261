package hold_test

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/fanout/backbone/backbonetest"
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
	_, got, err := c.ws.Read(w.ctx)
	if string(got) == "older" { // the update may as well be newer than the snapshot, so there is no right order
		_, _, err = c.ws.Read(w.ctx)
	}
	w.equal(websocket.CloseStatus(err), websocket.StatusInternalError)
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
	w := newWorld(t, hold.Config{Timeout: patience, Outage: time.Second})
	c, conn := w.dialRaw()
	w.takeBackendAway()
	c.send("question")
	w.check(conn.CloseWrite())
	c.expectClose(1011, "cannot be reached")
	w.first.Store(nil)
	w.expectHeard("TEXT question ada")
}

func TestAHalfClosedClientOutlastsTheBackendsRestart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience, Outage: patience})
	c, conn := w.dialRaw()
	dropped := w.takeBackendAway()
	c.send("question")
	w.halfClose(conn)
	tries := dropped.Load()
	w.eventually(func() bool { return dropped.Load() > tries+2 })
	w.publish("news", "goal")
	w.first.Store(nil)
	c.expect("goal", "question")
	c.expectClose(1000, "")
}

func TestAReplyFollowsWhatItsProxyHasYetToHearOf(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ channel, controls string }{
		"alone":            {"news", ""},
		"with a subscribe": {"news", command("subscribe", "lobby")},
		"with a snapshot":  {"hall", rejoin},
		"with a close":     {"news", event("CLOSE", "")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: patience})
			path := w.cutOffLog()
			c := w.dial("")
			c.control(`{"type":"subscribe","channel":"hall"}`)
			w.onceRead(func() { path.Hold(); w.publish(test.channel, "part") })
			c.send("say " + event("TEXT", "m:done") + test.controls)
			w.awaitAnswer()
			path.Release()
			c.expect("part", "done")
		})
	}
}

// fallBehind gives the world a client that has pages waiting in the proxy. It reads nothing until it is told to.
func (w *world) fallBehind(count int) (client, *net.TCPConn) {
	narrow := w.narrowPath()
	c, conn := w.dialRaw()
	narrow(conn)
	for i := range count {
		w.publish("news", page(i, 32<<10))
	}
	return c, conn
}

func TestAClientThatIsBehindIsHeardWhileItsRepliesWait(t *testing.T) {
	t.Parallel()
	for _, moves := range []bool{false, true} {
		const count, calls = 40, 5
		w := newWorld(t, hold.Config{Timeout: patience})
		c, _ := w.fallBehind(count)
		for i := range calls {
			w.onceRead(func() { w.publish("news", fmt.Sprint("part", i)) })
			c.send(fmt.Sprint("reply", i))
			w.expectHeard(fmt.Sprintf("TEXT reply%d ada", i))
			if moves && i%2 == 1 {
				w.move()
			}
		}
		c.expectPages(count, 32<<10)
		for parts, replies := 0, 0; replies < calls; {
			if got := c.read(); got == fmt.Sprint("part", parts) {
				parts++
			} else if replies++; got != fmt.Sprint("reply", replies-1) || parts < replies {
				t.Fatalf("after %d parts, reply %d is %q", parts, replies-1, got)
			}
		}
		c.echo("next")
	}
}

func TestAHalfClosedClientGetsAllThatWasConfirmed(t *testing.T) {
	t.Parallel()
	for _, moves := range []bool{false, true} {
		const count = 40
		w := newWorld(t, hold.Config{Timeout: patience})
		_, conn := w.fallBehind(count)
		w.check(conn.CloseWrite())
		if w.expectHeard("DISCONNECT  ada"); moves {
			w.move()
		}
		for i := range count {
			w.expectBytes(conn, "\x81\x7e\x80\x00"+page(i, 32<<10))
		}
		w.expectBytes(conn, "\x88\x02\x03\xe8")
	}
}

func TestAHalfCloseIsNotAnsweredCleanlyIfTheLogStaysAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	path := w.cutOffLog()
	_, conn := w.dialRaw()
	path.Hold()
	w.publish("news", "a")
	w.check(conn.CloseWrite())
	w.expectBytes(conn, "\x88\x23\x03\xf3the message log cannot be reached")
}

func TestAHalfClosedClientThatLeavesIsOwedNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	_, conn := w.fallBehind(40)
	w.check(conn.CloseWrite())
	w.expectHeard("DISCONNECT  ada")
	w.check(conn.Close())
	w.eventually(func() bool { return w.proxies[0].Sockets() == 0 })
}
