package admin

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
)

// DrainOptions are what an operator may ask of a drain. One that is already running keeps its own, unless the host is going down.
type DrainOptions struct {
	Within time.Duration // its pace and its deadline; zero means as fast as is safe
	To     []string      // its only targets; none means any
	// GoingDown says that the host will go whatever happens, so a target that lacks some of its ports is better than none.
	GoingDown bool
	// ByHook says that a roll's hook asks, for its own host. So that roll will not undrain it meanwhile.
	ByHook bool
}

// Drain empties a gateway, and returns nil only if it can be powered off.
func (c *Client) Drain(ctx context.Context, name string, within time.Duration, watch func(Progress)) error {
	return c.DrainWith(ctx, name, DrainOptions{Within: within}, watch)
}

// DrainWith is Drain with every option.
func (c *Client) DrainWith(ctx context.Context, name string, o DrainOptions, watch func(Progress)) error {
	if err := c.findAll(ctx, o.To); err != nil {
		return err
	}
	return c.call(ctx, name, func(ctx context.Context, agent wire.AgentClient) error {
		stream, err := agent.Drain(ctx, &wire.DrainRequest{WithinNs: int64(o.Within), To: o.To, GoingDown: o.GoingDown})
		return follow(stream, err, watch)
	})
}

// StartDrain leaves a drain running, once it is past the checks that fail at once.
func (c *Client) StartDrain(ctx context.Context, name string, o DrainOptions, watch func(Progress)) error {
	begun := errors.New("the drain has begun")
	ctx, detach := context.WithCancelCause(ctx)
	defer detach(nil)
	err := c.DrainWith(ctx, name, o, func(p Progress) {
		if watch(p); p.Phase != Planning {
			detach(begun)
		}
	})
	if errors.Is(context.Cause(ctx), begun) && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// Cancel stops a gateway's drain or move, and says how far that had come.
func (c *Client) Cancel(ctx context.Context, name string) (p Progress, err error) {
	err = c.call(ctx, name, func(ctx context.Context, agent wire.AgentClient) error {
		answer, err := agent.Cancel(ctx, &wire.Empty{})
		if err == nil {
			p = progressOf(answer)
		}
		return err
	})
	p.Phase = Cancelled
	return p, err
}

// Undrain makes a gateway a target again.
func (c *Client) Undrain(ctx context.Context, name string) error {
	return c.call(ctx, name, func(ctx context.Context, agent wire.AgentClient) error {
		_, err := agent.Undrain(ctx, &wire.Empty{})
		return err
	})
}

// Move moves about count connections. If to is empty, they go to any gateways.
func (c *Client) Move(ctx context.Context, from, to string, count int, watch func(Progress)) error {
	if to != "" {
		if _, err := c.find(ctx, to); err != nil {
			return err
		}
	}
	return c.call(ctx, from, func(ctx context.Context, agent wire.AgentClient) error {
		stream, err := agent.Move(ctx, &wire.MoveRequest{To: to, Count: uint32(count)})
		return follow(stream, err, watch)
	})
}
