//go:build linux

package worker_test

import (
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/internal/workerlink"
)

// dialBoth dials a name that has the address of first, and then that of d's backend.
func (d dialing) dialBoth(first net.Listener) <-chan error {
	done := background(func() error {
		addrs := []netip.AddrPort{netip.MustParseAddrPort(first.Addr().String()), netip.MustParseAddrPort(d.backend.Addr().String())}
		_, err := d.server.(*worker.Conn).Dial(d.t.Context(), addrs)
		return err
	})
	d.expect("dial{request:1 socket:%d backend:%q}", d.id, first.Addr())
	d.send(`dialed{request:1 refusal:NO_ADDRESS reason:"none is of that family"}`)
	d.expectDial(2)
	return done
}

func TestEveryAddressIsTriedThroughTheAgentBeforeAnyFromTheHost(t *testing.T) {
	d := newDialing(t)
	done := d.dialBoth(newBackend(t))
	far := d.grant(2)
	check(t, <-done)
	converse(t, far, relay.Legs(d.server)[0])
}

func TestAnAddressThatOnlyTheHostCanReachIsStillDialled(t *testing.T) {
	d, first := newDialing(t), newBackend(t)
	done := d.dialBoth(first)
	d.send(`dialed{request:2 reason:"no" errno:%d}`, int(syscall.ECONNREFUSED))
	check(t, <-done)
	converse(t, acceptLeg(t, first), relay.Legs(d.server)[0])
}

// A backend that hangs closes none of the legs that a server has given up.
func TestADialWaitsForAClosedLegToEndIfTheGroupIsFull(t *testing.T) {
	t.Parallel()
	d := newDialing(t)
	var far *net.TCPConn
	for request := 1; request <= workerlink.MaxLegs; request++ {
		done := d.dial(t.Context())
		d.expectDial(request)
		far = d.grantAs(request, uint64(100+request))
		check(t, <-done)
		check(t, relay.Legs(d.server)[0].Close())
		wantError(t, readError(far), io.EOF)
	}
	d.server.Stay() // which shortens only the wait for a move
	done := d.dial(t.Context())
	select {
	case err := <-done:
		t.Fatalf("it did not wait: error %v", err)
	case <-time.After(time.Second / 2):
	}
	check(t, far.Close())
	d.expect("closed{socket:%d}", 100+workerlink.MaxLegs)
	d.expectDial(workerlink.MaxLegs + 1)
	far = d.grant(workerlink.MaxLegs + 1)
	check(t, <-done)
	converse(t, far, relay.Legs(d.server)[0])
}
