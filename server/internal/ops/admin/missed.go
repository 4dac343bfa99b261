package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A zone's drain skips a host that is off. But that may be only rebooting, so the store keeps its order for it.

func (c *Client) leaveOrder(ctx context.Context, h *host) error {
	if err := insist(ctx, reachTimeout, func(ctx context.Context) error {
		if !h.dead {
			return c.store.SetMissedOrder(ctx, h.Addr, true)
		} else if err := c.store.DrainDead(ctx, h.GatewayName); !errors.Is(err, store.ErrConflict) {
			return err
		}
		return refusal{errUndrained}
	}); err != nil {
		return fmt.Errorf("%s is not safe to power off: %w", h.name, err)
	}
	return nil
}

// deliverOrder comes before any order is lifted.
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
		return c.store.SetMissedOrder(ctx, roles.Addr, false)
	})
}
