package front

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// behindFleet asks a few agents for the time of day. A gate that can answer no front would
// take every packet for an old one, if this front's clock went back at a boot.
func (f *front) behindFleet(ctx context.Context) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, failover.Lease/2)
	defer cancel()
	pool := wire.NewPool(f.Identity, nil)
	defer pool.Close()
	members, _ := f.Store.Members(ctx)
	up := slices.DeleteFunc(members.Gateways, func(g fleet.Gateway) bool {
		return !g.Current() || g.Mode == fleet.Drained || g.Incarnation == fleet.NeverBooted
	})
	var asking sync.WaitGroup
	var mu sync.Mutex
	var leads []time.Duration
	for _, g := range up[:min(len(up), comparedWith)] {
		asking.Go(func() {
			if s, _ := pool.Status(ctx, g.Addr); s.GetClockNs() != 0 {
				mu.Lock()
				defer mu.Unlock()
				leads = append(leads, time.Until(time.Unix(0, s.ClockNs)))
			}
		})
	}
	asking.Wait()
	behind := failover.Behind(leads)
	if behind != 0 {
		f.Log.Warn("its time of day is not the gateways', so its packets will carry theirs", "behind", behind)
	}
	return behind
}
