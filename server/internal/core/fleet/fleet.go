// Package fleet describes who is in a fleet, and who among them is alive.
package fleet

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/core/version"
)

// Mode is what the operator wants of a gateway or a front. It survives a reboot.
type Mode string

// The modes.
const (
	Serving  Mode = "serving"
	Draining Mode = "draining"
	Drained  Mode = "drained"
)

// Life is what the fleet has decided about an incarnation. It only moves forward.
type Life string

// The stages of life.
const (
	Alive Life = "alive"
	Dying Life = "dying" // the fronts are told to stop renewing its lease
	Dead  Life = "dead"  // its lease has run out, so it can never send again
)

// Precedes reports whether l is the earlier stage.
func (l Life) Precedes(later Life) bool {
	order := []Life{Alive, Dying, Dead}
	return slices.Index(order, l) < slices.Index(order, later)
}

// NeverBooted is the incarnation that holds a gateway's first buckets until it boots.
const NeverBooted uint64 = 1

// Missing stands for whichever incarnation is at an address, after the store
// has lost its record and until the gateway itself has put that back.
const Missing uint64 = 0

// A Gateway is the latest incarnation of a named gateway.
type Gateway struct {
	Name string
	steering.Peer
	Mode Mode
	Life Life
	// Zone names the hosts that may fail, or be drained, together. It is empty if its daemon has no such setting.
	Zone string `json:",omitempty"`
	// Unheard is not zero while no front can hear it, and different each time.
	// Others may then take its buckets, but not its connections.
	Unheard int64 `json:",omitempty"`
	// Returning says that it is heard again, or that the store has lost its records.
	// Its agent has yet to find out which of its buckets it still owns.
	Returning bool `json:",omitempty"`
	// Bypassed is not zero once others may inherit what was on its way to it, since its
	// agent was away. It is different each time, and is set and cleared with Returning.
	Bypassed int64 `json:",omitempty"`
	// OnlyBypassed says that it is Returning for no other reason: it has not been down.
	OnlyBypassed bool `json:",omitempty"`
	// Disputed says of a missing gateway that memories differ on its mode. So it may have clients, though it is Drained.
	Disputed bool `json:",omitempty"`
	// Was is the incarnation of a missing gateway, if every memory has the same.
	Was uint64 `json:",omitempty"`
	// MayBe has each that is remembered, if they differ. It is a list in text, so that records can be compared.
	MayBe string `json:",omitempty"`
	// Skipped says of a missing gateway that every front has said whom it remembers, so no other will turn up. See [Members.Skipped].
	Skipped bool `json:",omitempty"`
}

// Down reports whether g is unheard, dying or dead.
func (g Gateway) Down() bool { return g.Life != Alive || g.Unheard != 0 }

// Current reports whether g is up, and knows that nobody has taken its buckets.
func (g Gateway) Current() bool { return !g.Down() && !g.Returning && g.Incarnation != Missing }

// IsCurrent reports whether p is the incarnation of a gateway that is [Gateway.Current].
func (m Members) IsCurrent(p steering.Peer) bool {
	g, _ := m.At(p.Addr)
	return g.Peer == p && g.Current()
}

// MaxRemoved is how many removed gateways stay listed.
const MaxRemoved = 2048

