package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A census starts with live gateways 1 to n, and bucket 0 on the first at epoch 5.
type census struct {
	placement.Census
	silenced []steering.Peer
}

func newCensus(n int) *census {
	c := &census{}
	for i := 1; i <= n; i++ {
		g := fleet.Gateway{Name: fmt.Sprint("gw", i), Peer: gw(i), Mode: fleet.Serving, Life: fleet.Alive}
		c.Members.Gateways, c.Present = append(c.Members.Gateways, g), append(c.Present, g.Name)
	}
	c.claim(1, 5)
	return c
}

func (c *census) gateway(n int) *fleet.Gateway { return &c.Members.Gateways[n-1] }

func (c *census) kill(n int) { c.gateway(n).Life = fleet.Dead }

func (c *census) silence(n int) { c.gateway(n).Unheard, c.silenced = 1, append(c.silenced, gw(n)) }

func (c *census) bypass(n int) {
	c.gateway(n).Returning, c.gateway(n).Bypassed, c.silenced = true, 1, append(c.silenced, gw(n))
}

func (c *census) commit(target int) {
	c.intend(target)
	c.Holdings[0].Intents[0].Committed = true
}

func (c *census) claim(n int, e steering.Epoch) {
	c.Holdings = append(c.Holdings, steering.Holdings{Owner: gw(n), Claims: []steering.Claim{{Epoch: e}}})
}

// succeedFirst has the second gateway take the bucket, and the first return.
func (c *census) succeedFirst() {
	c.claim(2, 6)
	c.gateway(1).Returning = true
}

func (c *census) intend(target int) {
	c.Holdings[0].Intents = []steering.Intent{{Claim: steering.Claim{Epoch: 6}, Target: gw(target)}}
}

func (c *census) holdStragglers(n int) {
	c.Holdings = append(c.Holdings, steering.Holdings{Owner: gw(n), WithStragglers: []steering.Bucket{0}})
}

func (c *census) successors() (successors []string) {
	d := c.NewDealer(c.Ownerships(1), c.silenced)
	d.DealOrphans(nil)
	for _, share := range d.Shares {
		successors = append(successors, fmt.Sprintf("%s@%d", share.To.Name, share.Claims[0].Epoch))
	}
	return successors
}

func TestWhoInherits(t *testing.T) {
	for _, test := range []struct {
		name   string
		events func(*census)
		want   []string
	}{
		{"nobody, from the living", func(c *census) { c.intend(3) }, nil},
		{"nobody, while the owner's lease may last", func(c *census) { c.gateway(1).Life = fleet.Dying }, nil},
		{"the next gateway", func(c *census) { c.kill(1) }, []string{"gw2@6"}},
		{"the next gateway, whoever has stragglers", func(c *census) { c.kill(1); c.holdStragglers(3) }, []string{"gw2@6"}},
		{"not the source, once the target has stored its claim", func(c *census) { c.claim(2, 6); c.kill(2); c.gateway(1).Mode = fleet.Draining }, []string{"gw3@7"}},
		{"the owner's next life", func(c *census) { c.gateway(1).Incarnation++ }, []string{"gw1@6"}},
		{"not a next life that is drained", func(c *census) { c.gateway(1).Incarnation++; c.gateway(1).Mode = fleet.Drained }, []string{"gw2@6"}},
		{"not one that is out of touch", func(c *census) { c.kill(1); c.Present = []string{"gw3"} }, []string{"gw3@6"}},
		{"one that drains, if it must", func(c *census) { c.kill(1); c.kill(2); c.gateway(3).Mode = fleet.Draining }, []string{"gw3@6"}},
		{"never one that may be off", func(c *census) { c.kill(1); c.kill(2); c.gateway(3).Mode = fleet.Drained }, nil},
		{"the target of a dead source", func(c *census) { c.intend(3); c.kill(1) }, []string{"gw3@7"}},
		{"not a target that is drained", func(c *census) { c.intend(3); c.kill(1); c.gateway(3).Mode = fleet.Drained }, []string{"gw2@7"}},
		{"the source of a dead target", func(c *census) { c.intend(3); c.kill(3) }, []string{"gw1@7"}},
		{"a third, if both are dead", func(c *census) { c.intend(2); c.kill(1); c.kill(2) }, []string{"gw3@7"}},
		{"nobody, once the target has stored its claim", func(c *census) { c.intend(3); c.claim(3, 6); c.kill(1) }, nil},
		{"nobody, while an unheard owner may still reset", func(c *census) { c.gateway(1).Unheard = 1 }, nil},
		{"the next gateway, from the unheard", func(c *census) { c.silence(1) }, []string{"gw2@6"}},
		{"not one that is unheard too", func(c *census) { c.silence(1); c.gateway(2).Unheard = 1 }, []string{"gw3@6"}},
		{"not one that has yet to cede", func(c *census) { c.silence(1); c.gateway(2).Returning = true }, []string{"gw3@6"}},
		{"one that has yet to cede this very bucket, if it must", func(c *census) { c.succeedFirst(); c.silence(2); c.kill(3) }, []string{"gw1@7"}},
		{"not that one, if another is fit", func(c *census) { c.succeedFirst(); c.silence(2) }, []string{"gw3@7"}},
		{"not that one, while the successor may still reset", func(c *census) { c.succeedFirst(); c.gateway(2).Unheard = 1; c.kill(3) }, nil},
		{"not one that has other buckets to cede", func(c *census) { c.silence(1); c.gateway(2).Returning = true; c.kill(3) }, nil},
		{"the target of an unheard source", func(c *census) { c.intend(3); c.silence(1) }, []string{"gw3@7"}},
		{"a third, if both are unheard", func(c *census) { c.intend(2); c.silence(1); c.silence(2) }, []string{"gw3@7"}},
		{"nobody, from a source that only plans to move it", func(c *census) { c.intend(3); c.silence(3) }, nil},
		{"a third, from a source that has committed to the unheard", func(c *census) { c.commit(3); c.silence(3) }, []string{"gw2@7"}},
		{"nobody, until an absent target is bypassed", func(c *census) { c.intend(3); c.silence(1); c.Present = []string{"gw2"} }, nil},
		{"a third, once that target can reset nobody", func(c *census) { c.intend(3); c.silence(1); c.bypass(3); c.Present = []string{"gw2"} }, []string{"gw2@7"}},
		{"nobody, from an owner that is only bypassed", func(c *census) { c.bypass(1); c.Present = []string{"gw2", "gw3"} }, nil},
		{"nobody, once it is inherited", func(c *census) {
			c.silence(1)
			c.Holdings = append(c.Holdings, steering.Holdings{Owner: gw(2), Inherited: []steering.Claim{{Epoch: 6}}})
		}, nil},
	} {
		c := newCensus(3)
		test.events(c)
		// The store lists holdings by address, which must not matter.
		for range 2 {
			if got := c.successors(); !slices.Equal(got, test.want) {
				t.Errorf("%s: got %v, want %v", test.name, got, test.want)
			}
			slices.Reverse(c.Holdings)
		}
	}
}

