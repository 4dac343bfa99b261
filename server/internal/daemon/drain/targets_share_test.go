package drain

import (
	"maps"
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Each of 84 drains of 500 has had a third of its handoffs fail, and plans from the same loads as the others.
func TestDrainsThatTargetsHaveFailedStillFillTheFleetEvenly(t *testing.T) {
	const gateways, warned, buckets = 500, 84, 2048
	all, has := make([]fleet.Gateway, gateways), map[steering.Peer]int{}
	for i := range all {
		all[i] = fleet.Gateway{Peer: steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), Incarnation: 7}, Life: fleet.Alive, Mode: fleet.Serving}
		if has[all[i].Peer] = buckets; i < warned {
			all[i].Mode = fleet.Draining
		}
	}
	records := make([]placement.Record, warned)
	for round := range 2 {
		probed := maps.Clone(has)
		for i, source := range all[:warned] {
			op, others := &Operation{self: source.Addr, isDrain: true, record: records[i]}, slices.Delete(slices.Clone(all), i, i+1)
			var s survey
			s.candidates, _ = op.candidates(others)
			sharers := op.narrow(&s, others)
			var targets []placement.Target
			for _, g := range s.candidates {
				targets = append(targets, placement.Target{Peer: g.Peer, Buckets: probed[g.Peer], Sharers: sharers[g.Addr]})
			}
			records[i] = placement.Record{}
			for _, b := range placement.Spread(make([]steering.Load, has[source.Peer]), targets, grain) {
				if round == 0 && int(b.Target.Addr.As4()[3])%3 == i%3 {
					records[i].Note(b.Target, true)
				} else {
					has[source.Peer], has[b.Target] = has[source.Peer]-len(b.Buckets), has[b.Target]+len(b.Buckets)
				}
			}
		}
	}
	fullest := float64(slices.Max(slices.Collect(maps.Values(has)))*(gateways-warned)) / (gateways * buckets)
	if t.Logf("the fullest has %.2f times the mean", fullest); fullest > 1.1 {
		t.Fail()
	}
}