// Members is the whole fleet, in order of name.
type Members struct {
	Gateways []Gateway
	Fronts   []Front
	// Removed are dead, and no longer members. Each is listed, in order of
	// address, until another gateway joins at that address, or [MaxRemoved] more have been removed.
	Removed []Gateway
	// Gone are incarnations that were removed before the store lost its contents. A stale
	// memory may have said so, and their addresses may be in use again.
	Gone []steering.Peer `json:",omitempty"`
	// Buried are incarnations that were dying or dead when the store lost its contents. No death is undone, so no such memory is stale.
	Buried []steering.Peer `json:",omitempty"`
	// FormerFronts were removed. Each has only its address, its last mode if that is known, and its last KeySerial, for a later front there has a higher one.
	FormerFronts []Front `json:",omitempty"`
	// Ended are the store's earlier generations. A store that has one of them has been put back from a backup.
	Ended []string `json:",omitempty"`
	// Missed are the addresses of hosts that an operator has drained. Their disks may lack that order, if they were off or have been put back.
	Missed []string `json:",omitempty"`
	// Commits were left by drains for targets that were away. They are here since
	// every daemon remembers the members, and gives them back to a store that has lost them.
	Commits []steering.Commit `json:",omitempty"`
	// Revoked says which certificates count for less than they claim.
	Revoked Revocations `json:",omitempty"`
	// Keys sign the signals.
	Keys steering.Keys `json:",omitzero"`
	// Egress has the addresses that the fleet has gained since it began.
	Egress []netip.Prefix `json:",omitempty"`
	// Balancing says that the operator has switched automatic balancing on.
	// That cools a hot gateway with no command: in 2.0 to 3.0 s on average, on labs of up to 18,000 clients (journal/decisions/balancing.md). It is
	// off in a new fleet, so that nothing moves unasked. Turn it on if some gateways' clients can become much busier than the rest. It was not
	// timed with 60,000 on a gateway. See journal/decisions/balancing.md.
	Balancing bool
	// Rolling says that a roll has begun, and has neither finished nor been abandoned.
	Rolling bool
	// RollTimeout is that of the last roll's lock.
	RollTimeout time.Duration `json:",omitempty"`
	// Versions say what every daemon can be counted on to understand.
	Versions version.Fleet
}

// Named finds a gateway by name.
func (m Members) Named(name string) (Gateway, bool) {
	return m.find(func(g *Gateway) bool { return g.Name == name })
}

// At finds a gateway by address.
func (m Members) At(addr netip.Addr) (Gateway, bool) {
	return m.find(func(g *Gateway) bool { return g.Addr == addr })
}

// find copies no record but the one, since there may be thousands.
func (m Members) find(match func(*Gateway) bool) (Gateway, bool) {
	for i := range m.Gateways {
		if match(&m.Gateways[i]) {
			return m.Gateways[i], true
		}
	}
	return Gateway{}, false
}

// IsDead reports whether p can never send again: it was declared dead, or its
// host has booted since. A zero incarnation stands for the latest. A peer that
// is not known is not dead, since the store may have lost its record.
func (m Members) IsDead(p steering.Peer) bool {
	g, known := m.At(p.Addr)
	if !known {
		return m.WasRemoved(p.Addr)
	}
	return g.Life == Dead || p.Incarnation != 0 && g.Incarnation != Missing && p.Incarnation != g.Incarnation
}

// WasRemoved reports whether the last gateway at addr was.
func (m Members) WasRemoved(addr netip.Addr) bool {
	return slices.ContainsFunc(m.Removed, func(g Gateway) bool { return g.Addr == addr })
}

// StillGone returns those of Gone at whose addresses no gateway is listed, up to [MaxRemoved] of them.
func (m Members) StillGone() []steering.Peer {
	if len(m.Gone) == 0 {
		return nil
	}
	listed := map[netip.Addr]bool{}
	for _, g := range m.WithRemoved() {
		listed[g.Addr] = true
	}
	gone := slices.DeleteFunc(slices.Clone(m.Gone), func(p steering.Peer) bool { return listed[p.Addr] })
	return gone[:min(len(gone), MaxRemoved)]
}

// WithRemoved returns the gateways, and then those that were removed.
func (m Members) WithRemoved() []Gateway { return slices.Concat(m.Gateways, m.Removed) }

// Missing returns the names of the gateways that may hold claims which the store lacks.
func (m Members) Missing() []string {
	var names []string
	for _, g := range m.Gateways {
		if g.Incarnation == Missing && g.Life != Dead {
			names = append(names, g.Name)
		}
	}
	return names
}

