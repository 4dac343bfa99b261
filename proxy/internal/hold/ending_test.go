package hold_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// eventually waits for a condition.
func (w *world) eventually(done func() bool) {
	for w.Helper(); !done(); time.Sleep(time.Millisecond) {
		w.check(w.ctx.Err())
	}
}

// takeBackendAway has it drop every request unread. It returns a count of them.
func (w *world) takeBackendAway() *atomic.Int32 {
	dropped := new(atomic.Int32)
	w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
		conn, _, _ := http.NewResponseController(out).Hijack()
		defer dropped.Add(1)
		return conn.Close() == nil
	})
	return dropped
}

// dialRaw also returns the client's socket. The proxy has learnt by then that the backend says to continue.
func (w *world) dialRaw() (client, *net.TCPConn) {
	conn := w.fleet.Dial(w.here)
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}
	ws, _, err := websocket.Dial(w.ctx, "ws://proxy/", &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}}) //nolint:bodyclose // Dial owns it
	w.check(err)
	ws.SetReadLimit(-1)
	w.expectHeard("OPEN  ")
	c := client{w, ws}
	c.echo("first")
	return c, conn
}

const closeFrame = "\x88\x82\x00\x00\x00\x00\x03\xe8"

func TestTheLastMessagesOfAClientThatHasLeftMoveWithIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ last, farewell string }{
		"a close frame": {closeFrame, "CLOSE \x03\xe8 ada"},
		"a FIN":         {"", "DISCONNECT  ada"},
		"half a frame":  {"\x81\x85\x00", "DISCONNECT  ada"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Outage: time.Millisecond}) // which must not discard them
			c, conn := w.dialRaw()
			dropped := w.takeBackendAway()
			c.send("buy 100")
			_, _ = io.WriteString(conn, test.last)
			w.check(conn.CloseWrite())
			w.eventually(func() bool { return dropped.Load() >= 3 })
			w.equal(w.fleet.Count(w.here), 1)
			w.move()
			w.first.Store(nil)
			w.expectHeard("TEXT buy 100 ada")
			if got := <-w.heard; got != test.farewell && got != "DISCONNECT  ada" { // if the outage came first
				t.Errorf("the backend heard %q", got)
			}
			w.eventually(func() bool { return w.fleet.Count(w.here)+w.fleet.Count(w.there) == 0 })
		})
	}
}

// More is sent than one request carries, so some is still in the socket when the connection ends.
func TestEveryAcknowledgedMessageReachesTheBackend(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(client, *net.TCPConn){
		"a reset": func(c client, conn *net.TCPConn) {
			c.check(conn.SetLinger(0))
			c.check(conn.Close())
		},
		"a failed write": func(c client, conn *net.TCPConn) {
			c.check(conn.Close())
			for range 3 {
				c.publish("news", "to nobody")
				time.Sleep(20 * time.Millisecond)
			}
		},
		"a published close": func(c client, _ *net.TCPConn) {
			c.equal(c.post(string(secret), `{"items":[{"channel":"news","ws-message":{"action":"close","code":4001}}]}`), http.StatusOK)
			_, _, _ = c.ws.Read(c.ctx)
		},
		"too long an outage": func(c client, _ *net.TCPConn) { c.expectClose(1011, "cannot be reached") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Outage: 2 * time.Second})
			c, conn := w.dialRaw()
			dropped := w.takeBackendAway()
			message := func(i int) string { return fmt.Sprint(i, strings.Repeat(".", 1000)) }
			for i := range 80 {
				c.send(message(i))
			}
			w.eventually(func() bool { return unacknowledged(conn) == 0 })
			end(c, conn)
			before := dropped.Load()
			w.eventually(func() bool { return dropped.Load() >= before+2 })
			w.equal(w.fleet.Count(w.here), 1) // so a drain waits
			w.first.Store(nil)
			for i := range 80 {
				w.expectHeard("TEXT " + message(i) + " ada")
			}
			<-w.heard
			w.eventually(func() bool { return w.fleet.Count(w.here) == 0 })
		})
	}
}

func TestAProxyThatStopsWaitsUntilTheBackendHasEveryMessage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	proxy, err := hold.New(w.ctx, w.newLog(), w.config)
	w.check(err)
	ln := w.fleet.Listen()
	go func() { _ = proxy.Serve(ln) }()
	w.here = ln
	c, _ := w.dialRaw()
	dropped := w.takeBackendAway()
	c.send("buy 100")
	stopped := make(chan struct{})
	go func() { _, _ = proxy.Stop(w.ctx); close(stopped) }()
	c.expectClose(1001, "")
	w.eventually(func() bool { return dropped.Load() >= 4 })
	w.first.Store(nil)
	<-stopped
	w.equal(len(w.heard), 2)
	w.expectHeard("TEXT buy 100 ada")
}

func TestARequestIsPassedOnThoughItsClientHasLeft(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	w.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
		w.heard <- r.URL.Path
		return true
	})
	for range 20 {
		conn := w.fleet.Dial(w.here)
		_, _ = io.WriteString(conn, "DELETE /order HTTP/1.1\r\nHost: x\r\n\r\n")
		w.check(conn.CloseWrite())
		_, _ = io.Copy(io.Discard, conn)
		w.equal(len(w.heard), 1)
		<-w.heard
	}
}

func unacknowledged(conn *net.TCPConn) (n int) {
	raw, _ := conn.SyscallConn()
	_ = raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.TIOCOUTQ) })
	return n
}
