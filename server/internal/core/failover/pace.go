package failover

import "github.com/tidewater/relay/server/internal/core/fleet"

// A Pace is how fast grace periods run. The more gateways are unheard, the likelier it is that the network is to blame.
type Pace int

// The paces. One gateway alone always has the usual one.
const (
	Stopped Pace = 0 // half or more are unheard; each grace period then starts again
	Slow    Pace = 1 // over a tenth are
	Usual   Pace = 3
)

// PaceOf does not count the drained and the dead.
func PaceOf(m fleet.Members, unheard func(fleet.Gateway) bool) Pace {
	var all, lost int
	for _, g := range m.Gateways {
		if g.Life == fleet.Alive && !g.SurelyDrained() && g.Incarnation != fleet.NeverBooted {
			if all++; unheard(g) {
				lost++
			}
		}
	}
	switch {
	case lost <= 1 || lost*10 <= all:
		return Usual
	case lost*2 < all:
		return Slow
	}
	return Stopped
}

// Awaited names the gateways that are missing from a wiped store, if one grace period will end the wait for every one.
func Awaited(m fleet.Members) (names []string) {
	if missing := m.Skippable(); len(missing) > 0 && len(m.Agentless()) == 0 && PaceOf(m, fleet.Gateway.Down) == Usual {
		for _, g := range missing {
			names = append(names, g.Name)
		}
	}
	return names
}
