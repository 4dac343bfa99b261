package placement_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// evacuate has every source plan from the loads as they were before anything moved. Each has
// yet to hear of a few of the others. It returns the fullest target and the moves, against the ideal.
func evacuate(random *rand.Rand, gateways, warned, empty, unheardOf int) (fullest, moves float64) {
	const buckets = 256
	var addrs []netip.Addr
	before, after, total := map[netip.Addr]int{}, map[netip.Addr]int{}, 0
	for i, n := range random.Perm(gateways) {
		addr := netip.AddrFrom4([4]byte{10, 0, byte(n / 250), byte(n % 250)})
		if addrs = append(addrs, addr); i < gateways-empty {
			before[addr] = buckets * (27 + random.IntN(7))
		}
		after[addr], total = before[addr], total+before[addr]
	}
	first, second := 0, 0
	for _, self := range addrs[:warned] {
		sources, candidates := []netip.Addr{self}, slices.Clone(addrs[warned:])
		for _, other := range addrs[:warned] {
			if other != self && random.IntN(warned) < unheardOf {
				candidates = append(candidates, other)
			} else if other != self {
				sources = append(sources, other)
			}
		}
		var targets []placement.Target
		sharers := placement.Share(self, sources, candidates)
		for _, addr := range candidates {
			if sharers[addr] > 0 {
				targets = append(targets, placement.Target{Peer: steering.Peer{Addr: addr}, Conns: before[addr], Sharers: sharers[addr]})
			}
		}
		for _, b := range placement.Spread(slices.Repeat([]steering.Load{{Conns: before[self] / buckets}}, buckets), targets, 32) {
			if first, after[b.Target.Addr] = first+b.Conns, after[b.Target.Addr]+b.Conns; slices.Contains(addrs[:warned], b.Target.Addr) {
				second += b.Conns
			}
		}
	}
	for _, addr := range addrs[warned:] {
		fullest = max(fullest, float64(after[addr]*(gateways-warned)+second)/float64(total))
	}
	return fullest, float64(first+second) / float64(first)
}

func TestDrainsWithNoLeaderFillAFleetEvenly(t *testing.T) {
	for _, c := range []struct{ gateways, warned, empty, unheardOf int }{
		{500, 84, 0, 0}, {500, 167, 0, 0}, {500, 84, 0, 2}, {500, 167, 0, 4}, {500, 84, 10, 0}, {500, 167, 10, 0}, {9, 3, 1, 0}, {50, 17, 2, 0},
	} {
		for seed := range uint64(3) {
			fullest, moves := evacuate(rand.New(rand.NewPCG(seed, 0)), c.gateways, c.warned, c.empty, c.unheardOf)
			if t.Logf("%+v: the fullest has %.3f times the mean, after %.3f moves each", c, fullest, moves); fullest > 1.1 || moves >= 1.1 {
				t.Fail()
			}
		}
	}
}

func TestTheFullestBucketsAreSavedFirst(t *testing.T) {
	empty, small, flooded, large := steering.Load{}, steering.Load{Conns: 3}, steering.Load{Conns: 40, Strays: 4000}, steering.Load{Conns: 30}
	if got := placement.Fullest([]steering.Load{empty, small, flooded, large}); !slices.Equal(got, []steering.Load{large, small, flooded}) {
		t.Errorf("got %v", got)
	}
	if len(placement.Fullest([]steering.Load{empty})) != 1 {
		t.Error("the empty ones never go")
	}
}
