package gateway

import (
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/examples/tidewater/backbone"
	"github.com/tidewater/relay/examples/tidewater/fanout"
)

var bulk = strings.Repeat("x", 32<<10-20) // makes a MSG line of nearly 32 KiB

const (
	nearlySlow = fanout.MaxBacklog / (32 << 10)
	farTooSlow = nearlySlow + 48
)

// dialNarrow returns a connection that takes little until it is read from.
func (w *world) dialNarrow(gw *worker) net.Conn {
	conn := w.Dial(gw)
	if err := conn.SetReadBuffer(128 << 10); err != nil {
		w.t.Fatal(err)
	}
	return conn
}

func (w *world) sleeper(gw *worker, topic string) *peer {
	p := newPeer(w.t, w.dialNarrow(gw))
	p.login(topic)
	return p
}

// wantSlow expects the first few messages, and then to be dismissed.
func (p *peer) wantSlow(messages []string) {
	p.t.Helper()
	for i, line := 0, p.read(); line != "ERR slow"; i, line = i+1, p.read() {
		if i == len(messages)-1 || line != messages[i] {
			p.t.Fatalf("line %d is %.40q", i, line)
		}
	}
	p.wantEOF()
}

// flood returns once gw has queued every message for its subscribers.
func (w *world) flood(gw *worker, topic string, times int) []string {
	messages := w.publish(topic, bulk, times)
	w.login(gw, "barrier")
	return messages
}

// A meter counts what a gateway writes.
type meter struct {
	relay.Listener
	written *atomic.Int64
}

type meteredConn struct {
	relay.Conn
	written *atomic.Int64
}

func (m meter) AcceptConn() (relay.Conn, error) {
	conn, err := m.Listener.AcceptConn()
	return meteredConn{conn, m.written}, err
}

func (c meteredConn) Write(p []byte) (int, error) {
	c.written.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func TestABacklogSurvivesMovesWithoutTravelling(t *testing.T) {
	var written atomic.Int64
	w := newWorldWith(t, backbone.DefaultRetention, func(ln relay.Listener) relay.Listener {
		return meter{TCP(ln), &written}
	})
	p := w.sleeper(w.a, "t")
	messages := w.flood(w.a, "t", nearlySlow)
	w.Move(w.a, w.b)
	w.Abort(w.b)
	w.Move(w.b, w.a)
	if written.Load() > 1<<20 {
		t.Errorf("%d bytes were given to a connection that takes none", written.Load())
	}
	p.want(messages...)
	p.wantNoMore("t")
}

func TestASubscriberTooFarBehindIsToldSo(t *testing.T) {
	for name, moves := range map[string]int{"in place": 0, "moving": 3} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			p := w.sleeper(w.a, "t")
			messages := w.flood(w.a, "t", farTooSlow)
			for from, to := w.a, w.b; moves > 0; from, to, moves = to, from, moves-1 {
				p.send("unread input must not cause a reset")
				w.Move(from, to)
			}
			p.wantSlow(messages)
		})
	}
}

func TestSleepersDoNotHoldUpOthers(t *testing.T) {
	w := newWorld(t)
	for range 3 * flusherCount {
		w.sleeper(w.a, "t")
	}
	awake := w.login(w.a, "t")
	publisher := w.login(w.b)
	for range 40 {
		awake.want(publisher.publish("t", bulk, 1)...)
	}
}

func TestASleeperCanStillPublish(t *testing.T) {
	w := newWorld(t)
	p, watcher := w.sleeper(w.a, "t"), w.login(w.b, "u")
	w.flood(w.a, "t", nearlySlow)
	p.send("PING p\nPUB u awake\n")
	if line := watcher.read(); !strings.HasSuffix(line, " awake") {
		t.Errorf("got %q", line)
	}
}

func TestUnsubBehindABacklogMoves(t *testing.T) {
	w := newWorld(t)
	p := w.sleeper(w.a, "t")
	messages := w.flood(w.a, "t", nearlySlow)
	p.send("UNSUB t\n")
	w.Move(w.a, w.b)
	p.want(append(messages, "UNSUBBED t")...)
	p.ping(w.b)
}

func TestAHalfClosedSleeperMoves(t *testing.T) {
	w := newWorld(t)
	p := w.sleeper(w.a, "t")
	messages := w.flood(w.a, "t", nearlySlow)
	p.closeWrite()
	w.Move(w.a, w.b)
	w.Move(w.b, w.a)
	p.want(messages...)
	p.wantEOF()
}

func TestUnreadRepliesHoldBackRequestsButNotMoves(t *testing.T) {
	w := newWorld(t)
	p := w.sleeper(w.a, "t")
	const pings = 40_000
	go p.Write([]byte(p.tally(strings.Repeat("PING p\n", pings)))) //nolint:errcheck // a failure shows as missing replies
	for range 10 {
		w.Move(w.a, w.b)
		w.Move(w.b, w.a)
	}
	for range pings - 1 {
		p.wantPrefix("PONG p ")
	}
	p.want(p.pong(w.a))
}
