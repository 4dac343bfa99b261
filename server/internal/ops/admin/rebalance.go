package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/reason"
)

const (
	// maxShedding is how many gateways give buckets away at once. They may all have the same target.
	maxShedding = 4
	// maxPlans is how often a rebalance plans, if other commands outdate its plans.
	maxPlans = 5
	// settlingTime is how long to wait for traffic to be measured after buckets have moved.
	settlingTime = 2 * balance.Window
	// restartTime is how long to wait for a serving gateway that cannot be counted, as when its agent restarts.
	restartTime = 10 * time.Second
)

// Rebalance cools the serving gateways that are hot, and evens out their connections.
func (c *Client) Rebalance(ctx context.Context, watch func(Progress)) error {
	total := tally{begun: time.Now(), watch: watch}
	total.show(Planning)
	for plans := 1; ; plans++ {
		s, err := c.settledSurvey(ctx)
		if err != nil {
			return err
		}
		total.passedOver = s.unreached
		owed := s.owed()
		requests := requestsFor(balance.Plan(afterFollowing(s.loads, owed), s.buckets))
		waits := make([]*wire.ShedRequest, len(requests))
		total.owed = 0
		for i, r := range requests {
			if r != nil {
				r.PlannedAt = &s.reports[i].Moved
			}
			if owed[i] > 0 {
				waits[i] = &wire.ShedRequest{}
				total.owed += owed[i]
			}
		}
		failures, again := c.carryOut(ctx, s, requests, &total), total.owed > 0
		if again && !slices.ContainsFunc(failures, endsRebalance) {
			total.owed = 0 // the gateways count them from here on
			failures = c.carryOut(ctx, s, waits, &total)
		}
		if len(failures) == 0 && !again {
			total.show(Done)
			return s.uncounted
		} else if slices.ContainsFunc(failures, endsRebalance) || plans == maxPlans {
			total.show(Moving)
			return errors.Join(cmp.Or(errors.Join(failures...), errUnsettled), s.uncounted)
		}
	}
}

var errUnsettled = errors.New("other commands keep leaving connections behind; run this one again when they are done")

func endsRebalance(err error) bool { return !reason.Moving.In(err) }

// owed is how many connections have yet to follow their buckets, on each gateway where a good few have, and it has too many.
func (s survey) owed() []int {
	all := 0
	for _, g := range s.loads {
		all += g.Conns
	}
	owed := make([]int, len(s.loads))
	for i, g := range s.loads {
		mean, left := all/len(s.loads), min(int(s.reports[i].LeftBehind), g.Conns)
		if min(left, g.Conns-mean) > max(mean/50, 2) {
			owed[i] = left
		}
	}
	return owed
}

// afterFollowing is the loads once what is owed has gone. No report says where to, so each counts for the emptiest
// other gateway. That keeps the mean true, so that their own gateway does not give too much.
func afterFollowing(loads []balance.Gateway, owed []int) []balance.Gateway {
	loads = slices.Clone(loads)
	for from, n := range owed {
		for range n {
			to := (from + 1) % len(loads)
			for i := range loads {
				if i != from && loads[i].Conns < loads[to].Conns {
					to = i
				}
			}
			loads[from].Conns--
			loads[to].Conns++
		}
	}
	return loads
}

// requestsFor returns nil for each gateway that is to give nothing.
func requestsFor(plan [][]balance.Share) []*wire.ShedRequest {
	requests := make([]*wire.ShedRequest, len(plan))
	for i, shares := range plan {
		if len(shares) > 0 {
			requests[i] = wire.EncodeShares(shares)
		}
	}
	return requests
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
		if err := errors.Join(c.carryOut(ctx, s, requestsFor(plan), &total)...); err != nil {
			total.show(Moving)
			return err
		}
	}
	total.show(Done)
	return nil
}

// carryOut returns the failures. What remained of any earlier plan is part of this one.
func (c *Client) carryOut(ctx context.Context, s survey, requests []*wire.ShedRequest, total *tally) []error {
	first := len(total.parts)
	for i := range total.parts {
		total.parts[i].Remaining = 0
	}
	total.parts = append(total.parts, make([]Progress, len(requests))...)
	for i, r := range requests {
		if r != nil && len(r.Shares) == 0 {
			total.parts[first+i].Remaining = int(s.reports[i].LeftBehind)
		}
		for _, share := range r.GetShares() {
			total.parts[first+i].Remaining += wire.DecodeLoad(share.Load).Conns
		}
	}

	failures := make([]error, len(requests))
	var cutOff atomic.Bool // each source would otherwise find out for itself
	_ = each(requests, maxShedding, func(i int, r *wire.ShedRequest) error {
		if r != nil && !cutOff.Load() {
			r.Refill = total.refill
			failures[i] = c.shed(ctx, s.gateways[i], r, func(p Progress) { total.update(first+i, p) })
			cutOff.CompareAndSwap(false, reason.CutOff.In(failures[i]))
		}
		return nil
	})
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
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

func (c *Client) shed(ctx context.Context, g fleet.Gateway, request *wire.ShedRequest, watch func(Progress)) error {
	return c.callAt(ctx, g, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		stream, err := wire.NewBalancerClient(conn).Shed(ctx, request)
		return follow(stream, err, watch)
	})
}
