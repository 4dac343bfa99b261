package placement_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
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

// deal plans until every orphan has one successor, and returns the shares and how many plans that took.
func deal(t testing.TB, c *placement.Census, buckets uint32) (shares []*placement.Inheritance, plans int) {
	for taken := map[steering.Bucket]bool{}; ; plans++ {
		d := c.NewDealer(c.Ownerships(buckets), nil)
		if d.DealOrphans(nil); d.Orphans == 0 {
			return shares, plans
		} else if len(d.Shares) == 0 {
			t.Fatalf("%d buckets have no successor", d.Orphans)
		}
		for _, share := range d.Shares {
			for _, claim := range share.Claims {
				if taken[claim.Bucket] || len(share.Parties) > placement.MaxParties {
					t.Fatalf("bucket %d has two successors, or its share has too many parties: %d", claim.Bucket, len(share.Parties))
				}
				taken[claim.Bucket] = true
			}
			h := &c.Holdings[slices.Index(c.Members.Gateways, share.To)]
			h.Inherited, shares = slices.Concat(h.Inherited, share.Claims), append(shares, share)
		}
	}
}

func lose(gateways, lost, zones int, buckets uint32) placement.Census {
	c := dealt(gateways, zones, buckets)
	for i := range lost {
		c.Members.Gateways[i].Life = fleet.Dead
	}
	return c
}

func TestALostRackIsSpreadOverAllTheSurvivors(t *testing.T) {
	const buckets = 1 << 18
	for _, size := range []struct{ gateways, lost, plans int }{{50, 17, 1}, {500, 84, 1}, {500, 170, 1}, {100, 97, 2}} {
		c := lose(size.gateways, size.lost, 1, buckets)
		shares, plans := deal(t, &c, buckets)
		for _, h := range c.Holdings[size.lost:] {
			if load := float64((len(h.Claims)+len(h.Inherited))*(size.gateways-size.lost)) / buckets; load > 1.05 {
				t.Fatalf("%+v: %v has %.2f times the mean", size, h.Owner, load)
			}
		}
		// A successor paces its resets only if it sees the clients of several.
		if plans != size.plans || slices.ContainsFunc(shares, func(s *placement.Inheritance) bool { return len(s.Parties) < 2 }) {
			t.Errorf("%+v: it took %d plans, or some successor has only one gateway's buckets", size, plans)
		}
	}
}

func BenchmarkDealingASixth(b *testing.B) {
	for _, gateways := range []int{500, 2000} {
		b.Run(fmt.Sprint(gateways), func(b *testing.B) {
			c := lose(gateways, (gateways+5)/6, 1, 1<<20)
			for b.Loop() {
				c.NewDealer(c.Ownerships(1<<20), nil).DealOrphans(nil)
			}
		})
	}
}

func TestOneGatewayHasSixteenSuccessors(t *testing.T) {
	c := lose(41, 1, 1, 1<<14)
	if shares, _ := deal(t, &c, 1<<14); len(shares) != 16 {
		t.Errorf("it has %d", len(shares))
	}
}

func TestSuccessorsAreOutsideTheLostZoneIfAnyCanBe(t *testing.T) {
	const buckets = 4096
	c := lose(9, 1, 3, buckets)
	shares, _ := deal(t, &c, buckets)
	for _, share := range shares {
		if g := share.To; g.Zone == "0" || len(shares) != 6 {
			t.Errorf("%s of zone %s is one of %d successors", g.Name, g.Zone, len(shares))
		}
	}
	c = lose(9, 1, 3, buckets)
	c.Present = []string{"gw3", "gw6"}
	if shares, _ := deal(t, &c, buckets); len(shares) != 2 {
		t.Error("its own zone does not stand in")
	}
}

