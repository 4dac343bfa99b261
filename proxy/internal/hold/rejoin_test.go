package hold_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/proxy/internal/hold"
	"github.com/tidewater/relay/proxy/internal/publish"
)

// A farDialer's connections are late with all that they read, once it has been set.
type farDialer struct{ atomic.Bool }

func (d *farDialer) Dial(network, addr string) (net.Conn, error) {
	conn, err := net.Dial(network, addr)
	return farConn{conn, d}, err
}

type farConn struct {
	net.Conn
	far *farDialer
}

func (c farConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.far.Load() {
		time.Sleep(150 * time.Millisecond)
	}
	return n, err
}

// The second proxy is far from the log, and has yet to hear of the message.
func TestAChannelThatIsJoinedAgainAfterAMoveRepeatsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	addr, far := backbonetest.Start(t, 1<<28), new(farDialer)
	log := backbone.NewClient(w.ctx, addr)
	w.here, w.there, w.publisher = w.newProxy(log), w.newProxy(backbone.NewClient(w.ctx, addr, nats.SetCustomDialer(far))), publish.Handler(log, secret)
	c := w.dial("")
	c.echo("first")
	far.Store(true)
	w.publish("news", "goal")
	c.expect("goal")
	c.control(`{"type":"unsubscribe","channel":"news"}`)
	w.move()
	c.control(`{"type":"subscribe","channel":"news"}`)
	far.Store(false)
	w.publish("news", "next")
	c.expect("next")
}
