package datapath

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestABucketIsChargedOnlyForWhatItsSocketsReceiveAndSend(t *testing.T) {
	g := detachedGate(t)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		in, out := request(flow), leaving(reply(flow, ack))
		both := map[steering.Bucket]steering.Usage{layout.Bucket(flow): {Bytes: uint64(len(arriving(in)) + len(out)), Packets: 2}}
		for name, c := range map[string]struct {
			setting
			want map[steering.Bucket]steering.Usage
		}{
			"local":          {setting{bucket: local}, both},
			"straggler here": {setting{bucket: forward, flow: &stale}, both},
			"forward":        {setting{bucket: forward}, nil},
			"frozen":         {handoffIn(steering.Frozen), nil},
		} {
			c.apply(t, g, flow)
			_, _, err := run(g.objects.GateIngress, arriving(fromFront.around(in)))
			must(t, err)
			_, _, err = run(g.objects.GateEgress, out)
			must(t, err)
			if got, err := g.Traffic(); err != nil || !maps.Equal(got, c.want) {
				t.Errorf("%s: got %v and error %v, want %v", name, got, err, c.want)
			}
		}
	})
}

// gateOfAllBuckets owns the most that a fleet can have.
func gateOfAllBuckets(t testing.TB) *Gate {
	h := loneHost(t, gateAddr)
	h.config.Layout.Buckets = 1 << 20
	g := h.openGate()
	for b := range steering.Bucket(g.layout.Buckets) {
		g.SetBucket(b, local)
	}
	return g
}

func TestBucketsThatShareARowAreChargedApart(t *testing.T) {
	g, r := gateOfAllBuckets(t), rand.New(rand.NewPCG(1, 2))
	want := map[steering.Bucket]steering.Usage{}
	for len(want) < trafficRow {
		flow := randomFlow(r)
		if b := g.layout.Bucket(flow); b%(1<<trafficBits)/trafficRow == 77 {
			out := leaving(reply(flow, ack))
			for range 2 {
				fate{verdict: pass, counter: "sent"}.check(t, g, g.objects.GateEgress, out)
				want[b] = steering.Usage{Bytes: want[b].Bytes + uint64(len(out)), Packets: want[b].Packets + 1}
			}
		}
	}
	if got, err := g.Traffic(); err != nil || !maps.Equal(got, want) {
		t.Errorf("got %v and error %v, want %v", got, err, want)
	}
}

func BenchmarkReadingTheTrafficOf2000Buckets(b *testing.B) {
	g := gateOfAllBuckets(b)
	for b.Loop() {
		b.StopTimer()
		for bucket := range 2000 {
			g.traffic[bucket].Store(1<<30 | 1<<8 | uint64(bucket%trafficRow))
		}
		b.StartTimer()
		_, err := g.Traffic()
		must(b, err)
	}
}
