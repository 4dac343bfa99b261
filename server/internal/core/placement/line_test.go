package placement_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func dealt(gateways, zones int, buckets uint32) (c placement.Census) {
	var owners []steering.Peer
	for i := range gateways {
		p := steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), Incarnation: 7}
		g := fleet.Gateway{Name: fmt.Sprint("gw", i), Peer: p, Zone: fmt.Sprint(i % zones), Mode: fleet.Serving, Life: fleet.Alive}
		c.Members.Gateways, c.Present, owners = append(c.Members.Gateways, g), append(c.Present, g.Name), append(owners, p)
	}
	c.Holdings = placement.Deal(buckets, owners)
	return c
}

// inheritances checks that each orphan has one successor, and returns what each of those gets.
func inheritances(t *testing.T, c placement.Census, buckets uint32) map[fleet.Gateway]placement.Inheritance {
	all, ownerships, taken, orphans := map[fleet.Gateway]placement.Inheritance{}, c.Ownerships(buckets), map[steering.Bucket]bool{}, 0
	for _, g := range c.Members.Gateways {
		in := c.Inheritance(ownerships, nil, g.Peer, false)
		for _, claim := range in.Claims {
			if taken[claim.Bucket] {
				t.Fatalf("bucket %d has two successors", claim.Bucket)
			}
			taken[claim.Bucket], all[g], orphans = true, in, in.Orphans
		}
	}
	if len(taken) != orphans || orphans == 0 {
		t.Fatalf("%d of %d buckets have a successor", len(taken), orphans)
	}
	return all
}

func TestALostRackIsSpreadOverAllTheSurvivors(t *testing.T) {
	const gateways, lost, buckets = 50, 17, 1 << 17
	c := dealt(gateways, 1, buckets)
	for i := range lost {
		c.Members.Gateways[i].Life = fleet.Dead
	}
	for g, in := range inheritances(t, c, buckets) {
		if load := 1 + float64(len(in.Claims))*gateways/buckets; load > 1.6 || !in.Share {
			t.Errorf("%s has %.2f times its buckets; they are its own share: %t", g.Name, load, in.Share)
		}
	}
}

func TestSuccessorsAreOutsideTheLostZoneIfAnyCanBe(t *testing.T) {
	const buckets = 4096
	c := dealt(9, 3, buckets)
	c.Members.Gateways[0].Life = fleet.Dead
	all := inheritances(t, c, buckets)
	for g := range all {
		if g.Zone == "0" || len(all) != 6 {
			t.Errorf("%s of zone %s is one of %d successors", g.Name, g.Zone, len(all))
		}
	}
	if c.Present = []string{"gw3", "gw6"}; len(inheritances(t, c, buckets)) != 2 {
		t.Error("its own zone does not stand in")
	}
}

// Two censuses may differ on who is in touch.
func TestAShareNeverHasAnotherGatewaysBuckets(t *testing.T) {
	const buckets = 4096
	c := dealt(9, 1, buckets)
	c.Members.Gateways[0].Life = fleet.Dead
	before := inheritances(t, c, buckets)
	c.Present = c.Present[2:]
	for g, in := range inheritances(t, c, buckets) {
		if in.Share != slices.Equal(in.Claims, before[g].Claims) {
			t.Errorf("%s has %d buckets for %d, and calls that its share: %t", g.Name, len(in.Claims), len(before[g].Claims), in.Share)
		}
	}
}

func TestOnlyTheSuccessorsOfOneGatewayAndItsTargetsGoFirst(t *testing.T) {
	const buckets = 1 << 14
	c := dealt(41, 1, buckets)
	c.Members.Gateways[0].Life = fleet.Dead
	successors, turns := inheritances(t, c, buckets), make([]int, 3)
	for _, g := range c.Members.Gateways[1:] {
		turn := placement.Turn(c.Members, c.Holdings[0], g.Peer)
		if turns[turn]++; (turn == 0) != (len(successors[g].Claims) > 0) {
			t.Errorf("%s has turn %d, and inherits %d buckets", g.Name, turn, len(successors[g].Claims))
		}
		if placement.Turn(c.Members, steering.Holdings{Intents: []steering.Intent{{Target: g.Peer}}}, g.Peer) != 0 {
			t.Errorf("%s waits, though it is a target", g.Name)
		}
	}
	if !slices.Equal(turns, []int{16, 16, 8}) {
		t.Errorf("the turns have %v gateways", turns)
	}
}
