package fleet

import "slices"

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

// Skippable returns the gateways that are missing, if no front hears any of them.
func (m Members) Skippable() (missing []Gateway) {
	for _, g := range m.Gateways {
		if g.Incarnation != Missing || g.Life == Dead {
			continue
		} else if g.Unheard == 0 {
			return nil
		}
		missing = append(missing, g)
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
