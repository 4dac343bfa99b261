package placement

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// KeepsCommits reports whether every living gateway would leave a dead one's commits for their targets, and read its own.
func (c Census) KeepsCommits() bool {
	return !slices.ContainsFunc(c.Holdings, func(h steering.Holdings) bool {
		return !h.KnowsCommits && h.Owner.Incarnation != fleet.NeverBooted && !c.Members.IsDead(h.Owner)
	})
}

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
	for _, b := range stranded {
		t := ownerships[b]
		awaited := t.Owner
		if t.Owner == self && t.Intent.Committed {
			awaited = t.Intent.Target
		} else if t.Intent.Epoch != 0 {
			continue // a third gateway may have the bucket, and would not learn that it must cede
		}
		switch g, _ := c.Members.At(awaited.Addr); {
		case awaited == self || g.Peer != awaited || g.Down() || slices.Contains(c.Present, g.Name):
		case s.bypassed(g):
			claims = append(claims, steering.Claim{Bucket: b, Epoch: max(t.Epoch, t.Intent.Epoch, c.Floor) + 1})
		case g.Bypassed == 0 && !slices.Contains(absent, g):
			absent = append(absent, g)
		}
	}
	return claims, absent
}
