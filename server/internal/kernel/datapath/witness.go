package datapath

import (
	"fmt"
	"net/netip"
	"unsafe"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// LacksSACK is true unless the gate knows that f has it, which it forgets in time.
// To count on a witness that is none would get this gateway declared dead.
func (g *Gate) LacksSACK(f steering.Flow) bool {
	hash := g.layout.Hash(f)
	return g.sackless[hash>>32%uint64(len(g.sackless))].Load() != ^hash
}

// NoteSACK is for a connection that has it, and whose handshake was elsewhere.
func (g *Gate) NoteSACK(f steering.Flow) {
	hash := g.layout.Hash(f)
	g.sackless[hash>>32%uint64(len(g.sackless))].Store(^hash)
}

// Nominate tells the gate which connections to wake if no front hears it. See bpf/liveness/nudge.h.
func (g *Gate) Nominate(flows []steering.Flow) error {
	var all struct {
		count uint64
		flows [64]steering.FlowKey
	}
	for i, f := range flows[:min(len(flows), len(all.flows))] {
		all.count, all.flows[i] = all.count+1, f.Key()
	}
	if err := g.objects.Nominees.Put(uint32(0), unsafe.Pointer(&all)); err != nil {
		return fmt.Errorf("nominate witnesses: %w", err)
	}
	return nil
}

// Signs returns the strongest sign, since the last call, that each gateway which gets copies is still serving.
func (g *Gate) Signs() (map[netip.Addr]failover.Sign, error) {
	type sighting struct {
		Holder [4]byte
		Sign   failover.Sign
	}
	signs := map[netip.Addr]failover.Sign{}
	err := inBatches(g.objects.Signs, (*ebpf.Map).BatchLookupAndDelete, func(s sighting, _ uint8) {
		holder := netip.AddrFrom4(s.Holder)
		signs[holder] = max(signs[holder], s.Sign)
	})
	return signs, err
}
