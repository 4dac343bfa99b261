package datapath

import "github.com/tidewater/relay/server/internal/core/steering"

// From bpf/gate/meter.h.
const trafficBits, trafficRow = 17, 8

// Traffic returns what each bucket has carried since the last call, even one by an earlier process. Idle buckets are left out.
func (g *Gate) Traffic() (map[steering.Bucket]steering.Usage, error) {
	used := map[steering.Bucket]steering.Usage{}
	for i := range g.traffic {
		if g.traffic[i].Load() == 0 {
			continue
		}
		word := g.traffic[i].Swap(0)
		tag := int(uint8(word))
		b := steering.Bucket(tag/trafficRow<<trafficBits + i/trafficRow*trafficRow + tag%trafficRow)
		sum := used[b] // it may have taken a second word while the row was being emptied
		used[b] = steering.Usage{Bytes: sum.Bytes + word>>30, Packets: sum.Packets + word>>8&(1<<22-1)}
	}
	return used, nil
}
