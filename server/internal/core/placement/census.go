package placement

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Census is the whole fleet at one revision of the store.
type Census struct {
	Members  fleet.Members
	Present  []string // the gateways whose agents are in touch with the store
	Holdings []steering.Holdings
	// Floor is above every claim that the store has ever lost.
	Floor steering.Epoch
	// Adopting says that some buckets may have no claim, since their owners died with the store.
	Adopting bool
	// Steered says to which skipped gateway a front last sent each bucket's packets.
	Steered map[steering.Bucket]netip.Addr
}

// An Ownership is the highest claim on a bucket, with its maker's intent if it has one.
// One with an intent and no claim stands for a handoff whose source's records were lost.
type Ownership struct {
	Owner  steering.Peer
	Epoch  steering.Epoch
	Intent steering.Intent
	// Pending says that the claim is only inherited so far, so no front steers by it.
	Pending bool
}

// Ownerships returns the ownership of each bucket, by number.
func (c Census) Ownerships(buckets uint32) []Ownership {
	ownerships := make([]Ownership, buckets)
	for _, h := range c.Holdings {
		for i, claim := range slices.Concat(h.Claims, h.Inherited) {
			if t := &ownerships[claim.Bucket]; claim.Epoch > t.Epoch || claim.Epoch == t.Epoch && c.winsTie(h.Owner, t.Owner) {
				*t = Ownership{Owner: h.Owner, Epoch: claim.Epoch, Pending: i >= len(h.Claims)}
			}
		}
		for _, intent := range h.Intents {
			if t := &ownerships[intent.Bucket]; t.Owner == h.Owner && intent.Epoch > t.Epoch {
				t.Intent = intent
			}
		}
	}
	for _, h := range c.Holdings {
		c.noteExpected(ownerships, h)
	}
	return ownerships
}

// winsTie is for a skipped gateway whose claim nobody had seen, so that its successor chose the same epoch.
// Each front keeps the one that came first. So the winner must be a claim that will be raised, or inherited.
func (c Census) winsTie(p, rival steering.Peer) bool {
	if m := c.Members; m.IsCurrent(p) != m.IsCurrent(rival) {
		return m.IsCurrent(rival)
	}
	return p.Addr.Less(rival.Addr)
}

// noteExpected finds the handoffs that no stored intent announced. Their sources
// died with the store, and a commit may still be on its way to h's owner.
// A claim with no intent is not from before such a handoff: its maker has the bucket.
func (c Census) noteExpected(ownerships []Ownership, h steering.Holdings) {
	for _, claim := range h.Expected {
		t := &ownerships[claim.Bucket]
		kept := t.Epoch != 0 && t.Intent.Epoch == 0
		if c.Adopting && !kept && claim.Epoch > t.Intent.Epoch && !c.Members.IsDead(h.Owner) {
			*t = Ownership{Intent: steering.Intent{Claim: claim, Target: h.Owner}}
		}
	}
}

// Holders returns, for each of buckets, the living gateways that may have some of its
// connections. None is missed. An owner withdraws its claim only in a write that says where
// it has stragglers, and a source's intent names the target until that has a claim stored.
//
// The latest owners come first, since their gates pass copies on to those before them.
func (c Census) Holders(buckets []steering.Bucket) map[steering.Bucket][]steering.Peer {
	found := make(map[steering.Bucket][]Ownership, len(buckets))
	for _, b := range buckets {
		found[b] = nil
	}
	isDead := remembering(c.Members.IsDead)
	add := func(claim steering.Claim, p steering.Peer) {
		if others, wanted := found[claim.Bucket]; wanted && !isDead(p) {
			found[claim.Bucket] = append(others, Ownership{Owner: p, Epoch: claim.Epoch})
		}
	}
	for _, h := range c.Holdings {
		for _, claim := range slices.Concat(h.Claims, h.Inherited, h.Expected) {
			add(claim, h.Owner)
		}
		for _, b := range h.WithStragglers {
			add(steering.Claim{Bucket: b}, h.Owner)
		}
		for _, intent := range h.Intents {
			if _, wanted := found[intent.Bucket]; wanted && !c.drained(intent.Target) {
				if !intent.Committed {
					intent.Epoch = 0 // its target may never have had the bucket
				}
				add(intent.Claim, intent.Target)
			}
		}
	}
	holders := make(map[steering.Bucket][]steering.Peer, len(buckets))
	for _, b := range buckets {
		holders[b] = latestFirst(found[b])
	}
	return holders
}

// remembering asks f once for each key. A million buckets have few different answers.
func remembering[K comparable, V any](f func(K) V) func(K) V {
	known := map[K]V{}
	return func(key K) V {
		v, found := known[key]
		if !found {
			v = f(key)
			known[key] = v
		}
		return v
	}
}

func latestFirst(all []Ownership) (owners []steering.Peer) {
	slices.SortStableFunc(all, func(a, b Ownership) int { return cmp.Compare(b.Epoch, a.Epoch) })
	for _, o := range all {
		if !slices.Contains(owners, o.Owner) {
			owners = append(owners, o.Owner)
		}
	}
	return owners
}

func (c Census) drained(p steering.Peer) bool {
	g, _ := c.Members.At(p.Addr)
	return g.Mode == fleet.Drained
}

// IntendedFor returns the intents that have self as their target.
func (c Census) IntendedFor(self steering.Peer) (intents []steering.Intent) {
	for _, h := range c.Holdings {
		for _, intent := range h.Intents {
			if intent.Target == self {
				intents = append(intents, intent)
			}
		}
	}
	return intents
}

// Settled returns the dead whose holdings can be deleted: others have claimed all
// their buckets, and no gateway that was away has yet to read their intents or commits.
//
// A claim that is only inherited will not do. A front that has missed the dead owner's would find
// none to steer by, and so pass the barrier of an earlier owner while it still sends packets there.
func (c Census) Settled(ownerships []Ownership) []steering.Peer {
	var settled []steering.Peer
	for _, h := range c.Holdings {
		holds := func(claim steering.Claim) bool {
			return ownerships[claim.Bucket].Owner == h.Owner || ownerships[claim.Bucket].Pending
		}
		unread := func(intent steering.Intent) bool {
			target, _ := c.Members.At(intent.Target.Addr)
			return !target.Current() && !c.Members.IsDead(intent.Target)
		}
		owed := slices.ContainsFunc(h.Commits, func(commit steering.Commit) bool { return !c.Members.IsDead(commit.Target) })
		if c.Members.IsDead(h.Owner) && !owed && !slices.ContainsFunc(slices.Concat(h.Claims, h.Inherited), holds) && !slices.ContainsFunc(h.Intents, unread) {
			settled = append(settled, h.Owner)
		}
	}
	return settled
}
