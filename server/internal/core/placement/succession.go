package placement

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// maxSuccessors is how many gateways share one failed gateway's buckets. They take
// turns at the store, so more would be slower.
const maxSuccessors = 4

// Inheritance returns the claims that self should now make, and whether any bucket
// is in need of a successor at all. It is only good while nobody else has inherited
// anything and the members are unchanged.
//
// A gateway that is unheard or bypassed counts as such only once it is in silenced: it can no longer reset anybody.
func (c Census) Inheritance(ownerships []Ownership, silenced []steering.Peer, self steering.Peer) (claims []steering.Claim, needed bool) {
	return c.inheritance(ownerships, silenced, func(candidates []steering.Peer, b int) bool { return pick(candidates, b) == self })
}

// Leftovers is Inheritance once the other successors have had time to take their shares. It includes those.
func (c Census) Leftovers(ownerships []Ownership, silenced []steering.Peer, self steering.Peer) (claims []steering.Claim, needed bool) {
	return c.inheritance(ownerships, silenced, func(candidates []steering.Peer, _ int) bool { return slices.Contains(candidates, self) })
}

func (c Census) inheritance(ownerships []Ownership, silenced []steering.Peer, takes func([]steering.Peer, int) bool) (claims []steering.Claim, needed bool) {
	s := succession{Census: c, silenced: silenced, candidates: map[handover][]steering.Peer{}}
	for b, t := range ownerships {
		candidates, orphaned := s.of(t)
		needed = needed || orphaned
		if len(candidates) > 0 && takes(candidates, b) {
			// Above any epoch that the failed could have used.
			claims = append(claims, steering.Claim{Bucket: steering.Bucket(b), Epoch: max(t.Epoch, t.Intent.Epoch, c.Floor) + 1})
		}
	}
	return claims, needed
}

// pick is not bucket % n, for buckets were dealt in turn.
func pick(successors []steering.Peer, bucket int) steering.Peer {
	return successors[(bucket*0x9e3779b1>>16)%len(successors)]
}

type succession struct {
	Census
	silenced   []steering.Peer
	candidates map[handover][]steering.Peer // a million buckets have few different answers
}

// A handover is all of an Ownership that decides its successors.
type handover struct {
	owner, target steering.Peer
	committed     bool
}

func (s succession) of(t Ownership) (candidates []steering.Peer, orphaned bool) {
	h := handover{t.Owner, t.Intent.Target, t.Intent.Committed}
	candidates, known := s.candidates[h]
	if !known {
		candidates = s.decide(h)
		s.candidates[h] = candidates
	}
	return candidates, candidates != nil
}

// decide returns nil if the bucket needs no successor, and an empty list if there is none to be had.
// A bucket under an intent goes to the party that survives, which may have its connections.
func (s succession) decide(h handover) []steering.Peer {
	var none steering.Peer
	target, _ := s.Members.At(h.target.Addr)
	switch {
	case h.owner == none && !s.Adopting:
		return nil
	case h.owner != none && !s.failed(h.owner):
		if h.target != none && s.Members.IsDead(h.target) {
			return []steering.Peer{h.owner}
		} else if h.committed && s.failed(h.target) {
			// The source comes last, since it is trying to be rid of the bucket.
			if others := s.following(h.target.Addr, h.owner); len(others) > 0 {
				return others
			}
			return []steering.Peer{h.owner}
		}
		return nil
	case h.target != none && !s.failed(h.target) && target.Mode != fleet.Drained && !s.bypassed(target):
		return []steering.Peer{h.target}
	}
	return s.following(h.owner.Addr, none)
}

func (s succession) failed(p steering.Peer) bool {
	g, _ := s.Members.At(p.Addr)
	if s.Members.IsDead(p) || g.Skipped {
		return true
	}
	if !slices.Contains(s.silenced, p) {
		return false
	}
	return g.Unheard != 0 || g.Bypassed == 0 // one that is only bypassed keeps its own buckets
}

func (s succession) bypassed(g fleet.Gateway) bool {
	return g.Bypassed != 0 && slices.Contains(s.silenced, g.Peer) && !slices.Contains(s.Present, g.Name)
}

