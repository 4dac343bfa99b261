package hold_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// outlast waits until the proxy has tried a backend that is away several times more.
func (w *world) outlast(dropped *atomic.Int32) {
	w.Helper()
	before := dropped.Load()
	w.eventually(func() bool { return dropped.Load() >= before+4 })
}

func TestTheBackendIsToldOfAnEndHoweverLongItWasAway(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		end      func(*net.TCPConn)
		farewell string
	}{
		"a close frame": {func(c *net.TCPConn) { _, _ = io.WriteString(c, closeFrame); _ = c.CloseWrite() }, "CLOSE \x03\xe8 ada"},
		"a FIN":         {func(c *net.TCPConn) { _ = c.CloseWrite() }, "DISCONNECT  ada"},
		"a reset":       {func(c *net.TCPConn) { _, _ = c.SetLinger(0), c.Close() }, "DISCONNECT  ada"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Outage: time.Millisecond})
			_, conn := w.dialRaw()
			dropped := w.takeBackendAway()
			test.end(conn)
			w.outlast(dropped)
			w.equal(w.fleet.Count(w.here), 1) // so a drain moves it, or waits
			w.first.Store(nil)
			w.expectHeard(test.farewell)
			w.eventually(func() bool { return w.fleet.Count(w.here) == 0 })
		})
	}
}

func TestAProxyThatStopsWaitsUntilTheBackendIsToldOfEveryEnd(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Outage: time.Millisecond})
	c, _ := w.dialRaw()
	dropped := w.takeBackendAway()
	stopped := make(chan struct{})
	go func() { _, _ = w.proxies[0].Stop(w.ctx); close(stopped) }()
	c.expectClose(1001, "")
	w.outlast(dropped)
	w.first.Store(nil)
	<-stopped
	w.equal(len(w.heard), 1)
	w.expectHeard("CLOSE \x03\xe9 ada")
}

func TestTheBackendIsToldOfAWebSocketThatFailedToOpenHoweverLongItWasAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Outage: time.Millisecond})
	w.dial("")
	away := make(chan *atomic.Int32, 1)
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		_, _ = io.Copy(io.Discard, r.Body)
		away <- w.takeBackendAway()
		_, _ = io.WriteString(out, "OPEN\r\n")
		return true
	})
	_, _ = io.WriteString(w.fleet.Dial(w.here), "GET / HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nSec-WebSocket-Key: x\r\n\r\n") // which lacks a version
	w.outlast(<-away)
	w.first.Store(nil)
	w.expectHeard("DISCONNECT  ")
}

func TestAStopThatIsCalledOffHasGivenUpNothing(t *testing.T) {
	t.Parallel()
	for _, owed := range [][]string{nil, {"buy 100"}} {
		w := newWorld(t, hold.Config{})
		c, _ := w.dialRaw()
		dropped := w.takeBackendAway()
		for _, message := range owed {
			c.send(message)
		}
		ctx, callOff := context.WithCancel(w.ctx)
		stopped := make(chan error, 1)
		go func() { _, err := w.proxies[0].Stop(ctx); stopped <- err }()
		c.expectClose(1001, "")
		w.outlast(dropped)
		callOff()
		w.equal(<-stopped, context.Canceled)
		w.first.Store(nil)
		for _, message := range owed {
			w.expectHeard("TEXT " + message + " ada")
		}
		w.expectHeard("CLOSE \x03\xe9 ada")
	}
}

func TestAProxyThatStopsWaitsWhileTheBackendKeepsTakingEnds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	var clients []client
	for range 20 {
		c, _ := w.dialRaw()
		clients = append(clients, c)
	}
	var one sync.Mutex
	w.intercept(func(http.ResponseWriter, *http.Request) bool {
		one.Lock()
		defer one.Unlock()
		time.Sleep(time.Second / 2)
		return false
	})
	told := make(chan int, 1)
	go func() { _, _ = w.proxies[0].Stop(w.ctx); told <- len(w.heard) }()
	for _, c := range clients {
		c.expectClose(1001, "")
	}
	w.equal(<-told, len(clients))
}

func TestAResetClientOfARouteThatStaysAwayHoldsNoDrain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Outage: time.Millisecond})
	_, conn := w.dialRaw()
	dropped := w.takeBackendAway()
	_, _ = conn.SetLinger(0), conn.Close()
	w.outlast(dropped)
	w.fleet.Move(w.here, w.there)
	w.equal(w.fleet.Count(w.there), 1)
	w.first.Store(nil)
	w.expectHeard("DISCONNECT  ada") // which is all that it was kept for
	w.eventually(func() bool { return w.fleet.Count(w.there) == 0 })
}

func TestAProxyThatStopsPassesWhatItOwesToAnother(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience, Outage: time.Hour})
	c, _ := w.dialRaw()
	dropped := w.takeBackendAway()
	c.send("buy 100")
	w.outlast(dropped)
	stopped := make(chan error, 1)
	go func() { _, err := w.proxies[0].Stop(w.ctx); stopped <- err }()
	c.expectClose(1001, "")
	w.move()
	w.check(<-stopped)
	w.first.Store(nil)
	w.expectHeard("TEXT buy 100 ada")
	w.expectHeard("CLOSE \x03\xe9 ada")
}
