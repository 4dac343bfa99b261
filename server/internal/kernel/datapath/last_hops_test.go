package datapath

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// forwarded has the hop limit that one router leaves. A front does not check IPv4's sum.
func forwarded(flow steering.Flow) []byte {
	if flow.Client.Addr().Is4() {
		return patched(request(flow), 8, 63)
	}
	return patched(request(flow), 7, 63)
}

func TestAFrontNotesTheRoutersThatSendToItAndNoHost(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := detachedFront(t, layout.Buckets)
		hopsAfter := func(packet []byte) []LastHop {
			_, _, err := f.objects.FrontIngress.Test(arriving(packet))
			must(t, err)
			hops, err := f.LastHops()
			must(t, err)
			return hops
		}
		if hops := hopsAfter(request(flow)); len(hops) > 0 {
			t.Errorf("a host on the link is taken for a router: %+v", hops)
		}
		addr := netip.MustParseAddr("10.0.0.1")
		must(t, f.NameHop(routerMAC, addr))
		hops := hopsAfter(forwarded(flow))
		if len(hops) != 1 || !bytes.Equal(hops[0].LinkAddr, routerMAC) || hops[0].Addr != addr || hops[0].To != flow.Service.Addr() || hops[0].Ago > time.Minute {
			t.Errorf("it has noted %+v", hops)
		}
	})
}

// BenchmarkNotingTheRouter compares a packet that a router has forwarded with one that is not noted.
func BenchmarkNotingTheRouter(b *testing.B) {
	flow := randomFlow(rand.New(rand.NewPCG(1, 2)))
	for name, packet := range map[string][]byte{"host": request(flow), "router": forwarded(flow)} {
		b.Run(name, func(b *testing.B) {
			f := detachedFront(b, layout.Buckets)
			var total time.Duration
			for b.Loop() {
				_, took, err := f.objects.FrontIngress.Benchmark(arriving(packet), 1, nil)
				if err != nil {
					b.Fatal(err)
				}
				total += took
			}
			b.ReportMetric(float64(total.Nanoseconds())/float64(b.N), "ns/op")
		})
	}
}