func TestAShareDependsOnThoseWhoHadOrExpectedItsBuckets(t *testing.T) {
	for want, events := range map[string]func(*census){
		"gw2 [gw1] false":     func(c *census) { c.silence(1) },
		"gw2 [gw1 gw3] false": func(c *census) { c.intend(3); c.silence(1); c.silence(3) },
		"gw3 [gw1 gw3] true":  func(c *census) { c.intend(3); c.silence(1) },
		"gw1 [gw1 gw3] true":  func(c *census) { c.intend(3); c.kill(3) },
		"gw1 [] true":         func(c *census) { c.Holdings, c.Adopting = nil, true },
	} {
		c := newCensus(3)
		events(c)
		d := c.NewDealer(c.Ownerships(1), c.silenced)
		d.DealOrphans(nil)
		if got := fmt.Sprint(d.Shares[0].To.Name, " ", d.Shares[0].Parties, d.Shares[0].Involved); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestABucketGoesIntoOneShare(t *testing.T) {
	c := newCensus(3)
	d := c.NewDealer(c.Ownerships(1), nil)
	for _, rescuer := range []int{2, 3} {
		d.Give(handoff.Owner{Claim: steering.Claim{Epoch: 6}, Peer: gw(rescuer)})
	}
	if len(d.Shares) != 1 || !d.Shares[0].Involved {
		t.Errorf("the shares are %+v", d.Shares)
	}
}

func TestAnOverdueShareIsDealtAgainOnlyOnceItsSuccessorCanResetNobody(t *testing.T) {
	c := newCensus(3)
	c.kill(1)
	c.Holdings = append(c.Holdings, steering.Holdings{Owner: gw(2), Inherited: []steering.Claim{{Epoch: 6}}})
	overdue, _ := c.Untaken(c.Ownerships(1))
	if laggards := c.Laggards(overdue); len(laggards) != 1 || laggards[0].Peer != gw(2) {
		t.Fatalf("%v would be bypassed", laggards)
	}
	c.bypass(2)
	for shares, silenced := range [][]steering.Peer{nil, c.silenced} {
		d := c.NewDealer(c.Ownerships(1), silenced)
		if d.DealOrphans(overdue); len(d.Shares) != shares {
			t.Errorf("with %v silenced, the shares are %+v", silenced, d.Shares)
		}
	}
}

// The fronts steer there already, so to bypass it would move connections unasked.
func TestAClaimThatOnlyRaisesItsMakersOwnIsNeverOverdue(t *testing.T) {
	c := newCensus(2)
	c.Holdings[0].Inherited = []steering.Claim{{Epoch: 7}}
	if untaken, _ := c.Untaken(c.Ownerships(1)); len(untaken) > 0 {
		t.Errorf("%+v is waiting", untaken)
	}
}

func TestAReturningGatewayIsDealtOnlyWhatItHasLost(t *testing.T) {
	c := newCensus(2)
	c.succeedFirst()
	c.kill(2)
	c.Holdings[0].Claims = append(c.Holdings[0].Claims, steering.Claim{Bucket: 1, Epoch: 5})
	d := c.NewDealer(c.Ownerships(2), nil)
	if d.DealOrphans(nil); len(d.Shares) != 1 || !slices.Equal(d.Shares[0].Claims, []steering.Claim{{Epoch: 7}}) {
		t.Errorf("the shares are %+v", d.Shares)
	}
}

// The fronts steer to the dead until it is taken.
func TestAClaimThatRaisesABeatenOneCanBeOverdue(t *testing.T) {
	c := newCensus(2)
	c.succeedFirst()
	c.kill(2)
	c.Holdings[0].Inherited = []steering.Claim{{Epoch: 7}}
	if untaken, _ := c.Untaken(c.Ownerships(1)); len(untaken) != 1 {
		t.Errorf("%+v is waiting", untaken)
	}
}

func TestThePlannersAreFewAndSpreadOverTheZones(t *testing.T) {
	m := dealt(100, 1, 128).Members
	for i, zone := range []string{"a", "a", "a", "b", "c", "c"} {
		m.Fronts = append(m.Fronts, fleet.Front{Addr: netip.AddrFrom4([4]byte{10, 1, 0, byte(i)}), Zone: zone, Mode: fleet.Serving})
	}
	m.Fronts[4].Mode = fleet.Drained
	before, others := placement.Planners(m)
	if got := fmt.Sprint(before[:3]); got != "[{10.1.0.0 true} {10.1.0.3 true} {10.1.0.5 true}]" || len(before) != 19 || len(others) != 84 {
		t.Fatalf("the planners are %v", before)
	}
	m.Gateways[before[3].Addr.As4()[3]].Unheard = 1
	if after, _ := placement.Planners(m); !slices.Equal(after[3:], append(before[4:], others[0])) {
		t.Errorf("without their first agent they are %v", after)
	}
}
