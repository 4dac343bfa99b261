package gateway

import (
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/examples/tidewater/auth"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/relaytest"
)

func startBackbone(t *testing.T, addr netip.AddrPort, dir string) *backbone.Server {
	return backbonetest.StartAt(t, addr, dir, backbone.DefaultRetention)
}

func newWorldAround(t *testing.T, log *backbone.Server) *world {
	w := &world{t: t, backbone: log.Addr().String(), auth: httptest.NewServer(auth.NewService()), Fleet: relaytest.New(t)}
	t.Cleanup(w.auth.Close)
	return w
}

// The backup stands for a snapshot of the whole disk, which does not break the log's seal.
func TestALossThatNobodyRemembersIsNoticed(t *testing.T) {
	t.Parallel()
	line := goBackUnseen(t, func(log *backbone.Server, dir string, snapshot func()) *backbone.Server {
		log.Close()
		snapshot()
		backbonetest.Reboot(t, dir)
		return startBackbone(t, log.Addr(), dir)
	})
	if line != "ERR messages lost" {
		t.Errorf("got %q", line)
	}
}

// Every process that is left is in just the state that it would be in if the log had crashed instead, and nothing had been published.
func TestALossSinceTheLogWasLastHeardIsNoticed(t *testing.T) {
	t.Parallel()
	line := goBackUnseen(t, func(log *backbone.Server, _ string, snapshot func()) *backbone.Server {
		snapshot()
		return log
	})
	if line != "ERR messages lost" {
		t.Errorf("got %q", line)
	}
}

// The disk and its host are then just as they would be after a power loss, which ends nobody.
func TestASnapshotOfARunningLogIsNoticedAfterAReboot(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "L3")
	line := goBackUnseen(t, func(log *backbone.Server, dir string, snapshot func()) *backbone.Server {
		snapshot()
		backbonetest.Reboot(t, dir) // the log goes on writing to a note that nobody will find
		return log
	})
	if line != "ERR messages lost" {
		bug.Errorf("got %q", line)
	}
}

// The disk, its host and the gateway are then just as they would be after an orderly reboot, which ends nobody.
func TestALossInARunThatNobodyRemembersIsNoticedAfterAReboot(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "L3")
	dir, backup := t.TempDir(), filepath.Join(t.TempDir(), "log")
	log := startBackbone(t, netip.AddrPortFrom(backbonetest.Host(), 0), dir)
	w := newWorldAround(t, log)
	cutOff := w.start("a", bare)
	p := w.login(cutOff, "t")
	cutOff.backbonePath.Hold()
	log.Close()
	snapshot(t, dir, backup)

	unseen := startBackbone(t, netip.AddrPortFrom(backbonetest.Host(), 0), dir)
	if _, err := backbone.NewClient(t.Context(), unseen.Addr().String()).Publish(t.Context(), backbone.Publication{ID: "forgotten", Topic: "t"}); err != nil {
		t.Fatal(err)
	}
	unseen.Close()
	backbonetest.Reboot(t, dir)

	startBackbone(t, log.Addr(), backup)
	cutOff.backbonePath.Break()
	w.publish("t", "after", 1)
	if line := p.read(); line != "ERR messages lost" {
		bug.Errorf("got %q", line)
	}
}

