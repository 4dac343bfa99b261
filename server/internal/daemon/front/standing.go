package front

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/kernel/announce"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

const findRouterEvery = 10 * time.Second

// keepStanding tells the kernel for how long no death can go without this front. Some may have, before a new term.
func (f *front) keepStanding(ctx context.Context, terms <-chan store.Term) {
	var caughtUp int64
	for {
		select {
		case <-ctx.Done():
			return
		case t := <-terms:
			if t.ID != caughtUp {
				if stored, err := f.Store.Members(ctx); err != nil || !failover.KnowsDeaths(f.members(), stored) {
					continue
				}
			}
			caughtUp = t.ID
			f.path.SetReported(t.Until)
		}
	}
}

// tellTheDead does not wait to be asked. A gate asks only when its lease runs low, which a hidden pause or its own front can put off.
func (f *front) tellTheDead(ctx context.Context, pinger *datapath.Pinger) {
	every(ctx, failover.Round, func() {
		for _, g := range f.members().Gateways {
			if g.Life != fleet.Dead {
				continue
			}
			for _, p := range g.Incarnations() {
				pinger.TellDead(p)
			}
		}
	})
}

// findRouter tells the kernel whom to ask whether clients still come here, should it lose the store or this daemon.
func (f *front) findRouter(ctx context.Context) {
	vips := f.memo.Load().Layout.Singles()
	i := slices.IndexFunc(vips, netip.Addr.Is4)
	if i < 0 {
		return
	}
	find := func() {
		if router, known := announce.Router(f.Link, vips[i]); known {
			f.path.SetRouter(router, vips[i])
		}
	}
	find()
	every(ctx, findRouterEvery, find)
}
