package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

const (
	// maxShedding is how many gateways give buckets away at once. They may all have the same target.
	maxShedding = 4
	// settlingTime is how long to wait for traffic to be measured after buckets have moved.
	settlingTime = 2 * balance.Window
	// restartTime is how long to wait for a serving gateway that cannot be counted, as when its agent restarts.
	restartTime = 10 * time.Second
)

// Rebalance cools the serving gateways that are hot, and evens out their connections.
func (c *Client) Rebalance(ctx context.Context, watch func(Progress)) error {
	total := tally{begun: time.Now(), watch: watch}
	total.show(Planning)
	s, err := c.settledSurvey(ctx)
	if err != nil {
		return err
	}
	total.passedOver = s.unreached
	return errors.Join(c.carryOut(ctx, s, balance.Plan(s.loads, s.buckets), &total), s.uncounted)
}

// Refill gives gateways that have returned empty their share of the buckets, and moves nothing to any other.
func (c *Client) Refill(ctx context.Context, names []string, watch func(Progress)) error {
	total := tally{begun: time.Now(), watch: watch, refill: true}
	total.show(Planning)
	// A second look finds what another command, run at the same time, took first.
	for range 3 {
		s, err := c.fullSurvey(ctx, total.begun, false)
		if err != nil {
			return err
		}
		total.passedOver = s.unreached
		s = c.withoutCanaries(ctx, s, names)
		plan := balance.Refill(s.loads, s.buckets, func(i int) bool { return slices.Contains(names, s.gateways[i].Name) })
		if len(slices.Concat(plan...)) == 0 {
			break
		}
		if err := c.carryOut(ctx, s, plan, &total); err != nil {
			return err
		}
	}
	total.show(Done)
	return nil
}

func (c *Client) carryOut(ctx context.Context, s survey, plan [][]balance.Share, total *tally) error {
	first := len(total.parts)
	total.parts = append(total.parts, make([]Progress, len(plan))...)
	for i, shares := range plan {
		for _, share := range shares {
			total.parts[first+i].Remaining += share.Conns
		}
	}

	var shedding errgroup.Group
	shedding.SetLimit(maxShedding)
	failures := make([]error, len(plan))
	for i, shares := range plan {
		if len(shares) > 0 {
			shedding.Go(func() error {
				failures[i] = c.shed(ctx, s.gateways[i], shares, total.refill, func(p Progress) { total.update(first+i, p) })
				return nil
			})
		}
	}
	if err := errors.Join(append(failures, shedding.Wait())...); err != nil {
		total.show(Moving)
		return err
	}
	total.show(Done)
	return nil
}

// settledSurvey forgets all traffic if buckets keep moving, and so leaves only counts to go by.
func (c *Client) settledSurvey(ctx context.Context) (survey, error) {
	for begun := time.Now(); ; time.Sleep(balance.SampleInterval / 2) {
		s, err := c.survey(ctx, &wire.SurveyRequest{})
		if err != nil {
			return s, err
		}
		if s.settled() || time.Since(begun) > settlingTime {
			break
		}
	}
	s, err := c.fullSurvey(ctx, time.Now(), true)
	if !s.settled() {
		s.forgetTraffic()
	}
	return s, err
}

// fullSurvey has the buckets too, and waits a while for every serving gateway.
func (c *Client) fullSurvey(ctx context.Context, begun time.Time, counted bool) (survey, error) {
	for ; ; time.Sleep(time.Second / 2) {
		if s, err := c.survey(ctx, &wire.SurveyRequest{Buckets: true, Counted: counted}); err != nil || s.uncounted == nil && s.unreached == nil || time.Since(begun) > restartTime {
			return s, err
		}
	}
}

func (c *Client) shed(ctx context.Context, g fleet.Gateway, shares []balance.Share, refill bool, watch func(Progress)) error {
	request := wire.EncodeShares(shares)
	request.Refill = refill
	return c.callAt(ctx, g, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		stream, err := wire.NewBalancerClient(conn).Shed(ctx, request)
		return follow(stream, err, watch)
	})
}
