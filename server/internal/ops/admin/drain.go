package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// DrainOptions are what an operator may ask of a drain. One that is already running keeps its own, unless the host is going down.
type DrainOptions struct {
	Within time.Duration // its pace and its deadline; zero means as fast as is safe
	// Deadline is when the power goes off; or for a roll, when to give up. It sets no pace.
	Deadline time.Time
	Evict    int      // how many connections that cannot move each gateway may end each second
	To       []string // its only targets; none means any
	// By is who orders it; an operator by default. A shutdown goes on whatever happens, so it takes a target that lacks some of its ports.
	By   fleet.Party
	Zone string // its members of the store go off too
	// FirstTry is when an earlier try began, which this one follows unasked. If that cut clients off, this one fails for it.
	FirstTry time.Time

	with    []string // the gateways that are drained together
	staysUp bool     // though it is a shutdown's, its host goes down only if it succeeds
}

// MayRepeat reports whether a drain that failed so may be run again with no operator's word.
func MayRepeat(err error) bool {
	return !reason.CutOff.In(err) && !reason.Application.In(err) && !reason.Cancelled.In(err)
}

// bound ends a context at the deadline, if there is one.
func (o DrainOptions) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	if o.Deadline.IsZero() {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, o.Deadline)
}

// JustUnder leaves time to report before a deadline.
func JustUnder(deadline time.Duration) time.Duration {
	return deadline - min(deadline/10, 150*time.Millisecond)
}

func (o DrainOptions) request() *wire.DrainRequest {
	r := &wire.DrainRequest{WithinNs: int64(o.Within), To: o.To, With: o.with, GoingDown: o.By == fleet.ByShutdown, EvictPerSecond: uint32(o.Evict)}
	if !o.Deadline.IsZero() {
		r.DeadlineNs, r.GoingDown = max(int64(JustUnder(time.Until(o.Deadline))), 1), o.By != fleet.ByRoll
	}
	r.Unattended = o.By == fleet.ByShutdown || o.By == fleet.ByRoll && o.Within == 0 && o.Deadline.IsZero()
	if !o.FirstTry.IsZero() {
		r.SinceFirstTryNs = int64(time.Since(o.FirstTry))
	}
	r.GoingDown = r.GoingDown && !o.staysUp
	return r
}

// Drain empties a gateway, and returns nil only if it can be powered off.
func (c *Client) Drain(ctx context.Context, name string, within time.Duration, watch func(Progress)) error {
	return c.DrainWith(ctx, name, DrainOptions{Within: within}, watch)
}

// DrainWith is Drain with every option.
func (c *Client) DrainWith(ctx context.Context, name string, o DrainOptions, watch func(Progress)) error {
	g, err := c.find(ctx, name, o.To...)
	if err != nil {
		return err
	}
	return c.drainGateway(ctx, Roles{GatewayName: name, Addr: g.Addr}, o, watch)
}

// drainGateway outwaits a restart of the agent, if there is a deadline. A shutdown has its own rules for that.
func (c *Client) drainGateway(ctx context.Context, roles Roles, o DrainOptions, watch func(Progress)) (err error) {
	heard, show := false, asOne(watch)
	watch = func(p Progress) { heard = true; show(p) }
	begun := time.Now()
	_ = store.Retry(ctx, func() error {
		if err = c.tryDrain(ctx, roles, o, watch); errors.Is(err, errCannotReach) && !o.Deadline.IsZero() && o.By != fleet.ByShutdown {
			o.FirstTry = cmp.Or(o.FirstTry, begun)
			return err
		}
		return nil
	})
	if !heard || !errors.Is(err, errCannotReach) || o.By == fleet.ByShutdown {
		return err
	}
	// It may have finished just as its agent stopped. The next one can say so.
	if g, _ := c.find(ctx, roles.GatewayName); g.SurelyDrained() {
		o.FirstTry = cmp.Or(o.FirstTry, begun)
		if err = c.tryDrain(ctx, roles, o, watch); errors.Is(err, errCannotReach) {
			return fmt.Errorf("%s is marked as drained, but only its agent can confirm that: %w", g.Name, err)
		}
	}
	return err
}

func (c *Client) tryDrain(ctx context.Context, roles Roles, o DrainOptions, watch func(Progress)) error {
	if _, err := c.order(ctx, roles, false, o.By); err != nil {
		return err
	}
	g := fleet.Gateway{Name: roles.GatewayName, Peer: steering.Peer{Addr: roles.Addr}}
	return c.callAt(ctx, g, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		stream, err := wire.NewAgentClient(conn).Drain(ctx, o.request())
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
	return c.call(ctx, from, func(ctx context.Context, agent wire.AgentClient) error {
		stream, err := agent.Move(ctx, &wire.MoveRequest{To: to, Count: uint32(count)})
		return follow(stream, err, watch)
	}, cmp.Or(to, from))
}
