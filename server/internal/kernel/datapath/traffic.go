package datapath

import (
	"net/netip"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// Traffic returns what each bucket has carried since the last call, even one by
// an earlier process. Idle buckets are left out. A packet that races with the
// call may be missed, or charged to another bucket.
func (g *Gate) Traffic() (map[steering.Bucket]steering.Usage, error) {
	used := map[steering.Bucket]steering.Usage{}
	err := inBatches(g.objects.Traffic, (*ebpf.Map).BatchLookupAndDelete, func(b steering.Bucket, u steering.Usage) { used[b] = u })
	return used, err
}

// ActiveHolders returns the gateways that have been sent copies since the last call, and whose
// clients' acknowledgements suggest that they are still sending. Anybody can forge that.
func (g *Gate) ActiveHolders() ([]netip.Addr, error) { return takeHolders(g.objects.ActiveHolders) }

// ProvenHolders returns those that a client has proved to be sending. See bpf/witness.h.
func (g *Gate) ProvenHolders() ([]netip.Addr, error) { return takeHolders(g.objects.ProvenHolders) }

func takeHolders(m *ebpf.Map) (holders []netip.Addr, err error) {
	err = inBatches(m, (*ebpf.Map).BatchLookupAndDelete, func(addr [4]byte, _ uint8) {
		holders = append(holders, netip.AddrFrom4(addr))
	})
	return holders, err
}
