package placement

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/internal/fleet"
	"github.com/tidewater/relay/internal/steering"
)

// maxHeirs is how many gateways share one dead gateway's buckets. Heirs take
// turns at the store, so more would be slower.
const maxHeirs = 4

// A Census is the whole fleet at one revision of the store.
type Census struct {
	Members  fleet.Members
	Present  []string // the gateways whose agents are in touch with the store
	Holdings []steering.Holdings
	// Floor is above every claim that the store has lost, and zero if it lacks none.
	Floor steering.Epoch
}

// A Title is the highest claim on a bucket, with its maker's intent if it has one.
// One with an intent and no claim stands for a handoff whose source's records were lost.
type Title struct {
	Owner  steering.Peer
	Epoch  steering.Epoch
	Intent steering.Intent
}

// Titles returns the title of each bucket, by number.
func (c Census) Titles(buckets uint32) []Title {
	titles := make([]Title, buckets)
	for _, h := range c.Holdings {
		for _, claim := range h.Claims {
			if t := &titles[claim.Bucket]; claim.Epoch > t.Epoch {
				*t = Title{Owner: h.Owner, Epoch: claim.Epoch}
			}
		}
		for _, intent := range h.Intents {
			if t := &titles[intent.Bucket]; t.Owner == h.Owner {
				t.Intent = intent
			}
		}
	}
	for _, h := range c.Holdings {
		c.noteExpected(titles, h)
	}
	return titles
}

// noteExpected finds the handoffs that no stored intent announced. Their sources
// died with the store, and a commit may still be on its way to h's owner.
// A claim with no intent is not from before such a handoff: its maker has the bucket.
func (c Census) noteExpected(titles []Title, h steering.Holdings) {
	for _, claim := range h.Expected {
		t := &titles[claim.Bucket]
		kept := t.Epoch != 0 && t.Intent.Epoch == 0
		if c.Floor > 0 && !kept && claim.Epoch > t.Intent.Epoch && !c.Members.Buried(h.Owner) {
			*t = Title{Intent: steering.Intent{Claim: claim, Target: h.Owner}}
		}
	}
}

// Holders returns, for each of buckets, the living gateways that may have its
// stragglers. None is missed: a source stores its intent before a handoff, and
// withdraws it only in a write that says what it shelters.
func (c Census) Holders(buckets []steering.Bucket) map[steering.Bucket][]steering.Peer {
	holders := make(map[steering.Bucket][]steering.Peer, len(buckets))
	for _, b := range buckets {
		holders[b] = nil
	}
	for _, h := range c.Holdings {
		if c.Members.Buried(h.Owner) {
			continue
		}
		candidates := slices.Clone(h.Sheltered)
		for _, intent := range h.Intents {
			candidates = append(candidates, intent.Bucket)
		}
		for _, b := range candidates {
			if peers, wanted := holders[b]; wanted && !slices.Contains(peers, h.Owner) {
				holders[b] = append(peers, h.Owner)
			}
		}
	}
	return holders
}

// Confirmed returns the claims that were committed to self, and that nobody has made or beaten.
func Confirmed(titles []Title, self steering.Peer) (claims []steering.Claim) {
	for _, t := range titles {
		if t.Intent.Committed && t.Intent.Target == self {
			claims = append(claims, t.Intent.Claim)
		}
	}
	return claims
}

// Inheritance returns the claims that self should now make. It is only good
// while nobody else has inherited anything and the members are unchanged.
func (c Census) Inheritance(titles []Title, self steering.Peer) []steering.Claim {
	var claims []steering.Claim
	heirs := map[steering.Peer][]steering.Peer{}
	adopters := c.adopters()
	for b, t := range titles {
		if t.Epoch == 0 {
			if adopter(t, adopters, b) == self {
				claims = append(claims, steering.Claim{Bucket: steering.Bucket(b), Epoch: c.Floor + 1})
			}
			continue
		}
		others, known := heirs[t.Owner]
		if !known {
			others = c.heirsOf(t.Owner)
			heirs[t.Owner] = others
		}
		if c.heir(t, others, b) == self {
			// Above any epoch that the dead could have used.
			claims = append(claims, steering.Claim{Bucket: steering.Bucket(b), Epoch: max(t.Epoch, t.Intent.Epoch, c.Floor) + 1})
		}
	}
	return claims
}

// Uncontested returns those of self's claims that it has as a party to a handoff.
// Nobody else could make them, so it must take them before it stores them. Were
// they seen by a front and then lost with the store, it might keep the bucket at
// a lower epoch than the front's, and never get its packets again.
func Uncontested(titles []Title, claims []steering.Claim, self steering.Peer) []steering.Claim {
	return slices.DeleteFunc(slices.Clone(claims), func(c steering.Claim) bool {
		return titles[c.Bucket].Owner != self && titles[c.Bucket].Intent.Target != self
	})
}