func snapshot(t *testing.T, dir, backup string) {
	if err := os.CopyFS(backup, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	if err := os.Remove(filepath.Join(backup, "jetstream", "$G", "streams", "fanout", "seal")); err != nil {
		t.Fatal(err)
	}
}

// goBackUnseen returns the next line of a subscriber that was cut off while the log took a message, and then went back to a snapshot.
func goBackUnseen(t *testing.T, take func(log *backbone.Server, dir string, snapshot func()) *backbone.Server) string {
	dir, backup := t.TempDir(), filepath.Join(t.TempDir(), "log")
	log := take(startBackbone(t, netip.AddrPortFrom(backbonetest.Host(), 0), dir), dir, func() {
		snapshot(t, dir, backup)
	})
	w := newWorldAround(t, log)
	cutOff, gone := w.start("a", bare), w.start("b", bare)
	p := w.login(cutOff, "t")
	cutOff.backbonePath.Hold()
	w.login(gone).publish("t", "forgotten", 1)
	gone.backbonePath.Close()

	log.Close()
	startBackbone(t, log.Addr(), backup)
	cutOff.backbonePath.Break()
	w.publish("t", "after", 1)
	return p.read()
}

func TestClientsAreToldThatTheBackboneHasLostItsData(t *testing.T) {
	t.Parallel()
	first := startBackbone(t, netip.AddrPortFrom(backbonetest.Host(), 0), t.TempDir())
	w := newWorldAround(t, first)
	a, b := w.start("a", bare), w.start("b", bare)
	moves, stays := w.login(a, "t"), w.login(b, "t")
	before := w.publish("t", "before", 10)
	moves.want(before...)
	stays.want(before...)

	a.backbonePath.Close() // so that it is the target that finds out
	first.Close()
	startBackbone(t, first.Addr(), t.TempDir())
	w.publish("t", "after", 15)
	w.Move(a, w.start("c", bare))
	for _, p := range []*peer{moves, stays} {
		p.want("ERR messages lost")
		p.wantEOF()
	}
	w.login(b, "t").want(w.publish("t", "fresh", 1)...)
}

func TestAClientThatGrowsSlowDuringUnsubIsNotToldUnsubbed(t *testing.T) {
	w := newWorld(t)
	p, watcher := newPeer(t, w.dialNarrow(w.a)), w.login(w.b, "v")
	p.login("t", "u")
	messages := w.flood(64)
	p.send("PUB v read\nUNSUB t\n")
	watcher.wantPrefix("MSG v ")
	w.login(w.a, "barrier")
	w.publish("u", bulk, nearlySlow)
	w.login(w.a, "barrier")
	for line := p.read(); line != "ERR slow"; line = p.read() {
		if line == messages[0] {
			messages = messages[1:]
		} else if line != "PUBBED v 65" {
			t.Fatalf("got %.20q, with %d messages to come", line, len(messages))
		}
	}
}

func TestABacklogThatTheLogHasDiscardedTravels(t *testing.T) {
	for name, move := range map[string]func(*world){
		"move":  func(w *world) { w.Move(w.a, w.b) },
		"abort": func(w *world) { w.Abort(w.a) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorldWith(t, 16<<20, bare)
			p := w.sleeper()
			messages := w.flood(32)
			publisher := w.login(w.start("others", bare))
			for range 18 { // more than the router keeps, too
				publisher.publish("other", bulk, 64)
			}
			w.login(w.a, "barrier")
			move(w)
			p.want(messages...)
			p.wantNoMore("t")
		})
	}
}

// An aging listener's connections arrive as if their PUB had been tried for much longer, if its time has travelled.
type aging struct{ relay.Listener }

type agedConn struct{ relay.Conn }

func (a aging) AcceptConn() (relay.Conn, error) {
	conn, err := a.Listener.AcceptConn()
	return agedConn{conn}, err
}

func (c agedConn) State() []byte {
	state, _ := parseState(c.Conn.State())
	if state.publishingMs == 0 {
		return c.Conn.State()
	}
	state.publishingMs += int64(backbone.PublishTimeout / time.Millisecond)
	return state.encode()
}

// The backbone would have forgotten the first try, and made a second message.
func TestAMoveDoesNotRestartTheRetriesOfAPub(t *testing.T) {
	w := newWorldWith(t, backbone.DefaultRetention, func(ln relay.Listener) relay.Listener { return aging{ln} })
	p, watcher := w.login(w.a), w.login(w.b, "t")
	w.a.backbonePath.Hold()
	p.send("PUB t one\n")
	watcher.want("MSG t 1 one")
	w.Move(w.a, w.b)
	p.want("ERR backbone unavailable")
	watcher.want(p.publish("t", "two", 1)...)
}
