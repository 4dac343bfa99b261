package fleet

import (
	"net/netip"
	"slices"
)

// A Stage is how far the fleet has come in restoring a store that lost everything.
type Stage string

// The stages, in order.
const (
	Restoring Stage = "restoring" // gateways have yet to put their claims back, so nobody may inherit
	Adopting  Stage = "adopting"  // what nobody claims now belonged to the dead
	Whole     Stage = ""
)

// CopiedSkipped is how many skipped gateways get a copy of each packet, since nobody knows whose it is.
const CopiedSkipped = 12

// maxAgentless is how many missing gateways may be heard while others are skipped. Each gets a copy too.
const maxAgentless = 3

// Agentless returns the gateways that are missing, and that a front hears. They serve on, by their gates' routes.
func (m Members) Agentless() []netip.Addr {
	return m.Addrs(func(g Gateway) bool { return g.Incarnation == Missing && g.Life != Dead && g.Unheard == 0 })
}

// Skippable returns the gateways that are missing and unheard, unless many others are [Members.Agentless].
func (m Members) Skippable() (missing []Gateway) {
	for _, g := range m.Gateways {
		if g.Incarnation == Missing && g.Life != Dead && g.Unheard != 0 {
			missing = append(missing, g)
		}
	}
	if len(missing) > 0 && len(m.Agentless()) > maxAgentless {
		return nil
	}
	return missing
}

// Skipped returns the gateways whose new clients need not wait for the end of [Restoring]. Others may adopt
// what nobody claims. But the skipped may have connections in any bucket, so whatever is inherited stays quiet until then.
// The stage does not change, so no drain ends, and an agent that is too old to know all this does nothing.
func (m Members) Skipped() []Gateway {
	if missing := m.Skippable(); !slices.ContainsFunc(missing, func(g Gateway) bool { return !g.Skipped }) {
		return missing
	}
	return nil
}
