package scale

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/internal/core/failover"
	members "github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/admin"
)

const (
	// A drain stores its buckets with its targets in so many writes: in a roll, and among many others.
	rolledWrites, warnedWrites = 4, 48
	// betweenWrites has a warned gateway take about as long as a real one.
	betweenWrites = 100 * time.Millisecond
	// missedAfter is how long real fronts take to give their first verdict.
	missedAfter = failover.UnheardAfter + failover.Round
)

func (s *standIns) roll(ctx context.Context) error {
	c, err := s.measure(ctx, "roll", func() error {
		var turns errgroup.Group
		turns.SetLimit(s.Parallel)
		for _, g := range s.gateways[:s.Rolled] {
			turns.Go(func() error { return s.turn(ctx, g) })
		}
		defer sleep(ctx, time.Second) // for the last news to arrive
		return turns.Wait()
	})
	if err != nil {
		return err
	}
	each := (c.Store.BytesSent - s.sentAtRest*c.Seconds) / float64(s.Rolled) / 1e6
	fmt.Fprintf(s.out, "         each of %d turns added %.2f MB to that, which makes %.0f MB for a whole roll\n", s.Rolled, each, each*float64(s.Gateways))
	return s.reportSteering()
}

// reportSteering is of the claims since it was last called.
func (s *standIns) reportSteering() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	lag := s.lags.sum(s.Fronts)
	clear(s.lags)
	fmt.Fprintf(s.out, "         %d writes of claims reached the last front after p50 %.0f ms and p99 %.0f, and the first after p99 %.0f\n", lag.Writes, lag.P50, lag.P99, lag.FirstP99)
	if lag.Incomplete > 0 {
		return fmt.Errorf("%d of those did not reach every front before a barrier", lag.Incomplete)
	}
	return nil
}

// warnASixth drains them at once, and then has them serve again.
func (s *standIns) warnASixth(ctx context.Context) error {
	warned := s.gateways[s.Gateways-s.Gateways/6:]
	if _, err := s.measure(ctx, "warned", func() error {
		var drains errgroup.Group
		for _, g := range warned {
			drains.Go(func() error { return s.drain(ctx, g, warnedWrites) })
		}
		return drains.Wait()
	}); err != nil {
		return err
	}
	if err := admin.Each(warned, func(_ int, g *standInGateway) error { return g.setMode(ctx, members.Serving) }); err != nil {
		return err
	}
	sleep(ctx, 2*time.Second) // for the news of that
	return s.reportSteering()
}

func (s *standIns) turn(ctx context.Context, g *standInGateway) error {
	steps := []func() error{
		func() error { return s.drain(ctx, g, rolledWrites) },
		func() error { return s.powerOff(ctx, g) },
		func() error { return g.boot(ctx) },
		func() error { return g.setMode(ctx, members.Serving) },
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return fmt.Errorf("the turn of %s: %w", g.name, err)
		}
	}
	return nil
}