func TestWhoMayHoldStragglers(t *testing.T) {
	for _, test := range []struct {
		name   string
		events func(*census)
		want   []steering.Peer
	}{
		{"nobody", func(c *census) { c.kill(1) }, nil},
		{"all that say so, in touch or not", func(c *census) { c.kill(1); c.holdStragglers(2); c.holdStragglers(3); c.Present = nil }, []steering.Peer{gw(2), gw(3)}},
		{"a source that has not said what stayed", func(c *census) { c.intend(2); c.claim(2, 6); c.kill(2) }, []steering.Peer{gw(1)}},
		{"one whose lease may last", func(c *census) { c.kill(1); c.holdStragglers(3); c.gateway(3).Life = fleet.Dying }, []steering.Peer{gw(3)}},
		{"not the dead", func(c *census) { c.kill(1); c.holdStragglers(3); c.kill(3) }, nil},
		{"an owner that is only unheard", func(c *census) { c.silence(1) }, []steering.Peer{gw(1)}},
		{"the later of two owners first", func(c *census) { c.silence(1); c.claim(2, 6); c.silence(2) }, []steering.Peer{gw(2), gw(1)}},
		{"a target that may not have stored its claim", func(c *census) { c.intend(2); c.kill(1); c.silence(2) }, []steering.Peer{gw(2)}},
	} {
		c := newCensus(3)
		test.events(c)
		if got, known := c.Holders([]steering.Bucket{0})[0]; !known || !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v, want %v", test.name, got, test.want)
		}
	}
}

func TestHoldingsAreSettledOnceEveryClaimIsBeaten(t *testing.T) {
	c := newCensus(3)
	c.kill(1)
	if got := c.Settled(c.Ownerships(1)); len(got) > 0 {
		t.Errorf("settled %v, which still has the ownership", got)
	}
	c.claim(2, 6)
	c.claim(3, 7)
	if got := c.Settled(c.Ownerships(1)); !slices.Equal(got, []steering.Peer{gw(1)}) {
		t.Errorf("settled %v, want only the dead", got)
	}
}

func TestADeadSourcesIntentsAreKeptForATargetThatIsAway(t *testing.T) {
	c := newCensus(3)
	c.commit(2)
	c.kill(1)
	c.silence(2)
	c.claim(3, 7)
	if got := c.Settled(c.Ownerships(1)); len(got) > 0 {
		t.Errorf("settled %v, whose intent alone says that gw2 has connections", got)
	}
}

// The bucket went on from gw2 to gw3, which died with the store.
func TestAdoptionOutlastsAClaimThatIsAboutToBeDropped(t *testing.T) {
	c := newCensus(3)
	c.Floor, c.Adopting = 100, true
	c.kill(3)
	c.commit(2)
	if c.Adopted(c.Ownerships(1)) {
		t.Fatal("the adoption ended, so nobody will claim the bucket once gw1 has its Ack")
	}
	c.Holdings = nil
	if got := c.successors(); len(got) != 1 {
		t.Errorf("adopted by %v", got)
	}
}

