package member

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// A reach finds out whether an unheard gateway reaches all that may be its successors. Only then may the store give it a lease:
// the clients behind any other could not answer, and TCP's timers would end connections that a lapsed lease spares.
type reach struct {
	name    string
	members *Membership
	ping    func(context.Context, []netip.Addr) ([]netip.Addr, error)
	loop    Loop
}

func (r reach) watch(ctx context.Context) {
	var seen *fleet.Members
	for r.members.Await(ctx, seen, time.Hour) {
		seen = r.members.All()
		all := false
		if g, _ := seen.Named(r.name); g.Unheard != 0 && g.Life == fleet.Alive {
			all, seen = r.pingOthers(ctx, *seen), nil
		}
		r.loop.ReachesSuccessors(all)
	}
}

func (r reach) pingOthers(ctx context.Context, m fleet.Members) (all bool) {
	tick.Wait(ctx, often) // a ping that fails takes no time
	others := m.Addrs(func(g fleet.Gateway) bool {
		return !g.Down() && g.Mode != fleet.Drained && g.Incarnation != fleet.NeverBooted
	})
	heard, err := r.ping(ctx, others)
	return err == nil && len(others) > 0 && !slices.ContainsFunc(others, func(a netip.Addr) bool { return !slices.Contains(heard, a) })
}
