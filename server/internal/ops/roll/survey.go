package roll

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/rollplan"
)

// The whole fleet is asked for its load once. After that the store's watch says
// who serves, and a gateway is asked again only if the roll has changed its
// load, or it should be serving and was not found so.

const maxAsking = 64

// An observation is what the roll last saw of a gateway.
type observation struct {
	load  int
	unfit error // why it could be neither drained nor filled
}

// survey asks the named gateways, and tells the loop.
func (r *roll) survey(ctx context.Context, names []string) {
	found := r.observe(ctx, names)
	r.do(func() { maps.Copy(r.seen, found) })
}

func (r *roll) observe(ctx context.Context, names []string) map[string]observation {
	found := make([]observation, len(names))
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for i, name := range names {
		asking.Go(func() error { found[i] = r.observeOne(ctx, name); return nil })
	}
	_ = asking.Wait()
	all := map[string]observation{}
	for i, name := range names {
		all[name] = found[i]
	}
	return all
}

func (r *roll) observeOne(ctx context.Context, name string) (seen observation) {
	if _, isGateway := r.members.Load().Named(name); isGateway {
		seen = observationOf(r.ask(ctx, name))
	} else {
		_, seen.unfit = r.askFront(ctx, name)
	}
	if seen.unfit == nil {
		seen.unfit = r.learnAddrs(ctx, name)
	}
	return seen
}

func observationOf(r report, err error) observation {
	s := observation{load: int(r.GetConnections() + r.GetBuckets()), unfit: err} // an empty bucket will fill
	if err == nil && r.GetClosed() != nil {
		s.unfit = wire.DecodeReason(r.GetClosed())
	} else if err == nil && r.GetListeners() == 0 {
		s.unfit = errors.New("it has no workers")
	}
	return s
}

// unconfirmed returns the hosts that the store has as serving, and that were not seen to be.
func (r *roll) unconfirmed() (names []string) {
	m := r.members.Load()
	for _, g := range m.Gateways {
		if g.TakesBuckets() && r.unfitGateway(g) != nil && !r.out[g.Name] {
			names = append(names, g.Name)
		}
	}
	for _, f := range onlyFronts(m) {
		if f.Mode == fleet.Serving && r.unfitFront(f) != nil && !r.out[f.Name] && r.Only != "gateways" {
			names = append(names, f.Name)
		}
	}
	return names
}

func (r *roll) unfit(name string) error {
	if g, isGateway := r.members.Load().Named(name); isGateway {
		return r.unfitGateway(g)
	}
	f, _ := r.members.Load().FrontNamed(name)
	return r.unfitFront(f)
}

func (r *roll) unfitGateway(g fleet.Gateway) error {
	s, seen := r.seen[g.Name]
	switch {
	case !g.Down() && g.Mode != fleet.Serving:
		return fmt.Errorf("it is %s", g.Mode)
	case !g.TakesBuckets() || !seen:
		return errors.New("it is down")
	}
	return s.unfit
}

func (r *roll) unfitFront(f fleet.Front) error {
	s, seen := r.seen[f.Name]
	switch {
	case f.Mode != fleet.Serving:
		return fmt.Errorf("it is %s", f.Mode)
	case !seen:
		return errors.New("it is down")
	}
	return s.unfit
}

// updatePlan brings the plan up to date.
func (r *roll) updatePlan() {
	for name := range r.seen {
		r.plan.Observe(rollplan.Gateway{Name: name}) // in case it has been removed
	}
	m := r.members.Load()
	for _, g := range m.Gateways {
		f, _ := m.FrontNamed(g.Name)
		fit := r.unfitGateway(g) == nil
		r.plan.Observe(rollplan.Gateway{Name: g.Name, Load: r.seen[g.Name].load, Serving: fit, Front: fit && f.Mode == fleet.Serving, Store: r.mayHaveStore(g.Name)})
	}
	for _, f := range onlyFronts(m) {
		serves := r.unfitFront(f) == nil || r.Only == "gateways" && f.Mode == fleet.Serving
		r.plan.Observe(rollplan.Gateway{Name: f.Name, Front: serves, OnlyFront: true, Store: r.mayHaveStore(f.Name)})
	}
}