// heir returns who is to claim a bucket anew, or the zero Peer. A bucket under
// an intent goes to the party that survives, which may have its connections.
func (c Census) heir(t Title, others []steering.Peer, bucket int) steering.Peer {
	hasIntent := t.Intent.Epoch != 0
	if !hasIntent && len(others) == 0 {
		return steering.Peer{}
	}
	targetDead := hasIntent && c.Members.Buried(t.Intent.Target)
	if !c.Members.Buried(t.Owner) {
		if targetDead {
			return t.Owner
		}
		return steering.Peer{}
	}
	if target, _ := c.Members.At(t.Intent.Target.Addr); hasIntent && !targetDead && target.Mode != fleet.Drained {
		return t.Intent.Target
	}
	if len(others) == 0 {
		return steering.Peer{}
	}
	return pick(others, bucket)
}

// pick is not bucket % n, for buckets were dealt in turn.
func pick(heirs []steering.Peer, bucket int) steering.Peer {
	return heirs[(bucket*0x9e3779b1>>16)%len(heirs)]
}

// adopter returns who is to claim a bucket that has no claim, or the zero Peer.
func adopter(t Title, adopters []steering.Peer, bucket int) steering.Peer {
	if t.Intent.Epoch != 0 || len(adopters) == 0 {
		return t.Intent.Target
	}
	return pick(adopters, bucket)
}

// adopters returns who shares the buckets whose claims were lost with the
// store, and whose owners did not live to put them back.
func (c Census) adopters() []steering.Peer {
	var adopters []steering.Peer
	for _, mode := range []fleet.Mode{fleet.Serving, fleet.Draining} {
		for _, g := range c.Members.Gateways {
			if c.Floor > 0 && len(adopters) < maxHeirs && g.Life == fleet.Alive && g.Mode == mode && slices.Contains(c.Present, g.Name) {
				adopters = append(adopters, g.Peer)
			}
		}
		if len(adopters) > 0 {
			break
		}
	}
	return adopters
}

// Adopted reports whether no bucket is left that a lost claim could still cover.
// A source drops a committed claim when it hears, whoever has had the bucket since.
func (c Census) Adopted(titles []Title) bool {
	dead := map[steering.Peer]bool{}
	for _, h := range c.Holdings {
		dead[h.Owner] = c.Members.Buried(h.Owner)
	}
	return !slices.ContainsFunc(titles, func(t Title) bool {
		return t.Epoch == 0 || dead[t.Owner] || t.Intent.Committed || t.Intent.Epoch != 0 && c.Members.Buried(t.Intent.Target)
	})
}

// heirsOf returns who shares the buckets of owner, if it is dead: its own next
// incarnation if that is serving, or else the gateways that follow it by name.
func (c Census) heirsOf(owner steering.Peer) []steering.Peer {
	if !c.Members.Buried(owner) {
		return nil
	}
	if heirs := c.following(owner.Addr, fleet.Gateway.TakesBuckets); len(heirs) > 0 {
		return heirs
	}
	// A drain can wait. Clients cannot.
	return c.following(owner.Addr, func(g fleet.Gateway) bool { return g.Life == fleet.Alive && g.Mode == fleet.Draining })
}

func (c Census) following(addr netip.Addr, fit func(fleet.Gateway) bool) []steering.Peer {
	gateways := c.Members.Gateways
	start := slices.IndexFunc(gateways, func(g fleet.Gateway) bool { return g.Addr == addr })
	if start >= 0 && fit(gateways[start]) {
		return []steering.Peer{gateways[start].Peer}
	}
	var heirs []steering.Peer
	for i := 1; i < len(gateways) && len(heirs) < maxHeirs; i++ {
		if g := gateways[(start+i)%len(gateways)]; fit(g) && slices.Contains(c.Present, g.Name) {
			heirs = append(heirs, g.Peer)
		}
	}
	return heirs
}

// Turn returns how far down the line self is to inherit a dead gateway's
// estate, judging without a census. It is zero for the likely heirs.
func Turn(m fleet.Members, estate steering.Holdings, self steering.Peer) int {
	if slices.ContainsFunc(estate.Intents, func(i steering.Intent) bool { return i.Target == self }) {
		return 0
	}
	start := max(0, slices.IndexFunc(m.Gateways, func(g fleet.Gateway) bool { return g.Addr == estate.Owner.Addr })) // it may have been removed
	ahead := 0
	for _, g := range slices.Concat(m.Gateways[start:], m.Gateways[:start]) {
		if g.Peer == self {
			break
		} else if g.TakesBuckets() {
			ahead++
		}
	}
	return max(0, ahead+1-maxHeirs)
}

// Settled returns the dead whose buckets have all been claimed by others, so
// that their holdings can be deleted.
func (c Census) Settled(titles []Title) []steering.Peer {
	var settled []steering.Peer
	for _, h := range c.Holdings {
		holds := slices.ContainsFunc(h.Claims, func(claim steering.Claim) bool { return titles[claim.Bucket].Owner == h.Owner })
		if !holds && c.Members.Buried(h.Owner) {
			settled = append(settled, h.Owner)
		}
	}
	return settled
}
