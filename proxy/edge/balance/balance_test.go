package balance

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
)

func weighing(weights ...int) (options []*Option) {
	for i, w := range weights {
		options = append(options, &Option{Addr: netip.MustParseAddrPort(fmt.Sprintf("10.0.1.%d:8080", i+1)), Weight: w})
	}
	return options
}

func client(i int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, byte(i >> 8), byte(i)}) }

// choices counts a pair for each.
func choices(p Policy, options []*Option, n int) (all []int) {
	b := Balancer{Policy: p}
	for i := range n {
		all = append(all, b.Choose(client(i), options))
		options[all[i]].Pairs++
	}
	return all
}

func TestEachPolicyFollowsTheWeights(t *testing.T) {
	const n = 40_000
	for policy, tolerance := range map[Policy]float64{LeastConnections: 0, RoundRobin: 0, Source: n / 100} {
		options := weighing(1, 5, 2)
		choices(policy, options, n)
		for _, o := range options {
			if want := n / 8 * o.Weight; math.Abs(float64(o.Pairs)-float64(want)) > tolerance {
				t.Errorf("%v gave a weight of %d %d clients, want %d", policy, o.Weight, o.Pairs, want)
			}
		}
	}
}

func TestRoundRobinSpreadsAHeavyBackendsTurnsAndIgnoresPairs(t *testing.T) {
	options := weighing(5, 1, 1)
	options[0].Pairs = 1000
	if got := choices(RoundRobin, options, 7); !slices.Equal(got, []int{0, 0, 1, 0, 2, 0, 0}) {
		t.Error(got)
	}
}

func TestBackendsWithEquallyFewTakeTurns(t *testing.T) {
	var b Balancer
	options := weighing(1, 1, 1)
	for i := range 9 {
		if got := b.Choose(client(0), options); got != i%3 {
			t.Fatalf("turn %d went to %d", i, got)
		}
	}
}

func TestASuspectThatKeepsNoPairGetsOnlyItsShare(t *testing.T) {
	var b Balancer
	options, got := weighing(1, 1, 2), 0
	options[0].Suspect = true
	for i := range 400 {
		if chosen := b.Choose(client(i), options); chosen == 0 {
			got++
		} else {
			options[chosen].Pairs++
		}
	}
	if got != 100 {
		t.Error("it was given", got)
	}
}

func TestOnlyALostBackendsClientsChangeWhateverTheOrder(t *testing.T) {
	all := weighing(1, 3, 1, 2)
	rest := []*Option{all[3], all[0], all[1]}
	before, after := choices(Source, all, 5000), choices(Source, rest, 5000)
	for i := range before {
		if before[i] != 2 && all[before[i]] != rest[after[i]] {
			t.Fatalf("%v went from %v to %v", client(i), all[before[i]].Addr, rest[after[i]].Addr)
		}
	}
}

// A release that chose otherwise would split each client's connections for as long as an upgrade lasts.
func TestTheChoiceBySourceIsTheSameInEveryRelease(t *testing.T) {
	if got := fmt.Sprint(choices(Source, weighing(1, 1, 2), 20)); got != "[0 0 1 2 0 2 2 2 1 1 1 0 2 2 2 1 2 2 0 0]" {
		t.Error(got)
	}
}
