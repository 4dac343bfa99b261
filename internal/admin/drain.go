package admin

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater/relay/internal/wire"
)

// DrainOptions are what an operator may ask of a drain. One that is already running keeps its own.
type DrainOptions struct {
	Within time.Duration // its pace and its deadline; zero means as fast as is safe
	To     []string      // its only targets; none means any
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
		stream, err := agent.Drain(ctx, &wire.DrainRequest{WithinNs: int64(o.Within), To: o.To})
		return follow(stream, err, watch)
	})
}

// StartDrain leaves a drain running, once it is past the checks that fail at once.
func (c *Client) StartDrain(ctx context.Context, name string, o DrainOptions, watch func(Progress)) error {
	begun := errors.New("the drain has begun")
	ctx, detach := context.WithCancelCause(ctx)
	defer detach(nil)
	err := c.DrainWith(ctx, name, o, func(p Progress) {
		if watch(p); p.Phase != "planning" {
			detach(begun)
		}
	})
	if errors.Is(context.Cause(ctx), begun) && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (c *Client) findAll(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	m, err := c.Members(ctx)
	for _, name := range names {
		if err == nil {
			_, err = Find(m, name)
		}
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
	p.Phase = "cancelled"
	return p, err
}

// A Forecast is what a drain would do, and what would hold it up.
type Forecast struct {
	Connections int       `json:"connections"`
	Buckets     int       `json:"buckets"`
	Targets     []string  `json:"targets"`
	Blockers    []Blocker `json:"blockers"`
}

// A Blocker is one reason why a drain would not finish.
type Blocker struct {
	What   string `json:"what"`
	Remedy string `json:"remedy"`
}

// DryRun asks a gateway what stands in the way of its drain.
func (c *Client) DryRun(ctx context.Context, name string, to []string) (Forecast, error) {
	if err := c.findAll(ctx, to); err != nil {
		return Forecast{}, err
	}
	var answer *wire.Forecast
	err := c.call(ctx, name, func(ctx context.Context, agent wire.AgentClient) (err error) {
		answer, err = agent.DryRun(ctx, &wire.DrainRequest{To: to})
		return err
	})
	f := Forecast{int(answer.GetConnections()), int(answer.GetBuckets()), append([]string{}, answer.GetTargets()...), []Blocker{}}
	for _, b := range answer.GetBlockers() {
		f.Blockers = append(f.Blockers, Blocker{b.What, b.Remedy})
	}
	return f, err
}
