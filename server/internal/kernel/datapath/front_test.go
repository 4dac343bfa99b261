package datapath

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/dchest/siphash"
	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// detachedFront sees no packets but the test's own. Its epochs are its buckets' numbers.
func detachedFront(t testing.TB, buckets uint32, egress ...netip.Prefix) (f *Front) {
	h := loneHost(t, frontAddr)
	h.config.Layout.Buckets, h.config.Layout.Egress = buckets, egress
	h.Do(func() (err error) {
		f, err = OpenFront(h.config)
		return err
	})
	t.Cleanup(func() { must(t, f.Close()) })
	for b := range buckets {
		f.Steer(steering.Bucket(b), gateAddr, steering.Epoch(b))
	}
	return f
}

func steered(l steering.Layout, f steering.Flow, packet []byte) fate {
	key := f.Key()
	hash := siphash.Hash(binary.LittleEndian.Uint64(l.HashKey[:]), binary.LittleEndian.Uint64(l.HashKey[8:]), key[:])
	header := tunnel{from: frontAddr, to: gateAddr, port: 0xc000 | uint16(hash>>50), epoch: steering.Epoch(l.Bucket(f))}
	return fate{redirect, "steered_to_owner", arriving(header.around(packet))}
}

func TestFront(t *testing.T) {
	f := detachedFront(t, layout.Buckets)
	var (
		passed    = fate{verdict: pass, counter: "passed"}
		unsteered = fate{verdict: drop, counter: "drop_unsteered"}
		malformed = fate{verdict: drop, counter: "drop_malformed"}
		fragment  = fate{verdict: drop, counter: "drop_fragment"}

		tcp4, tcp6 = request(flow4), request(flow6)
		big4, big6 = tooBig(vip4, reply(flow4, ack)), tooBig(vip6, reply(flow6, ack))
		options    = patched(bytes.Join([][]byte{tcp4[:20], {1, 1, 1, 1}, tcp4[20:]}, nil), 0, 0x46, 0, 0, byte(len(tcp4)+4))
		full       = segment(flow4.Client, flow4.Service, ack, make([]byte, 1460))
		mappedVIP  = vip4.As16()
	)
	for name, c := range map[string]struct {
		packet []byte
		want   fate
	}{
		"TCP over IPv4":           {tcp4, steered(layout, flow4, tcp4)},
		"TCP over IPv6":           {tcp6, steered(layout, flow6, tcp6)},
		"IPv4 options":            {options, steered(layout, flow4, options)},
		"full size":               {full, steered(layout, flow4, full)},
		"too big, IPv4":           {big4, steered(layout, flow4, big4)},
		"too big, IPv6":           {big6, steered(layout, flow6, big6)},
		"not for a VIP":           {reply(flow4, ack), passed},
		"UDP":                     {ipPacket(client4, vip4, layers.IPProtocolUDP, make([]byte, 8)), unsteered},
		"ping":                    {patched(big4, 20, 8, 0), unsteered},
		"too big, about UDP":      {patched(big4, 28+9, 17), unsteered},
		"UDP over IPv6":           {ipPacket(client6, vip6, layers.IPProtocolUDP, make([]byte, 8)), unsteered},
		"ping over IPv6":          {patched(big6, 40, 128), unsteered},
		"neighbour solicitation":  {patched(big6, 40, 135), passed},
		"neighbour advertisement": {patched(big6, 40, 136), passed},
		"too big, about another":  {tooBig(vip4, tcp4), malformed},
		"too big, quote cut":      {big6[:len(big6)-5], malformed},
		"first IPv4 fragment":     {patched(tcp4, 6, 0x20, 0), fragment},
		"last IPv4 fragment":      {patched(tcp4, 6, 0, 1), fragment},
		"IPv6 fragment":           {patched(tcp6, 6, 44), fragment},
		"IPv6 extension":          {patched(tcp6, 6, 60), malformed},
		"IPv6 posing as IPv4":     {patched(tcp6, 24, mappedVIP[:]...), malformed},
		"short IPv4 header":       {patched(tcp4, 0, 0x44), malformed},
		"short TCP header":        {tcp4[:39], malformed},
	} {
		t.Run(name, func(t *testing.T) { c.want.check(t, f, f.objects.FrontIngress, arriving(c.packet)) })
	}

	t.Run("flooded by a switch", func(t *testing.T) {
		passed.check(t, f, f.objects.FrontIngress, frame(net.HardwareAddr{2, 0, 0, 0, 0, 9}, routerMAC, tcp4))
	})
	t.Run("no owner", func(t *testing.T) {
		f.Steer(layout.Bucket(flow4), netip.Addr{}, 5)
		fate{verdict: drop, counter: "drop_no_owner"}.check(t, f, f.objects.FrontIngress, arriving(tcp4))
	})
}

func randomFlow(r *rand.Rand) steering.Flow {
	var a [16]byte
	binary.BigEndian.PutUint64(a[:], r.Uint64())
	binary.BigEndian.PutUint64(a[8:], r.Uint64())
	client, vip := netip.AddrFrom16(a), vip6
	if r.IntN(2) == 0 {
		client, vip = netip.AddrFrom4([4]byte(a[:])), vip4
	}
	return steering.NewFlow(netip.AddrPortFrom(client, uint16(r.Uint32())), netip.AddrPortFrom(vip, uint16(r.Uint32())))
}

func TestFrontHashesLikeTheLayout(t *testing.T) {
	large := layout
	large.Buckets = 1 << 20
	f := detachedFront(t, large.Buckets)
	r := rand.New(rand.NewPCG(1, 2))
	for i := 0; i < 2000 && !t.Failed(); i++ {
		flow := randomFlow(r)
		steered(large, flow, request(flow)).check(t, f, f.objects.FrontIngress, arriving(request(flow)))
	}
}

// BenchmarkFront reports the program's own time, as the kernel measures it, on
// one core. Each packet is run once, since a run changes it, and each is of
// another flow, so that the bucket's route is seldom in the nearest cache.
func BenchmarkFront(b *testing.B) {
	f := detachedFront(b, 1<<20)
	r := rand.New(rand.NewPCG(1, 2))
	var total time.Duration
	for b.Loop() {
		v, took, err := f.objects.FrontIngress.Benchmark(arriving(request(randomFlow(r))), 1, nil)
		if err != nil || verdict(v) != redirect {
			b.Fatalf("verdict %d, error %v", v, err)
		}
		total += took
	}
	b.ReportMetric(float64(total.Nanoseconds())/float64(b.N), "ns/op")
	b.ReportMetric(float64(b.N)/total.Seconds()/1e6, "Mpackets/s")
}

// A leaving front sends its resets there.
func TestAFrontKnowsAPortThatClientsOfEitherFamilyUse(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := detachedFront(t, layout.Buckets)
		steered(layout, flow, request(flow)).check(t, f, f.objects.FrontIngress, arriving(request(flow)))
		if port := f.LastPort(); port != flow.Service.Port() {
			t.Errorf("it has port %d, after a packet to %v", port, flow.Service)
		}
	})
}
