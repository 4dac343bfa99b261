package admin

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater/relay/internal/fleet"
	"github.com/tidewater/relay/internal/placement"
)

// Rebalance evens out the connections of the serving gateways, one move at a time.
func (c *Client) Rebalance(ctx context.Context, watch func(Progress)) error {
	begun := time.Now()
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	serving := slices.DeleteFunc(status.Gateways, func(g GatewayStatus) bool { return g.State != string(fleet.Serving) })
	loads := make([]placement.Target, len(serving))
	for i, g := range serving {
		loads[i] = placement.Target{Conns: g.Connections, Buckets: g.Buckets}
	}
	shifts := placement.Level(loads)

	var total Progress // of the moves that are over
	for _, s := range shifts {
		total.Remaining += s.Conns
	}
	for _, s := range shifts {
		before := total
		err := c.Move(ctx, serving[s.From].Name, serving[s.To].Name, s.Conns, func(p Progress) {
			total = Progress{
				Phase: "moving", Moved: before.Moved + p.Moved, Remaining: before.Remaining - s.Conns + p.Remaining,
				Aborted: before.Aborted + p.Aborted, Seconds: time.Since(begun).Seconds(),
			}
			watch(total)
		})
		if err != nil {
			return err
		}
	}
	total.Phase, total.Seconds = "done", time.Since(begun).Seconds()
	watch(total)
	return nil
}
