package endings

import (
	"errors"
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// Its own worker will never accept it. It may go to the drain's target, or to the next worker here.
func TestAClosedListenerPassesOnAClientThatWasResetUnaccepted(t *testing.T) {
	w := &world{Fleet: labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, Buckets: 256, EchoOnly: true}), t: t}
	status, plain := w.MustStatus(), transports[0]
	w.MustRelay("drain", "gw2")
	old := w.listen("gw1", plain)
	old.(interface{ Start() }).Start()
	vips := []netip.Addr{status.VIP4, status.VIP6}
	unheard := map[string]bool{}
	for _, vip := range vips {
		c := client{tcp: crowd.Dial(t, w.Fleet, netip.AddrPortFrom(vip, plain.port))}
		unheard[c.tcp.LocalAddr().String()+" buy 100"] = true
		_, err := io.WriteString(c.tcp, "buy 100")
		w.check(err)
		w.check(c.awaitAcknowledgement())
		w.check(c.tcp.SetLinger(0))
		w.check(c.tcp.Close())
	}
	w.await("the resets to arrive", func() bool {
		return labtest.Run(t, w.Command("gw1", "ss", "-Htn", "sport", "=", ":7150")).Stdout == ""
	})

	far, heard := w.listen("gw2", plain), make(chan string, 2*len(vips))
	hear := func(c relay.Conn) {
		input, err := io.ReadAll(c)
		if errors.Is(err, relay.ErrMoving) {
			c.Unread(input)
			_ = c.Handoff(nil)
			return
		}
		heard <- c.RemoteAddr().String() + " " + string(input)
	}
	defer far.Close()
	go relay.Serve(far, hear) //nolint:errcheck // it ends with far
	w.MustRelay("undrain", "gw2")
	drain := w.RelayCommand("drain", "gw1")
	w.check(drain.Start())
	w.await("the buckets to move", func() bool {
		var fleet struct{ Gateways []struct{ Buckets int } }
		w.RelayJSON(&fleet, "status")
		return fleet.Gateways[0].Buckets == 0
	})

	next := w.listen("gw1", plain)
	defer next.Close()
	go relay.Serve(next, hear) //nolint:errcheck // it ends with next
	w.check(old.Close())
	for range vips {
		select {
		case got := <-heard:
			if !unheard[got] {
				t.Errorf("a worker read %q, which is wrong or was read before", got)
			}
			delete(unheard, got)
		case <-time.After(patience):
			t.Fatal("no worker got the connection")
		}
	}
	if w.check(drain.Wait()); len(heard) > 0 {
		t.Errorf("a worker read %q again", <-heard)
	}
}