// drain looks for targets twice, as a real one does: before it is draining, and for its round.
func (s *standIns) drain(ctx context.Context, g *standInGateway, writes int) error {
	look := func() error {
		return insist(ctx, func() error { _, err := g.store.Members(ctx); return err })
	}
	var claims []steering.Claim
	steps := []func() error{
		look,
		func() error { return g.setMode(ctx, members.Draining) },
		look,
		func() error {
			return g.write(ctx, func(w *failover.Write) { claims = slices.Clone(w.Holdings.Claims) }) // in place of its intents
		},
		func() error { return s.handOver(ctx, claims, writes) },
		func() error { return g.write(ctx, func(w *failover.Write) { w.Holdings.Claims = nil }) },
		func() error {
			ctx, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			_, err := g.store.AwaitSteering(ctx, netip.Addr{})
			return err
		},
		func() error { return g.setMode(ctx, members.Drained) },
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (s *standIns) handOver(ctx context.Context, claims []steering.Claim, writes int) error {
	for i := range claims {
		claims[i].Epoch++
	}
	for share := range slices.Chunk(claims, len(claims)/writes+1) {
		sleep(ctx, rand.N(2*betweenWrites))
		for taken := false; !taken; {
			var err error
			if taken, err = s.gateways[rand.N(s.Gateways)].take(ctx, share); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *standIns) powerOff(ctx context.Context, lost ...*standInGateway) error {
	for _, g := range lost {
		g.powerOff()
	}
	sleep(ctx, missedAfter)
	return s.judge(ctx, lost, func(g *members.Gateway) { g.Unheard = 1 })
}

// judge has the first front store a verdict on each.
func (s *standIns) judge(ctx context.Context, lost []*standInGateway, change func(*members.Gateway)) error {
	front := s.fronts[0]
	return insist(ctx, func() error {
		var verdicts []failover.Verdict
		for _, g := range lost {
			from, _ := front.members.Load().Named(g.name)
			v := failover.Verdict{From: from, To: from}
			if change(&v.To); v.To != from {
				verdicts = append(verdicts, v)
			}
		}
		e, err := front.store.Evidence(ctx)
		if err != nil {
			return err
		}
		if stored, err := front.store.Record(ctx, e, verdicts...); len(stored) < len(verdicts) {
			return fmt.Errorf("%d verdicts were not stored: %w", len(verdicts)-len(stored), err)
		}
		return nil
	})
}

func (s *standIns) loseASixth(ctx context.Context) error {
	first, end := s.Gateways/3, s.Gateways/3+s.Gateways/6 // which the drains have not emptied, unless most were rolled
	lost, survivors := s.gateways[first:end], slices.Concat(s.gateways[:first], s.gateways[end:])
	isLost := map[netip.Addr]bool{}
	for _, g := range lost {
		isLost[g.self.Addr] = true
	}
	before := s.ordinaryCensuses(survivors)
	if _, err := s.measure(ctx, "lost", func() error {
		if err := s.powerOff(ctx, lost...); err != nil {
			return err
		}
		return insist(ctx, func() error { return s.fronts[0].steersToNone(isLost) })
	}); err != nil {
		return err
	}
	_, err := s.measure(ctx, "deaths", func() error { return s.bury(ctx, lost) })
	var censuses, bypassed int
	for g, n := range s.ordinaryCensuses(survivors) {
		censuses += int(n - before[g])
	}
	for _, g := range s.fronts[0].members.Load().Gateways {
		if g.Bypassed != 0 {
			bypassed++
		}
	}
	fmt.Fprintf(s.out, "         %d were lost; ordinary agents read %d censuses, and %d successors were bypassed\n", len(lost), censuses, bypassed)
	return err
}

// bury skips the grace period, and returns once a planner has forgotten what the dead held.
func (s *standIns) bury(ctx context.Context, lost []*standInGateway) error {
	for _, life := range []members.Life{members.Dying, members.Dead} {
		if err := s.judge(ctx, lost, func(g *members.Gateway) { g.Life = life }); err != nil {
			return err
		}
	}
	return insist(ctx, func() error {
		for ; len(lost) > 0; lost = lost[1:] {
			if h, err := s.fronts[0].store.Holdings(ctx, lost[0].self, s.layout.Buckets); err != nil || h.Len() > 0 {
				return fmt.Errorf("the holdings of %s are not forgotten: %w", lost[0].name, err)
			}
		}
		return nil
	})
}

// ordinaryCensuses counts those that each has read, leaving out the planners.
func (s *standIns) ordinaryCensuses(gateways []*standInGateway) map[*standInGateway]uint64 {
	planners, _ := placement.Planners(*s.fronts[0].members.Load())
	counts := map[*standInGateway]uint64{}
	for _, g := range gateways {
		if !slices.Contains(planners, placement.Daemon{Addr: g.self.Addr}) {
			counts[g] = g.planner.Censuses()
		}
	}
	return counts
}
