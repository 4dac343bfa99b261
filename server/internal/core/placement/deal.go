package placement

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// successorsEach is how many successors each failed gateway adds. Each shares its buckets among twice as many,
// so that the successors of several see that there are several, and pace their resets.
const successorsEach = 16

// MaxParties keeps the conditions of a share within one write. What does not fit waits for the next plan.
const MaxParties = 64

// An Inheritance is one successor's share. It is good while nobody else has inherited, and the
// successor's record is as the census had it.
type Inheritance struct {
	To     fleet.Gateway
	Claims []steering.Claim
	// Parties name the gateways that had or expected those buckets. Their records must be unchanged too.
	Parties []string
	// Involved says that the successor's holdings must be as well, for it may have moved one of those buckets since.
	Involved bool
}

// A Dealer gives out the buckets that need a successor in one census. No bucket goes into two shares.
type Dealer struct {
	Shares []*Inheritance
	// Orphans counts the buckets that need a successor, whether or not they have got one.
	Orphans int
	// Owed has, for a gateway, the failed parties to its handoffs whose buckets it has yet to inherit.
	Owed map[steering.Peer][]steering.Peer

	succession
	ownerships []Ownership
	given      map[steering.Bucket]bool
	shareOf    map[steering.Peer]*Inheritance
	at         func(netip.Addr) fleet.Gateway
}

// NewDealer takes the gateways that are unheard or bypassed, and can no longer reset anybody.
func (c Census) NewDealer(ownerships []Ownership, silenced []steering.Peer) *Dealer {
	return &Dealer{
		succession: succession{c, silenced}, ownerships: ownerships,
		Owed: map[steering.Peer][]steering.Peer{}, given: map[steering.Bucket]bool{}, shareOf: map[steering.Peer]*Inheritance{},
		at: remembering(func(addr netip.Addr) fleet.Gateway { g, _ := c.Members.At(addr); return g }),
	}
}

// A lot is the buckets that have the same heirs.
type lot struct {
	handover
	*heirs
	buckets []steering.Bucket
}

// DealOrphans deals out the buckets of the failed, and those of the overdue whose successors are bypassed.
func (d *Dealer) DealOrphans(overdue []steering.Holdings) {
	lots := d.lots()
	d.leaveWithTheReturning(lots)
	for _, h := range overdue {
		if d.at(h.Owner.Addr).Bypassed != 0 && slices.Contains(d.silenced, h.Owner) {
			l := &lot{handover: handover{owner: h.Owner}, heirs: d.following(h.Owner.Addr, h.Owner)}
			for _, claim := range h.Inherited {
				l.buckets = append(l.buckets, claim.Bucket)
			}
			lots = append(lots, l)
		}
	}
	before, load := map[steering.Peer]int{}, map[steering.Peer]int{}
	for _, h := range d.Holdings {
		before[h.Owner] = len(h.Claims) + len(h.Inherited)
		load[h.Owner] = before[h.Owner]
	}
	failures := len(d.Members.Addrs(func(g fleet.Gateway) bool { return g.Down() && g.Mode != fleet.Drained }))
	for _, l := range lots {
		d.Orphans += len(l.buckets)
		successors := lightest(l.fit, before, successorsEach*max(failures, 1))
		if l.owner != (steering.Peer{}) { // else they may be those of any number of gateways
			successors = lightest(successors, load, 2*successorsEach)
		}
		if l.party != (steering.Peer{}) {
			d.Owed[l.party] = append(d.Owed[l.party], l.owner, l.target)
			successors = d.ifAble(l.party)
		}
		for i, b := range l.buckets {
			if len(successors) > 0 {
				g := successors[i%len(successors)]
				d.give(g, d.claimAbove(b, d.ownerships[b]))
				load[g.Peer]++
			}
		}
	}
}

// leaveWithTheReturning is for the buckets of the failed that nobody is fit to inherit. A returning gateway inherits
// those that it has yet to cede. It may have no room to cede them, which only a living owner could make, and so never become fit.
func (d *Dealer) leaveWithTheReturning(lots []*lot) {
	heirless := map[steering.Bucket]bool{}
	for _, l := range lots {
		if l.owner != (steering.Peer{}) && l.party == (steering.Peer{}) && len(l.fit) == 0 {
			for _, b := range l.buckets {
				heirless[b] = true
			}
		}
	}
	if len(heirless) == 0 {
		return
	}
	for _, h := range d.Holdings {
		able := d.ifAble(h.Owner)
		if len(able) == 0 || !able[0].Returning || able[0].Mode == fleet.Drained {
			continue
		}
		for _, claim := range h.Claims {
			if heirless[claim.Bucket] {
				d.give(able[0], d.claimAbove(claim.Bucket, d.ownerships[claim.Bucket]))
			}
		}
	}
}

