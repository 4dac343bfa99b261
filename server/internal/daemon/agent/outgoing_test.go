package agent

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/control/wire"
)

// A stopped target's kernel fills its buffer, and acknowledges the last of that 40 ms later.
func TestAPeerThatReadsNothingIsNoSlowLink(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "H2f")
	for range 50 { // a busy host can miss the moment
		if takenForASlowLink(t) {
			bug.Errorf("the source would keep its connections frozen for another second")
			return
		}
	}
}

func takenForASlowLink(t *testing.T) (slow bool) {
	l, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	o, addr := &outgoing{}, l.Addr().String()
	c, err := o.dial(t.Context(), addr)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	socket, _ := o.sockets.Load(addr)
	to := netip.MustParseAddr("127.0.0.1")
	o.sockets.Store(netip.AddrPortFrom(to, wire.Port).String(), socket)

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	go func() { _, _ = c.Write(make([]byte, 1<<20)) }() // until it is closed
	o.watch(ctx, to, func() { slow = true })
	return slow
}