// gw2 died with the store, and its commit may yet reach gw4.
func TestABucketThatMayHaveMovedIsAdoptedByItsTargetAlone(t *testing.T) {
	for _, test := range []struct {
		name   string
		events func(*census)
		want   []string
	}{
		{"with no claim left", func(c *census) { c.Holdings = c.Holdings[1:] }, []string{"gw4@101"}},
		{"with a claim from two moves back", func(c *census) { c.intend(2) }, []string{"gw4@101"}},
		{"unless it has died too", func(c *census) { c.intend(2); c.kill(4) }, []string{"gw1@101"}},
		{"unless the owner lives, and only made an offer", func(c *census) { c.claim(3, 6) }, nil},
		{"unless the source lived to abort", func(c *census) { c.claim(3, 7) }, nil},
	} {
		c := newCensus(4)
		c.Floor, c.Adopting = 100, true
		c.kill(2)
		c.Holdings = append(c.Holdings, steering.Holdings{Owner: gw(4), Expected: []steering.Claim{{Epoch: 7}}})
		test.events(c)
		if got := c.successors(); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v, want %v", test.name, got, test.want)
		}
	}
}

func TestABucketWithNoClaimIsAdoptedOnlyAfterAWipe(t *testing.T) {
	c := newCensus(2)
	c.Holdings = nil
	if got := c.successors(); len(got) > 0 {
		t.Errorf("%v would take it", got)
	}
	if c.Adopting = true; len(c.successors()) != 1 {
		t.Errorf("%v would adopt it", c.successors())
	}
}

func TestABypassedTargetKeepsItsPlaceWhileItMayStillReset(t *testing.T) {
	c := newCensus(3)
	c.intend(3)
	c.kill(1)
	c.bypass(3)
	c.Present, c.silenced = []string{"gw2"}, nil
	if got := c.successors(); len(got) > 0 {
		t.Errorf("%v would inherit", got)
	}
}

func TestHoldingsAreNotSettledByAClaimThatIsOnlyInherited(t *testing.T) {
	c := newCensus(3)
	c.kill(1)
	c.Holdings = append(c.Holdings, steering.Holdings{Owner: gw(2), Inherited: []steering.Claim{{Epoch: 7}}})
	if got := c.Settled(c.Ownerships(1)); len(got) > 0 {
		t.Errorf("settled %v, whose claim is the only one that a front can steer by", got)
	}
}

// A drain's barrier waits for the adoption to end, and then trusts that every front has a claim to steer by.
func TestAdoptionOutlastsAClaimThatIsOnlyInherited(t *testing.T) {
	c := newCensus(2)
	c.Floor, c.Adopting = 100, true
	c.Holdings = []steering.Holdings{{Owner: gw(2), Inherited: []steering.Claim{{Epoch: 101}}}}
	if c.Adopted(c.Ownerships(1)) {
		t.Error("the adoption ended, though a front may still steer by a claim that was lost")
	}
}

// Its gate passes copies on to the earlier holder, whose own would not pass them forward.
func TestTheTargetOfACommitGetsCopiesBeforeAnEarlierHolder(t *testing.T) {
	c := newCensus(3)
	c.Holdings = []steering.Holdings{
		{Owner: gw(1), WithStragglers: []steering.Bucket{0}},
		{Owner: gw(2), Claims: []steering.Claim{{Epoch: 2}}, Intents: []steering.Intent{{Claim: steering.Claim{Epoch: 3}, Target: gw(3), Committed: true}}},
	}
	if got := c.Holders([]steering.Bucket{0})[0]; !slices.Equal(got, []steering.Peer{gw(3), gw(2), gw(1)}) {
		t.Errorf("the holders are %v", got)
	}
}

// The bucket had moved on, to a gateway that died with the store.
func TestAdoptionOutlastsAClaimFromBeforeTheWipe(t *testing.T) {
	c := newCensus(2)
	c.Floor, c.Adopting, c.Members.Gateways[1].Returning = 100, true, true
	c.Holdings = []steering.Holdings{{Owner: c.Members.Gateways[1].Peer, Claims: []steering.Claim{{Epoch: 5}}}}
	if c.Adopted(c.Ownerships(1)) {
		t.Error("the adoption ended, though a front may still steer by a later claim that was lost")
	}
	if c.Holdings[0].Claims[0].Epoch = 101; !c.Adopted(c.Ownerships(1)) {
		t.Error("it goes on, though the claim is above any that was lost")
	}
}

// Going unheard clears its mark, and its successor must first wait for its lease.
func TestAdoptionOutlastsAnOldClaimWhoseOwnerIsUnheard(t *testing.T) {
	c := newCensus(2)
	c.Floor, c.Adopting, c.Members.Gateways[1].Unheard = 100, true, 9
	c.Holdings = []steering.Holdings{{Owner: c.Members.Gateways[1].Peer, Claims: []steering.Claim{{Epoch: 5}}}}
	if c.Adopted(c.Ownerships(1)) {
		t.Error("the adoption ended, though a front may still steer by a later claim that was lost")
	}
}
