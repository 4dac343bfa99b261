package agent

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

const neighbourEvery = 5 * time.Second

// A neighbourCheck calls the next gateway's agent now and then. Agents otherwise talk
// only in a handoff, so a firewall between them would go unnoticed until a drain failed.
type neighbourCheck struct {
	name    string
	peers   *wire.Pool
	members *membership
	silent  atomic.Value // the name of that gateway if it did not answer, or ""
}

func (c *neighbourCheck) unreachable() string {
	name, _ := c.silent.Load().(string)
	return name
}

func (c *neighbourCheck) run(ctx context.Context) {
	for tick.Wait(ctx, neighbourEvery) {
		c.silent.Store(c.call(ctx))
	}
}

func (c *neighbourCheck) call(ctx context.Context) (silent string) {
	all := c.members.all().Gateways
	self := max(slices.IndexFunc(all, func(g fleet.Gateway) bool { return g.Name == c.name }), 0)
	all = slices.Concat(all[self:], all[:self])
	next := slices.IndexFunc(all, func(g fleet.Gateway) bool { return g.Name != c.name && g.TakesBuckets() })
	if next < 0 {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, neighbourEvery)
	defer cancel()
	if _, err := c.peers.Status(ctx, all[next].Addr); err != nil {
		return all[next].Name
	}
	return ""
}
