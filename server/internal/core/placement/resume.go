package placement

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// MayResumeWith reports whether a gateway that has lost its gate, and kept its sockets and a copy of its routes,
// may go on as the same incarnation. The copy is stale if an agent that keeps none has claimed a bucket since.
func (c Census) MayResumeWith(self steering.Peer, routes map[steering.Bucket]steering.Route) bool {
	g, _ := c.Members.At(self.Addr)
	mayLive := !g.Addr.IsValid() || g.Life == fleet.Alive && (g.Peer == self || g.Incarnation == fleet.Missing) // if the store has lost it, its join will tell
	return mayLive && !slices.ContainsFunc(c.Holdings, func(h steering.Holdings) bool {
		return h.Owner == self && slices.ContainsFunc(h.Claims, func(claim steering.Claim) bool { return claim.Epoch > routes[claim.Bucket].Epoch })
	})
}

// MayResume is MayResumeWith for one that has no copy.
// Its claims give it back its routes. But only the gate knew how a handoff had ended, so it must be party to none.
func (c Census) MayResume(self steering.Peer) bool {
	if g, _ := c.Members.At(self.Addr); c.Adopting || g.Peer != self || g.Life != fleet.Alive {
		return false
	}
	own := map[steering.Bucket]bool{}
	for _, h := range c.Holdings {
		if h.Owner != self {
			continue
		}
		if len(h.Intents)+len(h.Expected)+len(h.WithStragglers)+len(h.Commits) > 0 {
			return false
		}
		for _, claim := range slices.Concat(h.Claims, h.Inherited) {
			own[claim.Bucket] = true
		}
	}
	maySend := func(h steering.Holdings) bool {
		return slices.ContainsFunc(h.Intents, func(i steering.Intent) bool { return i.Target == self || own[i.Bucket] }) ||
			slices.ContainsFunc(h.WithStragglers, func(b steering.Bucket) bool { return own[b] })
	}
	committed := slices.ContainsFunc(c.Members.Commits, func(commit steering.Commit) bool { return commit.Target == self })
	return len(own) > 0 && !committed && !slices.ContainsFunc(c.Holdings, maySend)
}
