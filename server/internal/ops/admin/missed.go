package admin

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// The store keeps every operator's order until an undrain, since the host's disk may lack it: that may be put back to a snapshot,
// and a zone's drain skips a host that is off, though it may be only rebooting.

// keepPatience is short, since a drain can end without the store, and may have a deadline.
const keepPatience = time.Second / 2

// keepingOrder returns watch, which also stores the order as soon as the gateway has stopped serving. Sooner, a front would drop it.
func (c *Client) keepingOrder(ctx context.Context, h *host, watch func(Progress)) func(Progress) {
	keep := sync.OnceFunc(func() {
		go func() {
			h.kept.Store(store.Retry(ctx, func() error { return c.store.SetMissedOrder(ctx, h.Addr, true) }) == nil)
		}()
	})
	return func(p Progress) {
		if p.Phase == Moving || p.Phase == WaitingForStragglers || p.Phase == WaitingForFronts {
			keep()
		}
		watch(p)
	}
}

// keepOrder can do without the store if that has kept the order already, unless another party is about to lift its own.
func (c *Client) keepOrder(ctx context.Context, roles Roles, all fleet.Orders, kept bool) error {
	keep := func(ctx context.Context) error { return c.store.SetMissedOrder(ctx, roles.Addr, true) }
	if kept && !all.Has(fleet.ByRoll, fleet.ByShutdown, fleet.ByLastShutdown) {
		ctx, cancel := context.WithTimeout(ctx, keepPatience)
		defer cancel()
		_ = store.Retry(ctx, func() error { return keep(ctx) })
	} else if err := insist(ctx, reachTimeout, keep); err != nil {
		return fmt.Errorf("the store has not kept your order, so a boot or a roll might undo this drain; run it again: %w", err)
	}
	return nil
}

// dropOrder follows an undrain or a removal. If it fails, a front drops the order as soon as it sees that host serve.
func (c *Client) dropOrder(ctx context.Context, host netip.Addr) {
	_ = c.store.SetMissedOrder(ctx, host, false)
}

func (c *Client) leaveOrder(ctx context.Context, h *host) error {
	if err := insist(ctx, reachTimeout, func(ctx context.Context) error {
		if !h.dead {
			err := c.store.SetMissedOrder(ctx, h.Addr, true)
			h.kept.Store(err == nil)
			return err
		} else if err := c.store.DrainDead(ctx, h.GatewayName); !errors.Is(err, store.ErrConflict) {
			return err
		}
		return refusal{errUndrained}
	}); err != nil {
		return fmt.Errorf("%s is not safe to power off: %w", h.name, err)
	}
	return nil
}

// deliverOrder comes before any other party lifts its own.
func (c *Client) deliverOrder(ctx context.Context, roles Roles) error {
	return insist(ctx, reachTimeout, func(ctx context.Context) error {
		if missed, err := c.store.MissedOrder(ctx, roles.Addr); !missed {
			return err
		}
		for _, front := range roles.daemons() {
			if _, err := c.order(ctx, roles, front, fleet.ByOperator); err != nil {
				return err
			}
		}
		return nil
	})
}
