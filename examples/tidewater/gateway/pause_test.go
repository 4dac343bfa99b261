package gateway

import (
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout/backbone"
)

type wrapping struct {
	relay.Listener
	wrap func(relay.Conn) relay.Conn
}

func (l wrapping) AcceptConn() (relay.Conn, error) {
	conn, err := l.Listener.AcceptConn()
	return l.wrap(conn), err
}

// A frozenConn has the state that it would have if it had been saved six minutes ago.
type frozenConn struct{ relay.Conn }

func (c frozenConn) State() []byte {
	state, _ := parseState(c.Conn.State())
	if state.publishingSinceMs == 0 {
		return c.Conn.State()
	}
	state.publishingSinceMs -= (6 * time.Minute).Milliseconds()
	return state.encode()
}

func TestALongHandoffCountsTowardsTheRetriesOfAPub(t *testing.T) {
	w := newWorldWith(t, backbone.DefaultRetention, func(ln relay.Listener) relay.Listener {
		return wrapping{ln, func(c relay.Conn) relay.Conn { return frozenConn{c} }}
	})
	p, watcher := w.login(w.a), w.login(w.b, "t")
	w.a.backbonePath.Hold()
	p.send("PUB t one\n")
	watcher.want("MSG t 1 one")
	w.Move(w.a, w.b)
	p.want("ERR backbone unavailable")
	watcher.want(p.publish("t", "two", 1)...)
}

// A pausedConn's first deadline has passed before it is read, as after a long pause of its process.
type pausedConn struct {
	relay.Conn
	first sync.Once
}

func (c *pausedConn) SetReadDeadline(t time.Time) error {
	c.first.Do(func() { t = time.Unix(1, 0) })
	return c.Conn.SetReadDeadline(t)
}

func TestAPauseOfTheWorkerDoesNotUseUpTheTimeToLogIn(t *testing.T) {
	w := newWorldWith(t, backbone.DefaultRetention, func(ln relay.Listener) relay.Listener {
		return wrapping{ln, func(c relay.Conn) relay.Conn { return &pausedConn{Conn: c} }}
	})
	w.login(w.a).ping(w.a)
}

func TestAClientThatNeverLogsInIsClosed(t *testing.T) {
	w := newWorld(t)
	server, err := New(t.Context(), "c", w.backbone, w.auth.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	server.loginTimeout = 100 * time.Millisecond
	gw := &worker{Listener: w.ListenWith(Listening)}
	go server.Serve(gw.Listener) //nolint:errcheck // ends with the fleet
	w.dial(gw).wantEOF()
}
