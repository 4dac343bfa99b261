package admin

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

var errRolled = errors.New("a roll has it out, and will put it back in service. Drain it again after its turn; " +
	"or, if that roll has stopped, forget it with 'relay roll --abandon'")

// readRoll returns no roll if the store does not answer. None can undrain then.
func (c *Client) readRoll(ctx context.Context, patience time.Duration) (roll fleet.Roll) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = insist(ctx, patience, func(ctx context.Context) (err error) { roll, err = c.store.Roll(ctx); return err })
	return roll
}

// checkNotRolled is for a host that has just been drained. before is the roll that there was when that began.
func (c *Client) checkNotRolled(ctx context.Context, name string, roles Roles, before fleet.Roll) error {
	patience := reachTimeout
	if len(before.Gateways) == 0 {
		patience = time.Second // a store that has since failed must not hold up an ordinary drain
	}
	roll := c.readRoll(ctx, patience)
	if out := roll.Out(); out[roles.GatewayName] != "" || out[roles.FrontName] != "" {
		return errRolled
	} else if len(roll.Gateways)+len(before.Gateways) == 0 {
		return nil
	}
	// Its turn may have ended just now.
	if now, err := c.Roles(ctx, name); err == nil && now.Mode == fleet.Serving {
		return errors.New("a roll has just put it back in service; drain it again")
	}
	return nil
}
