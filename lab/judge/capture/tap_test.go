package capture

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

func TestATapSeesWhatItsGatewaySent(t *testing.T) {
	gateway, client := netnstest.New(t), netnstest.New(t)
	netnstest.Veth(gateway, "eth0", client, "eth0")
	gateway.IP("addr add 192.0.2.1/24 dev eth0", "addr add 192.0.2.9/24 dev eth0")
	gateway.AddAddr("eth0", "2001:db8::1/64")
	client.IP("addr add 192.0.2.2/24 dev eth0")
	client.AddAddr("eth0", "2001:db8::2/64")
	var tap *Tap
	var ln net.Listener
	gateway.Do(func() (err error) {
		if ln, err = net.Listen("tcp", ":7001"); err == nil {
			tap, err = Open("gw1", "eth0", netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1"))
		}
		return err
	})
	defer ln.Close()

	const size = 100_000
	go func() {
		for c, err := ln.Accept(); err == nil; c, err = ln.Accept() {
			_, _ = c.Write(make([]byte, size))
			c.Close()
		}
	}()
	for _, server := range []string{"192.0.2.1:7001", "[2001:db8::1]:7001", "192.0.2.9:7001"} {
		client.Do(func() error {
			c, err := net.Dial("tcp", server)
			if err != nil {
				return err
			}
			t.Cleanup(func() { c.Close() })
			_, err = io.Copy(io.Discard, c)
			return err
		})
	}
	gateway.IP("link del eth0") // as in a power cut, with packets still in the ring

	trace, err := Close([]*Tap{tap})
	if err != nil || trace.Dropped != 0 || len(trace.Flows) != 2 {
		t.Fatalf("%d flows, %d drops, error %v; want a flow from each VIP", len(trace.Flows), trace.Dropped, err)
	}
	for flow, segments := range trace.Flows {
		first, sent := segments[0], segments[0].progress()
		for _, s := range segments {
			sent = sent.merge(s.progress())
		}
		if first.Flags != SYN|ACK || first.Timestamp == 0 || sent.end-first.Seq != 1+size+1 {
			t.Errorf("%v began with %+v and reached %+v; want a SYN-ACK, %d bytes and a FIN", flow, first, sent, size)
		}
	}
	if s := Check(trace, Expectations{}); len(s.Breaches) != 1 || s.Breaches[0].Rule != EarlyFIN || s.Breaches[0].Connections != 2 {
		t.Errorf("got %+v, want the two early FINs", s.Breaches)
	}
}

// A gate's clone of a fenced segment comes in on the link, with the VIP for its source.
func TestATapSeesNothingThatComesInAsItOpens(t *testing.T) {
	gateway, other := netnstest.New(t), netnstest.New(t)
	netnstest.Veth(gateway, "eth0", other, "eth0")
	gateway.IP("addr add 192.0.2.2/24 dev eth0")
	other.IP("addr add 192.0.2.1/24 dev eth0")
	var raw net.Conn
	other.Do(func() (err error) { raw, err = net.Dial("ip4:tcp", "192.0.2.2"); return err })
	defer raw.Close()
	go func() {
		for range 5_000_000 {
			if _, err := raw.Write([]byte{12: 5 << 4, 13: RST, 19: 0}); errors.Is(err, net.ErrClosed) {
				return
			}
		}
	}()
	for range 3 {
		var tap *Tap
		gateway.Do(func() (err error) { tap, err = Open("gw1", "eth0", netip.MustParseAddr("192.0.2.1")); return err })
		if trace, err := Close([]*Tap{tap}); err != nil || len(trace.Flows) > 0 {
			t.Fatalf("it saw %d flows; error %v", len(trace.Flows), err)
		}
	}
}