func (d *Dealer) lots() (lots []*lot) {
	lotOf := remembering(func(h handover) *lot {
		heirs := d.decide(h)
		if heirs == nil {
			return nil
		}
		lots = append(lots, &lot{handover: h, heirs: heirs})
		return lots[len(lots)-1]
	})
	mayServe := d.servedByAgentless()
	for b, t := range d.ownerships {
		if mayServe(steering.Bucket(b), t) {
			continue
		} else if l := lotOf(handover{t.Owner, t.Intent.Target, t.Intent.Committed}); l != nil {
			l.buckets = append(l.buckets, steering.Bucket(b))
		}
	}
	return lots
}

func lightest(gateways []fleet.Gateway, load map[steering.Peer]int, most int) []fleet.Gateway {
	order, loads := make([]int, len(gateways)), make([]int, len(gateways))
	for i, g := range gateways {
		order[i], loads[i] = i, load[g.Peer]
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(loads[a]-loads[b], a-b) })
	chosen := make([]fleet.Gateway, min(len(order), most))
	for i := range chosen {
		chosen[i] = gateways[order[i]]
	}
	return chosen
}

// ifAble returns p's record, if its agent could take a share.
func (d *Dealer) ifAble(p steering.Peer) []fleet.Gateway {
	if g := d.at(p.Addr); g.Peer == p && !g.Down() && slices.Contains(d.Present, g.Name) {
		return []fleet.Gateway{g}
	}
	return nil
}

// Give adds a claim of [Census.Rescue] or [Census.Intercept] to its maker's share, unless the bucket is in one already.
func (d *Dealer) Give(o handoff.Owner) {
	for _, g := range d.ifAble(o.Peer) {
		d.give(g, o.Claim)
		d.shareOf[g.Peer].Involved = true
	}
}

func (d *Dealer) give(to fleet.Gateway, claim steering.Claim) {
	share := d.shareOf[to.Peer]
	if share == nil {
		share = &Inheritance{To: to}
		d.shareOf[to.Peer] = share
	}
	if d.given[claim.Bucket] {
		return
	}
	t, parties := d.ownerships[claim.Bucket], share.Parties
	for _, p := range []steering.Peer{t.Owner, t.Intent.Target} {
		if name := d.at(p.Addr).Name; name != "" && !slices.Contains(parties, name) {
			parties = append(parties, name)
		}
	}
	if len(parties) > MaxParties {
		return
	}
	if len(share.Claims) == 0 {
		d.Shares = append(d.Shares, share)
	}
	d.given[claim.Bucket], share.Claims, share.Parties = true, append(share.Claims, claim), parties
	share.Involved = share.Involved || d.Adopting || to.Peer == t.Owner || to.Peer == t.Intent.Target
}

// Untaken returns the inherited claims that living successors have yet to take, and a digest of them. It leaves
// out those that only raise a claim of the successor's own, if the fronts steer by that already.
func (c Census) Untaken(ownerships []Ownership) (untaken []steering.Holdings, digest uint64) {
	steeredBy := sync.OnceValue(func() []steering.Epoch { return c.highestTaken(len(ownerships)) })
	for _, h := range c.Holdings {
		if len(h.Inherited) == 0 {
			continue
		} else if g, _ := c.Members.At(h.Owner.Addr); g.Peer != h.Owner || g.Down() {
			continue
		}
		own := make(map[steering.Bucket]bool, len(h.Claims))
		for _, claim := range h.Claims {
			own[claim.Bucket] = claim.Epoch == steeredBy()[claim.Bucket]
		}
		waiting := steering.Holdings{Owner: h.Owner}
		for _, claim := range h.Inherited {
			if t := ownerships[claim.Bucket]; t.Owner == h.Owner && t.Epoch == claim.Epoch && !own[claim.Bucket] {
				waiting.Inherited = append(waiting.Inherited, claim)
				digest += mix(uint64(claim.Bucket)<<32 | uint64(claim.Epoch))
			}
		}
		if len(waiting.Inherited) > 0 {
			untaken = append(untaken, waiting)
		}
	}
	return untaken, digest
}

// highestTaken returns each bucket's highest epoch, but for the claims that are only inherited.
func (c Census) highestTaken(buckets int) []steering.Epoch {
	epochs := make([]steering.Epoch, buckets)
	for _, h := range c.Holdings {
		for _, claim := range h.Claims {
			epochs[claim.Bucket] = max(epochs[claim.Bucket], claim.Epoch)
		}
	}
	return epochs
}

// Laggards returns the successors to mark as bypassed, so that others can have their overdue shares. Each may
// have taken its share without saying so. It must first lose the right to reset anybody, and learn that it has to cede.
func (c Census) Laggards(overdue []steering.Holdings) (laggards []fleet.Gateway) {
	for _, h := range overdue {
		if g, _ := c.Members.At(h.Owner.Addr); g.Bypassed == 0 && len(c.following(g.Addr, g.Peer).fit) > 0 {
			laggards = append(laggards, g)
		}
	}
	return laggards
}
