package hold_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/proxy/internal/hold"
	"github.com/tidewater/relay/proxy/internal/publish"
)

func (w *world) useLog(addr string) {
	log := backbone.NewClient(w.ctx, addr)
	w.here, w.there, w.publisher = w.newProxy(log), w.newProxy(log), publish.Handler(log, secret)
}

func TestAClientIsToldThatTheLogHasLostMessages(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	start := func(addr netip.AddrPort) *backbone.Server {
		return backbonetest.StartAt(t, addr, t.TempDir(), 1<<24)
	}
	first := start(netip.AddrPortFrom(backbonetest.Host(), 0))
	w.useLog(first.Addr().String())
	c := w.dial("")
	w.publish("news", "before")
	c.expect("before")
	first.Close()
	w.move()
	start(first.Addr())
	c.expectClose(websocket.StatusInternalError, "has lost messages")
}

func TestMessagesThatTheLogHasDiscardedMoveWithTheirClient(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	log := backbonetest.Start(t, 16<<20)
	w.useLog(log)
	c, conn := w.dialRaw()
	w.check(conn.SetReadBuffer(128 << 10))
	const backlog = 20 // more than the sockets hold, and too little more to make it slow
	bulk := strings.Repeat("x", 256<<10)
	for i := range backlog {
		if w.publish("news", bulk); i == backlog/2 {
			c.send("say ") // by the time of that request, the proxy has written what it can
			w.expectHeard("TEXT say  ada")
		}
	}
	for range 70 { // in two formats, so more than the router keeps, too
		w.publish("other", bulk)
	}
	backbonetest.Age(t, log, 16<<20)
	w.dial("") // which waits for the hub
	w.move()
	w.publish("news", "next")
	for range backlog {
		c.equal(len(c.read()), len(bulk))
	}
	c.expect("next")
}
