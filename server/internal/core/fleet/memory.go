package fleet

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A store that has lost its contents gets them back from what the daemons remember.
// Any memory may be stale, and nothing says which is the latest.

// modeOrder ends with the mode that is safest to boot in, for somebody may be about to cut the power.
var modeOrder = []Mode{Serving, Draining, Drained}

// AsMissing returns the record that stands for a remembered gateway until it is back.
func (g Gateway) AsMissing() Gateway {
	if g.Incarnation != Missing {
		g.Was = g.Incarnation
	}
	g.Incarnation, g.Life, g.Skipped = Missing, Alive, false
	return g
}

// Recalling returns g's record, given one more memory of it.
func (g Gateway) Recalling(memory Gateway) Gateway {
	if g.Incarnation != Missing {
		return g
	}
	g.Disputed = g.Disputed || memory.Disputed || g.Mode != memory.Mode
	if slices.Index(modeOrder, g.Mode) < slices.Index(modeOrder, memory.Mode) {
		g.Mode = memory.Mode
	}
	if g.Was != memory.AsMissing().Was {
		g.Was = 0
	}
	return g
}

// SurelyDrained reports whether g is drained, by every memory if it is missing.
func (g Gateway) SurelyDrained() bool { return g.Mode == Drained && !g.Disputed }

// Displaced returns the missing gateways at whose addresses another has joined.
func (m Members) Displaced() (displaced []Gateway) {
	for _, g := range m.Gateways {
		if g.Incarnation == Missing && m.JoinedAt(g) {
			displaced = append(displaced, g)
		}
	}
	return displaced
}

// JoinedAt reports whether a gateway that is not missing has g's address.
func (m Members) JoinedAt(g Gateway) bool {
	return slices.ContainsFunc(m.Gateways, func(o Gateway) bool { return o.Addr == g.Addr && o.Incarnation != Missing })
}

// Deaths returns the incarnations that an empty store must be told are dead: those that are not known to have been replaced.
func (m Members) Deaths() []steering.Peer {
	dead := slices.DeleteFunc(slices.Clone(m.Buried), func(p steering.Peer) bool {
		g, _ := m.At(p.Addr)
		return g.Incarnation != Missing && g.Peer != p
	})
	for _, g := range m.Gateways {
		if p := (steering.Peer{Addr: g.Addr, Incarnation: g.AsMissing().Was}); g.Life != Alive && p.Incarnation > NeverBooted && !slices.Contains(dead, p) {
			dead = append(dead, p)
		}
	}
	return dead
}

// Barred returns the incarnations that must never have a lease again, whatever the gateways' records say.
// A front tells a gate of its death only by its incarnation, which a missing gateway's record does not name as its own.
func (m Members) Barred() []steering.Peer {
	barred := slices.Concat(m.Buried, m.Gone)
	for _, g := range m.Gateways {
		if g.Incarnation == Missing && g.Life != Alive && g.Was > NeverBooted {
			barred = append(barred, steering.Peer{Addr: g.Addr, Incarnation: g.Was})
		}
	}
	return barred
}

// Outdate reports whether m has a later life of a node than own, which is from that node's disk. So that disk has been put back.
func (m Members) Outdate(own Members) bool {
	return slices.ContainsFunc(own.Gateways, func(was Gateway) bool {
		g, _ := m.Named(was.Name)
		return g.Incarnation > NeverBooted && g.Incarnation != was.AsMissing().Was
	}) || slices.ContainsFunc(own.Fronts, func(was Front) bool {
		f, _ := m.FrontNamed(was.Name)
		return f.KeySerial > was.KeySerial
	})
}
