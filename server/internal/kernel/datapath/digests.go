package datapath

import (
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// digests sums each gateway's buckets as they are steered.
type digests struct {
	mu    sync.Mutex
	sums  map[uint32]uint64 // by a route's peer; nil before the first scan
	heard uint64            // how many claims the kernel had taken by itself, before the last scan
}

// Digests returns a function that sums up the claims by which this front now steers
// to a gateway, or gives zero if there are none. A gate learns from it that it has no successor.
func (f *Front) Digests() func(gateway netip.Addr) uint64 {
	d := &f.digests
	d.mu.Lock()
	defer d.mu.Unlock()
	if heard, err := f.counter(uint32(frontCounterCLAIMS_HEARD)); err != nil || d.sums == nil || heard != d.heard {
		d.sums, d.heard = map[uint32]uint64{}, heard
		for b := range f.buckets {
			route := f.buckets[b].Load()
			d.sums[uint32(route)] += digest(steering.Bucket(b), route)
		}
	}
	sums := maps.Clone(d.sums)
	return func(gateway netip.Addr) uint64 {
		return sums[uint32(packRoute(steering.Route{Kind: steering.Forward, Peer: gateway}))]
	}
}

func (d *digests) replace(buckets []atomic.Uint64, b steering.Bucket, route uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if old := buckets[b].Swap(route); d.sums != nil {
		d.sums[uint32(old)] -= digest(b, old)
		d.sums[uint32(route)] += digest(b, route)
	}
}

func digest(b steering.Bucket, route uint64) uint64 {
	mixed := (route>>32<<32 | uint64(b)) * 0x9e3779b97f4a7c15
	return (mixed ^ mixed>>32) * 0x9e3779b97f4a7c15
}
