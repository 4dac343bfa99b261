package placement

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Rescue is for buckets of which self has a commit or stragglers. Their target or owner may have no agent,
// though its host lives, and so it would never get a successor. Self takes those buckets back, to move them
// elsewhere. Rescue returns those claims, and the gateways that must first be bypassed, as for [Census.Absentees].
func (c Census) Rescue(ownerships []Ownership, silenced []steering.Peer, self steering.Peer, stranded []steering.Bucket) (claims []steering.Claim, absent []fleet.Gateway) {
	elsewhere := func(g fleet.Gateway) bool {
		return g.Addr != self.Addr && g.TakesBuckets() && slices.Contains(c.Present, g.Name)
	}
	if c.Adopting || !slices.ContainsFunc(c.Members.Gateways, elsewhere) {
		return nil, nil
	}
	s := succession{Census: c, silenced: silenced}
	// outOfTheWay reports whether p is bypassed, and has it marked if it has no agent.
	outOfTheWay := func(p steering.Peer) bool {
		g, _ := c.Members.At(p.Addr)
		if p == self || g.Peer != p || g.Down() || slices.Contains(c.Present, g.Name) {
			return false
		}
		if g.Bypassed == 0 && !slices.Contains(absent, g) {
			absent = append(absent, g)
		}
		return s.bypassed(g)
	}
	for _, b := range stranded {
		t := ownerships[b]
		var free bool
		if third := t.Intent.Target; t.Owner == self && t.Intent.Committed {
			free = outOfTheWay(third)
		} else {
			// A third gateway may have the bucket, and would not learn that it must cede. If it can, it takes the bucket itself.
			free = outOfTheWay(t.Owner) && (t.Intent.Epoch == 0 || third == self || s.failed(third) || c.drained(third) || outOfTheWay(third))
		}
		if free {
			claims = append(claims, c.claimAbove(b, t))
		}
	}
	return claims, absent
}

// Intercept returns the claims with which their targets end the moves that a bypassed gateway had
// planned, for the buckets whose stragglers are waiting on others. Those can then follow.
func (c Census) Intercept(ownerships []Ownership, silenced []steering.Peer) (claims []handoff.Owner) {
	if c.Adopting {
		return nil
	}
	s := succession{Census: c, silenced: silenced}
	for _, h := range c.Holdings {
		for _, b := range h.WithStragglers {
			t := ownerships[b]
			if t.Intent.Epoch == 0 || h.Owner == t.Owner || c.drained(t.Intent.Target) || c.Members.IsDead(h.Owner) {
				continue
			}
			if g, _ := c.Members.At(t.Owner.Addr); g.Peer == t.Owner && !g.Down() && s.bypassed(g) {
				claims = append(claims, handoff.Owner{Claim: c.claimAbove(b, t), Peer: t.Intent.Target})
			}
		}
	}
	return claims
}

// claimAbove is above any epoch that the failed could have used.
func (c Census) claimAbove(b steering.Bucket, t Ownership) steering.Claim {
	return steering.Claim{Bucket: b, Epoch: max(t.Epoch, t.Intent.Epoch, c.Floor) + 1}
}
