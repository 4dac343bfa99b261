package fleet

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A store that has lost its contents gets them back from what the daemons remember.
// Any memory may be stale, and nothing says which is the latest.

// modeOrder ends with the mode that is safest to boot in, for somebody may be about to cut the power.
var modeOrder = []Mode{Serving, Draining, Drained}

// AsMissing returns the record that stands for a remembered gateway until it is back.
func (g Gateway) AsMissing() Gateway {
	if g.Incarnation != Missing {
		g.Was, g.MayBe = g.Incarnation, ""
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
	if g.Was == 0 || g.Was != memory.AsMissing().Was {
		var all []string
		for _, p := range slices.Concat(g.Incarnations(), memory.Incarnations()) {
			if p.Addr == g.Addr { // nobody has listened for one at another address
				all = append(all, strconv.FormatUint(p.Incarnation, 10))
			}
		}
		slices.Sort(all)
		g.Was, g.MayBe = 0, strings.Join(slices.Compact(all), " ")
	}
	return g
}

// Incarnations returns those that die with g: its own, or each that is remembered if it is missing.
func (g Gateway) Incarnations() []steering.Peer {
	g = g.AsMissing()
	all := []steering.Peer{{Addr: g.Addr, Incarnation: g.Was}}
	for word := range strings.FieldsSeq(g.MayBe) {
		incarnation, _ := strconv.ParseUint(word, 10, 64)
		all = append(all, steering.Peer{Addr: g.Addr, Incarnation: incarnation})
	}
	return slices.DeleteFunc(all, func(p steering.Peer) bool { return p.Incarnation <= NeverBooted })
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
		if g.Life == Alive {
			continue
		}
		for _, p := range g.Incarnations() {
			if !slices.Contains(dead, p) {
				dead = append(dead, p)
			}
		}
	}
	return dead
}

// Barred returns the incarnations that must never have a lease again, whatever the gateways' records say.
// A front tells a gate of its death only by its incarnation, which a missing gateway's record does not name as its own.
func (m Members) Barred() []steering.Peer {
	barred := slices.Concat(m.Buried, m.Gone)
	for _, g := range m.Gateways {
		if g.Incarnation == Missing && g.Life != Alive {
			barred = append(barred, g.Incarnations()...)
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
