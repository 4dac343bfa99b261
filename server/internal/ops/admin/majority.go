package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// majorityPatience outlasts an election.
const majorityPatience = 15 * time.Second

const withoutAMajority = "Connections would be served, but nothing could be drained or undrained, and no gateway that died replaced, until all its members are back"

// DrainToPowerOff is DrainHost, but also fails if the store would lose its majority with the host, or a roll will undrain it.
// The host stays drained then. If it only may lose that, the caveat says so.
func (c *Client) DrainToPowerOff(ctx context.Context, name string, o DrainOptions, watch func(Progress)) (caveat string, err error) {
	roles, err := c.OrderDrain(ctx, name)
	if err != nil {
		return "", err
	}
	hasVoter := c.hasVoter(ctx, roles) // now, since a drain can finish without the store
	roll := c.readRoll(ctx, reachTimeout)
	if err := c.drainRoles(ctx, roles, o, watch); err != nil {
		return "", err
	}
	c.repeatOrder(ctx, roles)
	if hasVoter {
		caveat, err = c.checkStoreCanSpare(ctx, roles, majorityPatience)
	}
	if err == nil && !o.ByHook {
		err = c.checkNotRolled(ctx, name, roles, roll)
	}
	if err != nil {
		return "", fmt.Errorf("%s is drained, but is not safe to power off: %w", name, err)
	}
	return caveat, nil
}

// hasVoter is true if there is no telling.
func (c *Client) hasVoter(ctx context.Context, roles Roles) bool {
	var voters store.Voters
	err := insist(ctx, reachTimeout, func(ctx context.Context) (err error) { voters, err = c.store.ListVoters(ctx); return err })
	_, has := voters.At(roles.Addr)
	return has || err != nil
}

func (c *Client) checkStoreCanSpare(ctx context.Context, roles Roles, patience time.Duration) (caveat string, err error) {
	var voters store.Voters
	err = insist(ctx, patience, func(ctx context.Context) (err error) {
		// A store of one or two can never spare a member, and whoever made it so must still patch its hosts.
		// But a larger one has fewer voters while a member rejoins.
		if voters, err = c.store.Voters(ctx); err == nil && max(len(voters), c.store.Endpoints()) > 2 && !voters.CanSpare(roles.Addr) {
			err = errors.New("without its member, too few of those that --store names are up for a majority. " + withoutAMajority +
				". Start the others first, unless you accept that")
		}
		return err
	})
	if err != nil {
		return "", err
	} else if !voters.CanSpare(roles.Addr) {
		return "The store has no majority without this host. " + withoutAMajority + ".", nil
	}
	if m, err := c.Members(ctx); err != nil || !withoutTheDrained(voters, m).CanSpare(roles.Addr) {
		return "If the other drained hosts go off too, the store loses its majority. " + withoutAMajority + ".", nil //nolint:nilerr // it may be so
	}
	return "", nil
}

// withoutTheDrained counts a member as unhealthy if its host may be about to go off.
func withoutTheDrained(voters store.Voters, m fleet.Members) store.Voters {
	voters = slices.Clone(voters)
	for i, v := range voters {
		if roles, err := RolesOf(m, NameAt(m, v.Addrs)); err == nil && roles.Mode != fleet.Serving {
			voters[i].Healthy = false
		}
	}
	return voters
}
