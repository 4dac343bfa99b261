package endings

import (
	"io"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// Its socket can go to no other host, and its own worker will never accept it. A drain must not keep trying the first.
func TestAClosedListenerPassesOnAClientThatWasResetUnaccepted(t *testing.T) {
	w := &world{Fleet: labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, Buckets: 256, EchoOnly: true}), t: t}
	status, plain := w.MustStatus(), transports[0]
	w.MustRelay("drain", "gw2")
	old := w.listen("gw1", plain)
	old.(interface{ Start() }).Start()
	vips := []netip.Addr{status.VIP4, status.VIP6}
	for _, vip := range vips {
		c := client{tcp: crowd.Dial(t, w.Fleet, netip.AddrPortFrom(vip, plain.port))}
		_, err := io.WriteString(c.tcp, "buy 100")
		w.check(err)
		w.check(c.awaitAcknowledgement())
		w.check(c.tcp.SetLinger(0))
		w.check(c.tcp.Close())
	}
	w.await("the resets to arrive", func() bool {
		return labtest.Run(t, w.Command("gw1", "ss", "-Htn", "sport", "=", ":7150")).Stdout == ""
	})

	far := w.listen("gw2", plain)
	defer far.Close()
	go relay.Serve(far, func(relay.Conn) {}) //nolint:errcheck // it ends with far
	w.MustRelay("undrain", "gw2")
	drain := w.RelayCommand("drain", "gw1")
	w.check(drain.Start())
	w.await("the buckets to move", func() bool {
		var fleet struct{ Gateways []struct{ Buckets int } }
		w.RelayJSON(&fleet, "status")
		return fleet.Gateways[0].Buckets == 0
	})

	next, heard := w.listen("gw1", plain), make(chan string, len(vips))
	defer next.Close()
	go relay.Serve(next, func(c relay.Conn) { //nolint:errcheck // it ends with next
		input, _ := io.ReadAll(c)
		heard <- string(input)
	})
	w.check(old.Close())
	for range vips {
		select {
		case got := <-heard:
			if got != "buy 100" {
				t.Errorf("the next worker read %q", got)
			}
		case <-time.After(patience):
			t.Fatal("no worker got the connection")
		}
	}
	w.check(drain.Wait())
}
