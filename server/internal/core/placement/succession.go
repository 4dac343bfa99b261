package placement

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// An Inheritance is what one gateway should now claim. It is only good while the members are
// unchanged, and nobody else has inherited anything but, if it is a Share, their own.
type Inheritance struct {
	Claims []steering.Claim
	// Share says that the members alone give it every one of those buckets, so no other gateway's share has any.
	Share   bool
	Orphans int // how many buckets need a successor, here or elsewhere
}

// Inheritance returns self's. Once it is late, the first in line also take the shares that others have not.
//
// A gateway that is unheard or bypassed counts as such only once it is in silenced: it can no longer reset anybody.
func (c Census) Inheritance(ownerships []Ownership, silenced []steering.Peer, self steering.Peer, late bool) Inheritance {
	s := succession{Census: c, silenced: silenced}
	decided := map[handover]*heirs{} // a million buckets have few different answers
	in := Inheritance{Share: !c.Adopting}
	mayServe := c.servedByAgentless()
	for b, t := range ownerships {
		if mayServe(steering.Bucket(b), t) {
			continue
		}
		key := handover{t.Owner, t.Intent.Target, t.Intent.Committed}
		h, known := decided[key]
		if !known {
			h = s.decide(key)
			decided[key] = h
		}
		if h == nil {
			continue
		}
		in.Orphans++
		chosen := pick(h.sharing, b)
		own := chosen == self && !slices.Contains(h.absent, self)
		unclaimed := len(h.sharing) == 0 || slices.Contains(h.absent, chosen)
		if own || late && slices.Contains(h.standIns, self) || unclaimed && pick(h.standIns, b) == self {
			in.Claims = append(in.Claims, c.claimAbove(steering.Bucket(b), t))
			in.Share = in.Share && own && t.Intent.Epoch == 0
		}
	}
	return in
}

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

// maxStandIns is small since they take turns at the store.
const maxStandIns = 4

// heirs are those who may inherit some buckets.
type heirs struct {
	sharing  []steering.Peer // by the members alone
	absent   []steering.Peer // those of them whose agents are out of touch
	standIns []steering.Peer // who take what those do not
}

func only(p steering.Peer) *heirs { return &heirs{standIns: []steering.Peer{p}} }

type succession struct {
	Census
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
			if others := s.following(h.target.Addr, h.owner); len(others.standIns) > 0 {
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

// following returns who shares the buckets of the gateway at addr: its own next
// incarnation if that is serving, or else the first in line, outside its zone if any is.
func (c Census) following(addr netip.Addr, except steering.Peer) *heirs {
	failed, _ := c.Members.At(addr)
	l := lineOf(c.Members)
	if c.Adopting {
		l.turns = 1 // each adopter goes on reading censuses for as long as any gateway is missing
	}
	// A drain can wait. Clients cannot.
	for _, mode := range []fleet.Mode{fleet.Serving, fleet.Draining} {
		fit := slices.DeleteFunc(slices.Clone(l.gateways), func(g fleet.Gateway) bool {
			return !g.Current() || g.Mode != mode || g.Incarnation == fleet.NeverBooted || g.Peer == except
		})
		if slices.Contains(fit, failed) {
			return only(failed.Peer)
		}
		outside := slices.DeleteFunc(slices.Clone(fit), func(g fleet.Gateway) bool { return g.Zone == failed.Zone || failed.Zone == "" })
		for _, candidates := range [][]fleet.Gateway{outside, fit} {
			if h := c.heirsAmong(candidates, l.turns*perTurn); len(h.standIns) > 0 {
				return h
			}
		}
	}
	return &heirs{}
}

func (c Census) heirsAmong(candidates []fleet.Gateway, sharing int) *heirs {
	h := &heirs{}
	for i, g := range candidates {
		present := slices.Contains(c.Present, g.Name)
		if present && len(h.standIns) < maxStandIns {
			h.standIns = append(h.standIns, g.Peer)
		}
		if i < sharing {
			if h.sharing = append(h.sharing, g.Peer); !present {
				h.absent = append(h.absent, g.Peer)
			}
		}
	}
	return h
}

// Heirless returns the dead whose inherited claims nobody is fit to take over just now.
func (c Census) Heirless() (dead []steering.Peer) {
	for _, h := range c.Holdings {
		if len(h.Inherited) > 0 && c.Members.IsDead(h.Owner) && len(c.following(h.Owner.Addr, steering.Peer{}).standIns) == 0 {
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
