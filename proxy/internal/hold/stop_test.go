package hold_test

import (
	"context"
	"sync"
	"testing"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// A proxy whose log has been replaced stops while it is still listening, and its clients come straight back.
func TestAProxyStopsThoughItsClientsReconnect(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	proxy, err := hold.New(w.ctx, w.newLog(), w.config)
	w.check(err)
	ln := w.fleet.Listen()
	go func() { _ = proxy.Serve(ln) }()
	w.here = ln
	ctx, cancel := context.WithTimeout(w.ctx, patience)
	var clients sync.WaitGroup
	for range 4 {
		ws := w.dial("").ws
		clients.Go(func() {
			for err := error(nil); err == nil; ws, _, err = websocket.Dial(ctx, "ws://"+ln.Addr().String(), nil) { //nolint:bodyclose // Dial owns it
				_, _, _ = ws.Read(ctx)
				_ = ws.CloseNow()
			}
		})
	}
	if _, _ = proxy.Stop(ctx); ctx.Err() != nil {
		t.Error("it stopped only when they gave up")
	}
	cancel()
	clients.Wait()
}
