package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// majorityPatience outlasts an election.
const majorityPatience = 15 * time.Second

const withoutAMajority = "Connections would be served, but nothing could be drained or undrained, and no gateway that died replaced, until all its members are back"

// DrainToPowerOff is DrainHost, but also fails if the store would lose its majority with the host, or a roll has it out.
// The host stays drained then. If it only may lose that, the caveat says so. The others are drained with it, and go off with it.
func (c *Client) DrainToPowerOff(ctx context.Context, name string, o DrainOptions, watch func(Progress), others ...string) (caveat string, err error) {
	ctx, cancel := o.bound(ctx)
	defer cancel()
	names := append([]string{name}, others...)
	hosts, err := c.lookUp(ctx, names, &o)
	if err != nil {
		return "", err
	}
	// Now, since a drain can finish without the store.
	listVoters := sync.OnceValues(func() (store.Voters, error) { return c.listVoters(ctx) })
	go listVoters() //nolint:errcheck // it is called again below
	if o.Deadline.IsZero() {
		_, _ = listVoters()
	}
	if err := c.together(ctx, hosts, watch, func(h *host, watch func(Progress)) error {
		if cmp.Or(o.By, fleet.ByOperator) == fleet.ByOperator {
			watch = c.keepingOrder(ctx, h, watch)
		}
		return c.drainRoles(ctx, h.Roles, o, watch)
	}); err != nil {
		return "", err
	}
	// Only now, or one that was done early could have been undrained since.
	err = Each(hosts, func(_ int, h *host) error { return c.checkCanGo(ctx, h, o.By) })
	if err == nil && len(hosts) > 1 {
		err = c.checkStillDrained(ctx, hosts)
	}
	var addrs []netip.Addr
	if err == nil && o.Zone != "" {
		err = insist(ctx, majorityPatience, func(ctx context.Context) (err error) { addrs, err = c.store.VotersIn(ctx, o.Zone); return err })
	}
	if err != nil {
		return "", err
	}
	going := slices.Collect(slices.Chunk(addrs, 1))
	for _, h := range hosts {
		going = append(going, h.Addrs)
	}
	if voters, unlisted := listVoters(); unlisted != nil || voters.MayBeAt(slices.Concat(going...)...) {
		if caveat, err = c.checkStoreCanSpare(ctx, going, majorityPatience); err != nil {
			return "", fmt.Errorf("%s is drained, but is not safe to power off: %w", Subject(names), err)
		}
	}
	return caveat, nil
}

func (c *Client) checkCanGo(ctx context.Context, h *host, by fleet.Party) error {
	if h.mayBeOff { // a daemon that was skipped may have come back
		if m, err := c.membersFor(ctx, h.GatewayName); err != nil || !isSpare(m, h.Roles) {
			return fmt.Errorf("%s is not safe to power off: %w", h.name, cmp.Or(err, errUndrained))
		}
	}
	var orders fleet.Orders
	err := insist(ctx, reachTimeout, func(ctx context.Context) (err error) { h.Description, err = c.Describe(ctx, h.Roles); return err })
	if err == nil {
		orders, err = c.confirm(ctx, h, by)
	}
	if err != nil {
		return fmt.Errorf("%s is not safe to power off: %w", h.name, err)
	}
	if by != fleet.ByRoll && orders.Has(fleet.ByRoll, fleet.ByUnknown) {
		err = c.checkNoRoll(ctx, h.name, h.Roles)
	}
	if err != nil {
		return fmt.Errorf("%s is drained, but is not safe to power off: %w", h.name, err)
	}
	return nil
}

func (c *Client) listVoters(ctx context.Context) (voters store.Voters, err error) {
	err = insist(ctx, reachTimeout, func(ctx context.Context) (err error) { voters, err = c.store.ListVoters(ctx); return err })
	return voters, err
}

func (c *Client) checkStoreCanSpareHost(ctx context.Context, host []netip.Addr, patience time.Duration) (err error) {
	if voters, unlisted := c.listVoters(ctx); unlisted != nil || voters.MayBeAt(host...) {
		_, err = c.checkStoreCanSpare(ctx, [][]netip.Addr{host}, patience)
	}
	return err
}

func (c *Client) checkStoreCanSpare(ctx context.Context, hosts [][]netip.Addr, patience time.Duration) (caveat string, err error) {
	var voters store.Voters
	err = insist(ctx, patience, func(ctx context.Context) error {
		listed, err := c.store.Voters(ctx)
		// A store of one or two can never spare a member, and whoever made it so must still patch its hosts.
		// But a larger one has fewer voters while a member rejoins.
		if voters = c.Locate(ctx, listed, hosts...); err == nil && max(len(voters), c.store.Endpoints()) > 2 && !voters.CanSpare(hosts...) {
			err = errors.New("without its member, too few of those that --store names are up for a majority. " + withoutAMajority +
				". Start the others first, unless you accept that" + listed.Doubt())
		}
		return err
	})
	if err != nil {
		return "", err
	} else if !voters.CanSpare(hosts...) {
		return "The store has no majority without this host. " + withoutAMajority + ".", nil
	}
	if m, err := c.Members(ctx); err != nil || !withoutTheDrained(voters, m).CanSpare(hosts...) {
		return "If the other drained hosts go off too, the store loses its majority. " + withoutAMajority + ".", nil //nolint:nilerr // it may be so
	}
	return "", nil
}

// Locate asks some hosts whether they may have several of the members whose hosts are unknown. One that cannot say is taken to have one for each port.
func (c *Client) Locate(ctx context.Context, voters store.Voters, hosts ...[]netip.Addr) store.Voters {
	if voters.AllPlaced() {
		return voters
	}
	m, _ := c.Members(ctx)
	for _, addrs := range hosts {
		if roles, err := RolesAt(m, addrs); err == nil {
			d, _ := c.Describe(ctx, roles)
			voters = voters.Supposing(addrs, d.Listeners)
		}
	}
	return voters
}

// withoutTheDrained counts a member as unhealthy if its host may be about to go off.
func withoutTheDrained(voters store.Voters, m fleet.Members) store.Voters {
	voters = slices.Clone(voters)
	for i, v := range voters {
		if roles, err := RolesAt(m, v.Addrs); err == nil && roles.Mode != fleet.Serving {
			voters[i].Healthy = false
		}
	}
	return voters
}
