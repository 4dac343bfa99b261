package balancer

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/daemon/agent/member"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

const neighbourEvery = 5 * time.Second

// A NeighbourCheck calls the next gateway's agent now and then. Agents otherwise talk
// only in a handoff, so a firewall between them would go unnoticed until a drain failed.
type NeighbourCheck struct {
	name    string
	peers   *wire.Pool
	members *member.Membership
	silent  atomic.Value // the name of that gateway if it did not answer, or ""
}

// NewNeighbourCheck is for the gateway of that name.
func NewNeighbourCheck(name string, peers *wire.Pool, members *member.Membership) *NeighbourCheck {
	return &NeighbourCheck{name: name, peers: peers, members: members}
}

// Unreachable names the neighbour, if it did not answer the last call.
func (c *NeighbourCheck) Unreachable() string {
	name, _ := c.silent.Load().(string)
	return name
}

func (c *NeighbourCheck) Run(ctx context.Context) {
	for tick.Wait(ctx, neighbourEvery) {
		c.silent.Store(c.call(ctx))
	}
}

func (c *NeighbourCheck) call(ctx context.Context) (silent string) {
	all := c.members.All().Gateways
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
