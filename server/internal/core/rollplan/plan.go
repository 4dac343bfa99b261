// Package rollplan decides the order of a roll: which gateway goes out next,
// and where its connections go. It has no I/O and no clock.
//
// A connection moves once if it lands on a gateway that will not be drained
// again. The first gateways out have no such target, so theirs move twice. Each
// comes back empty and patched, and takes the connections of a later one.
//
// A target serves one drain at a time. Drains plan alone, so two that shared an
// empty target would each fill it.
//
// A host may also be a front, or have a member of the store. The last front never
// goes out, nor two members at once. Hosts that are only fronts go after the gateways.
//
//	Observe every gateway, then for each Turn from Next:
//	drain it to its Targets; Observe those; Emptied; patch it; Observe it; Returned
package rollplan

import (
	"cmp"
	"slices"
)

// Limits bound how much of the fleet is out.
type Limits struct {
	Parallel int // the most gateways that are out at once
	Reserve  int // the fewest that must be left serving; at least one always is
}

// A Gateway is what was last seen of one.
type Gateway struct {
	Name    string
	Load    int  // in any unit, so long as an empty gateway has none
	Serving bool // it is fit to be a target

	Front     bool // it is a front that serves
	OnlyFront bool // it is no gateway
	Store     bool // it has a member of the store
}

// A Turn takes one gateway out.
type Turn struct {
	Gateway string
	Targets []string // none if it is empty
}

// A Plan is one roll.
type Plan struct {
	limits   Limits
	gateways []*gateway
	named    map[string]*gateway
}

type gateway struct {
	Gateway
	waiting bool       // for its turn
	begun   bool       // an earlier roll began it
	out     bool       // in its turn
	targets []*gateway // of its drain, while that runs
	filling bool       // it is among somebody's targets
}

// New plans a roll of the named gateways.
func New(limits Limits, names []string) *Plan {
	limits.Reserve = max(limits.Reserve, 1)
	p := &Plan{limits: limits, named: map[string]*gateway{}}
	for _, name := range names {
		p.gateway(name).waiting = true
	}
	return p
}

func (p *Plan) gateway(name string) *gateway {
	if p.named[name] == nil {
		p.named[name] = &gateway{Gateway: Gateway{Name: name}}
		p.gateways = append(p.gateways, p.named[name])
	}
	return p.named[name]
}

// Observe notes the state of a gateway, whether or not it is in the roll.
func (p *Plan) Observe(g Gateway) { p.gateway(g.Name).Gateway = g }

// Next starts a turn, if one may start now.
func (p *Plan) Next() (Turn, bool) {
	serving, out := p.where((*gateway).serves), p.where(func(g *gateway) bool { return g.out })
	if len(out) >= p.limits.Parallel {
		return Turn{}, false
	} else if len(p.where(func(g *gateway) bool { return !g.OnlyFront && (g.out || g.waiting && g.Serving) })) == 0 {
		return p.nextFront()
	} else if len(serving) <= p.limits.Reserve {
		return Turn{}, false
	}
	free := slices.DeleteFunc(slices.Clone(serving), func(g *gateway) bool { return g.filling })
	slices.SortStableFunc(free, func(a, b *gateway) int { return cmp.Compare(a.Load, b.Load) })
	// The lightest go first, since the first to go are the ones whose connections move twice.
	i := firstInLine(free, func(g *gateway) bool { return p.canSpare(g, 1) })
	if i < 0 {
		return Turn{}, false
	}
	source, someBusy := free[i], len(free) < len(serving)
	targets, ok := choose(source.Load, slices.Delete(free, i, i+1), p.ceiling(len(serving)+len(out)), someBusy)
	if !ok {
		return Turn{}, false
	}
	turn := Turn{Gateway: source.Name, Targets: names(targets)}
	p.Resume(turn)
	return turn, true
}

// nextFront keeps half of the fronts, since those that stay carry the traffic of those that go.
func (p *Plan) nextFront() (Turn, bool) {
	all := p.where(func(g *gateway) bool { return g.Front || g.OnlyFront && g.out })
	only := slices.DeleteFunc(slices.Clone(all), func(g *gateway) bool { return !g.OnlyFront })
	// Half of the hosts that are only fronts stay too, unless there is one.
	if len(p.where(func(g *gateway) bool { return g.OnlyFront && g.out })) >= max(len(only)/2, 1) {
		return Turn{}, false
	}
	reserve := (len(all) + 1) / 2
	i := firstInLine(p.gateways, func(g *gateway) bool { return g.OnlyFront && g.Front && p.canSpare(g, reserve) })
	if i < 0 {
		return Turn{}, false
	}
	turn := Turn{Gateway: p.gateways[i].Name}
	p.Resume(turn)
	return turn, true
}

// Again puts a host first in line, since a hook that failed there should not be tried on another.
func (p *Plan) Again(name string) { p.gateway(name).begun = true }

func firstInLine(line []*gateway, canGo func(*gateway) bool) int {
	if i := slices.IndexFunc(line, func(g *gateway) bool { return g.waiting && g.begun && canGo(g) }); i >= 0 {
		return i
	}
	return slices.IndexFunc(line, func(g *gateway) bool { return g.waiting && canGo(g) })
}

// canSpare reports whether enough fronts, and the store, would be left without g.
func (p *Plan) canSpare(g *gateway, fronts int) bool {
	return !(g.Front && len(p.where(func(o *gateway) bool { return o.Front && !o.out })) <= fronts ||
		g.Store && len(p.where(func(o *gateway) bool { return o.Store && o.out })) > 0)
}

// Resume notes a turn that an earlier roll started.
func (p *Plan) Resume(t Turn) {
	source := p.gateway(t.Gateway)
	source.waiting, source.out = false, true
	for _, name := range t.Targets {
		target := p.gateway(name)
		source.targets, target.filling = append(source.targets, target), true
	}
}

// Emptied says that a gateway's drain is over, which frees its targets.
func (p *Plan) Emptied(name string) {
	source := p.gateway(name)
	for _, target := range source.targets {
		target.filling = false
	}
	source.targets, source.Load = nil, 0
}

// Returned says that a gateway's turn is over.
func (p *Plan) Returned(name string) { p.gateway(name).out = false }

// Waiting returns the gateways that have not had a turn: those that could have
// one if the reserve allowed, and those that are not serving.
func (p *Plan) Waiting() (serving, absent []string) {
	return names(p.where(func(g *gateway) bool { return g.waiting && g.fit() })),
		names(p.where(func(g *gateway) bool { return g.waiting && !g.fit() }))
}

func (g *gateway) fit() bool { return g.Serving || g.OnlyFront && g.Front }

func (g *gateway) serves() bool { return g.Serving && !g.out }

func (p *Plan) where(holds func(*gateway) bool) (found []*gateway) {
	for _, g := range p.gateways {
		if holds(g) {
			found = append(found, g)
		}
	}
	return found
}

func names(gateways []*gateway) (all []string) {
	for _, g := range gateways {
		all = append(all, g.Name)
	}
	return all
}