// Absentees returns the gateways to mark as bypassed: each should inherit from a failed
// source, and its agent is not there to do it. It may have the bucket's connections, so it
// must first lose the right to reset anybody, and learn on its return that it has to cede.
func (c Census) Absentees(ownerships []Ownership, silenced []steering.Peer) (absent []fleet.Gateway) {
	s, seen := succession{Census: c, silenced: silenced}, map[handover]bool{}
	for _, t := range ownerships {
		h := handover{owner: t.Owner, target: t.Intent.Target}
		if t.Intent.Epoch == 0 || seen[h] {
			continue
		}
		seen[h] = true
		g, _ := c.Members.At(h.target.Addr)
		away := g.Peer == h.target && !g.Down() && g.Mode != fleet.Drained && !slices.Contains(c.Present, g.Name)
		if away && g.Bypassed == 0 && s.failed(h.owner) && !slices.Contains(absent, g) {
			absent = append(absent, g)
		}
	}
	return absent
}

// following returns who shares the buckets of the gateway at addr: its own next
// incarnation if that is serving, or else the gateways that follow it by name.
func (c Census) following(addr netip.Addr, except steering.Peer) []steering.Peer {
	gateways := c.Members.Gateways
	start := slices.IndexFunc(gateways, func(g fleet.Gateway) bool { return g.Addr == addr })
	successors := []steering.Peer{}
	// A drain can wait. Clients cannot.
	for _, mode := range []fleet.Mode{fleet.Serving, fleet.Draining} {
		for i := 0; i < len(gateways) && len(successors) < maxSuccessors; i++ {
			switch g := gateways[(max(start, 0)+i)%len(gateways)]; {
			case !g.Current() || g.Mode != mode || g.Incarnation == fleet.NeverBooted || g.Peer == except:
			case g.Addr == addr:
				return []steering.Peer{g.Peer}
			case slices.Contains(c.Present, g.Name):
				successors = append(successors, g.Peer)
			}
		}
		if len(successors) > 0 {
			break
		}
	}
	return successors
}

// Heirless returns the dead whose inherited claims nobody is fit to take over just now.
func (c Census) Heirless() (dead []steering.Peer) {
	for _, h := range c.Holdings {
		if len(h.Inherited) > 0 && c.Members.IsDead(h.Owner) && len(c.following(h.Owner.Addr, steering.Peer{})) == 0 {
			dead = append(dead, h.Owner)
		}
	}
	return dead
}

// Adopted reports whether no bucket is left that a lost claim could still cover.
// A source drops a committed claim when it hears, whoever has had the bucket since.
// One that is only inherited replaces nothing in a front's table.
// Nor may one that a returning gateway has put back, until it has raised that above the floor, or gone unheard and a successor has.
func (c Census) Adopted(ownerships []Ownership) bool {
	dead, returning := map[steering.Peer]bool{}, map[steering.Peer]bool{}
	for _, h := range c.Holdings {
		g, _ := c.Members.At(h.Owner.Addr)
		dead[h.Owner], returning[h.Owner] = c.Members.IsDead(h.Owner), !g.Current()
	}
	return !slices.ContainsFunc(ownerships, func(t Ownership) bool {
		if returning[t.Owner] && t.Epoch < c.Floor {
			return true
		}
		return t.Epoch == 0 || t.Pending || dead[t.Owner] || t.Intent.Committed || t.Intent.Epoch != 0 && c.Members.IsDead(t.Intent.Target)
	})
}

// Turn returns how far down the line self is to inherit what a failed gateway
// holds, judging without a census. It is zero for the likely successors.
func Turn(m fleet.Members, failed steering.Holdings, self steering.Peer) int {
	if slices.ContainsFunc(failed.Intents, func(i steering.Intent) bool { return i.Target == self }) ||
		slices.ContainsFunc(failed.Commits, func(c steering.Commit) bool { return c.Target == self }) {
		return 0
	}
	start := max(0, slices.IndexFunc(m.Gateways, func(g fleet.Gateway) bool { return g.Addr == failed.Owner.Addr })) // it may have been removed
	ahead := 0
	for _, g := range slices.Concat(m.Gateways[start:], m.Gateways[:start]) {
		if g.Peer == self {
			break
		} else if g.TakesBuckets() {
			ahead++
		}
	}
	return max(0, ahead+1-maxSuccessors)
}