// DeadSince returns the incarnations that were living in before, and are dead now.
func (m Members) DeadSince(before Members) []steering.Peer {
	var dead []steering.Peer
	for i, g := range before.Gateways {
		unchanged := i < len(m.Gateways) && m.Gateways[i] == g // nearly always, which spares a search
		if g.Life != Dead && g.Incarnation != NeverBooted && !unchanged && m.IsDead(g.Peer) {
			dead = append(dead, g.Peer)
		}
	}
	return dead
}

// RoutineSince reports whether nothing has changed since before but what a roll
// changes in gateways other than self: their modes, and the lives of the drained.
// An undrain is not routine: a gateway that is remembered as drained does not count among the many that are unheard.
func (m Members) RoutineSince(before Members, self string) bool {
	routine := func(is, was Gateway) bool {
		if is != was && is.Name != self {
			if was.Mode == Drained && is.Mode == Drained && was.Incarnation != Missing {
				was.Incarnation, was.Life, was.Unheard, was.Returning = is.Incarnation, is.Life, is.Unheard, is.Returning
			}
			if was.Mode != Drained {
				was.Mode = is.Mode
			}
		}
		return is == was
	}
	return m.Balancing == before.Balancing && m.Rolling == before.Rolling && m.Versions == before.Versions &&
		m.RollTimeout == before.RollTimeout && slices.Equal(m.Barred(), before.Barred()) && slices.EqualFunc(m.Fronts, before.Fronts, sameHost) &&
		slices.Equal(m.Ended, before.Ended) && slices.Equal(m.Missed, before.Missed) && slices.Equal(m.FormerFronts, before.FormerFronts) &&
		slices.Equal(m.Revoked, before.Revoked) && m.Keys == before.Keys &&
		slices.Equal(m.Commits, before.Commits) && slices.Equal(m.Removed, before.Removed) && slices.EqualFunc(m.Gateways, before.Gateways, routine)
}

// Patching reports whether a roll or a drain is under way.
func (m Members) Patching() bool {
	return m.Rolling || slices.ContainsFunc(m.Gateways, func(g Gateway) bool { return g.Mode == Draining && !g.Down() })
}

// Addrs returns the addresses of the gateways that match, removed ones included.
func (m Members) Addrs(match func(Gateway) bool) []netip.Addr {
	var addrs []netip.Addr
	for _, gateways := range [][]Gateway{m.Gateways, m.Removed} { // not joined: every agent does this at every change
		for _, g := range gateways {
			if match(g) {
				addrs = append(addrs, g.Addr)
			}
		}
	}
	return addrs
}

// AddrsBeyond returns the addresses of the members that before did not have.
func (m Members) AddrsBeyond(before Members) []netip.Addr {
	sameAddr := func(a, b Gateway) bool { return a.Addr == b.Addr }
	if slices.EqualFunc(m.Fronts, before.Fronts, sameHost) && slices.EqualFunc(m.Gateways, before.Gateways, sameAddr) {
		return nil
	}
	known := map[netip.Addr]bool{}
	for _, addr := range before.addrs() {
		known[addr] = true
	}
	return slices.DeleteFunc(m.addrs(), func(addr netip.Addr) bool { return known[addr] })
}

func (m Members) addrs() []netip.Addr {
	var addrs []netip.Addr
	for _, g := range m.Gateways {
		addrs = append(addrs, g.Addr)
	}
	for _, f := range m.Fronts {
		addrs = append(addrs, f.Addr)
	}
	return addrs
}

// TakesBuckets reports whether g may be given buckets.
func (g Gateway) TakesBuckets() bool {
	return !g.Down() && g.Mode == Serving && g.Incarnation != NeverBooted && g.Incarnation != Missing
}

// MayTakeBuckets reports whether g does, or might in a moment, being only unheard, or missing from a wiped store.
func (g Gateway) MayTakeBuckets() bool {
	return g.Life == Alive && g.Mode == Serving && g.Incarnation != NeverBooted
}
