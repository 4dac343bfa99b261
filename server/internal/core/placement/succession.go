package placement

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// servedByAgentless tells the buckets that a gateway which is missing and heard may have. Only a front's table can say.
func (c Census) servedByAgentless() func(steering.Bucket, Ownership) bool {
	agentless := c.Members.Agentless()
	return func(b steering.Bucket, t Ownership) bool {
		if len(agentless) == 0 || t.Owner != (steering.Peer{}) {
			return false
		}
		to, skipped := c.Steered[b]
		return !skipped || slices.Contains(agentless, to)
	}
}

// heirs are those who may inherit some buckets.
type heirs struct {
	party steering.Peer   // to the buckets' handoff. It may have their connections, so no other will do
	fit   []fleet.Gateway // or else any of these
}

func only(p steering.Peer) *heirs { return &heirs{party: p} }

type succession struct {
	Census
	// A gateway that is unheard or bypassed counts as such only once it is among these: it can no longer reset anybody.
	silenced []steering.Peer
}

// A handover is all of an Ownership that decides its successors.
type handover struct {
	owner, target steering.Peer
	committed     bool
}

// decide returns nil if the bucket needs no successor.
// A bucket under an intent goes to the party that survives, which may have its connections.
func (s succession) decide(h handover) *heirs {
	var none steering.Peer
	target, _ := s.Members.At(h.target.Addr)
	switch {
	case h.owner == none && !s.Adopting:
		return nil
	case h.owner != none && !s.failed(h.owner):
		if h.target != none && s.Members.IsDead(h.target) {
			return only(h.owner)
		} else if h.committed && s.failed(h.target) {
			// The source comes last, since it is trying to be rid of the bucket.
			if others := s.following(h.target.Addr, h.owner); len(others.fit) > 0 {
				return others
			}
			return only(h.owner)
		}
		return nil
	case h.target != none && !s.failed(h.target) && target.Mode != fleet.Drained && !s.bypassed(target):
		return only(h.target)
	}
	return s.following(h.owner.Addr, none)
}

func (s succession) failed(p steering.Peer) bool {
	g, _ := s.Members.At(p.Addr)
	if s.Members.IsDead(p) || g.Skipped && g.Unheard != 0 {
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

// following returns who may share the buckets of the gateway at addr: its own next incarnation
// if that is serving, or else those whose agents are in touch, outside its zone if any is.
func (c Census) following(addr netip.Addr, except steering.Peer) *heirs {
	failed, _ := c.Members.At(addr)
	present := make(map[string]bool, len(c.Present))
	for _, name := range c.Present {
		present[name] = true
	}
	// A drain can wait. Clients cannot.
	for _, mode := range []fleet.Mode{fleet.Serving, fleet.Draining} {
		fit := slices.DeleteFunc(slices.Clone(c.Members.Gateways), func(g fleet.Gateway) bool {
			return !g.Current() || g.Mode != mode || g.Incarnation == fleet.NeverBooted || g.Peer == except
		})
		if slices.Contains(fit, failed) {
			return &heirs{fit: []fleet.Gateway{failed}}
		}
		fit = slices.DeleteFunc(fit, func(g fleet.Gateway) bool { return !present[g.Name] })
		outside := slices.DeleteFunc(slices.Clone(fit), func(g fleet.Gateway) bool { return g.Zone == failed.Zone || failed.Zone == "" })
		if len(outside) > 0 {
			return &heirs{fit: outside}
		} else if len(fit) > 0 {
			return &heirs{fit: fit}
		}
	}
	return &heirs{}
}

// Heirless returns the dead whose inherited claims nobody is fit to take over just now.
func (c Census) Heirless() (dead []steering.Peer) {
	for _, h := range c.Holdings {
		if len(h.Inherited) > 0 && c.Members.IsDead(h.Owner) && len(c.following(h.Owner.Addr, steering.Peer{}).fit) == 0 {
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
