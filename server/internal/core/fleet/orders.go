package fleet

import (
	"net/netip"
	"slices"
	"strings"
)

// A Party is somebody who may order a node's drain.
type Party string

// The parties.
const (
	ByOperator     Party = "an operator"
	ByRoll         Party = "a roll"
	ByShutdown     Party = "a shutdown"        // of this boot, so the host may be going down
	ByLastShutdown Party = "the last shutdown" // from which it has booted
	ByUnknown      Party = "an unknown party"  // the node has lost its disk
)

// Orders are the parties for whom a node is drained. It serves again when each has lifted its own.
type Orders []Party

// Has reports whether any of the parties is among them.
func (o Orders) Has(parties ...Party) bool { return len(o.Without(parties...)) < len(o) }

// With adds parties.
func (o Orders) With(parties ...Party) Orders {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(o, parties))))
}

// Without removes parties.
func (o Orders) Without(parties ...Party) Orders {
	return slices.DeleteFunc(slices.Clone(o), func(p Party) bool { return slices.Contains(parties, p) })
}

// Standing returns the orders in force on a node that has noted o. An undrain ends them all, and no drain is nobody's.
func (o Orders) Standing(mode Mode) Orders {
	switch {
	case mode == Serving:
		return nil
	case len(o) == 0:
		return Orders{ByUnknown}
	}
	return o
}

// AfterBoot returns what they are once the host has booted.
func (o Orders) AfterBoot() Orders {
	if !o.Has(ByShutdown) {
		return o
	}
	return o.Without(ByShutdown).With(ByLastShutdown)
}

func (o Orders) String() string {
	var names []string
	for _, p := range o {
		names = append(names, string(p))
	}
	return strings.Join(names, " and ")
}

// HasNodeAt reports whether a gateway or a front has that address.
func (m Members) HasNodeAt(addr netip.Addr) bool {
	return slices.ContainsFunc(m.Gateways, func(g Gateway) bool { return g.Addr == addr }) ||
		slices.ContainsFunc(m.Fronts, func(f Front) bool { return f.Addr == addr })
}

// LiftedSinceMissed returns those of Missed that serve. So the order has been lifted, and a stale memory has brought it back.
func (m Members) LiftedSinceMissed() []string {
	return slices.DeleteFunc(slices.Clone(m.Missed), func(host string) bool {
		if g, isGateway := m.find(func(g *Gateway) bool { return g.Addr.String() == host }); isGateway {
			return !g.TakesBuckets()
		}
		return !slices.ContainsFunc(m.Fronts, func(f Front) bool { return f.Addr.String() == host && f.Mode == Serving })
	})
}
