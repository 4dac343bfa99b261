package admin

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

var errRolled = errors.New("a roll has it out, and will put it back in service. Drain it again after its turn, " +
	"or once that roll has stopped; if it was killed, run 'relay roll --abandon'")

// rollAt reports whether a roll is running, and whether it is the host's turn. Without the store, no roll can undrain.
func (c *Client) rollAt(ctx context.Context, roles Roles) (running, out bool) {
	_ = insist(ctx, reachTimeout, func(ctx context.Context) error {
		lock, err := c.store.RollLock(ctx)
		if running = lock.Holder.Token != "" || lock.Lost; err != nil || !running {
			return err
		}
		roll, err := c.store.Roll(ctx)
		out = roll.Out()[roles.GatewayName] != "" || roll.Out()[roles.FrontName] != ""
		return err
	})
	return running, out
}

// checkNotRolled is for a host that has just been drained. before says whether a roll was running when that began.
func (c *Client) checkNotRolled(ctx context.Context, name string, roles Roles, before bool) error {
	if !before { // then a store that has since failed must not hold the drain up
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Second)
		defer cancel()
	}
	if running, out := c.rollAt(ctx, roles); out {
		return errRolled
	} else if !running && !before {
		return nil
	}
	// Its turn may have ended just now.
	if now, err := c.Roles(ctx, name); err == nil && now.Mode == fleet.Serving {
		return errors.New("a roll has just put it back in service; drain it again")
	}
	return nil
}
