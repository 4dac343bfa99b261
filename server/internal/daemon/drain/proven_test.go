package drain

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A laggedGateway is a warned one whose fleet has slow machines. Those do not vote in time in the first round, and so come to be the lightest.
type laggedGateway struct {
	*warnedGateway
	isSlow func(netip.Addr) bool

	mu      sync.Mutex
	targets map[steering.Bucket]netip.Addr
	rounds  []map[netip.Addr]bool
}

func (g *laggedGateway) Probe(_ context.Context, other fleet.Gateway) (placement.Target, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.rounds) > 0 && !g.isSlow(other.Addr) {
		return placement.Target{Peer: other.Peer, Conns: 10000, Buckets: 400}, nil
	}
	return placement.Target{Peer: other.Peer}, nil
}

func (g *laggedGateway) Intend(plan handoff.Intend) {
	g.mu.Lock()
	defer g.mu.Unlock()
	round := map[netip.Addr]bool{}
	for _, m := range plan.Moves {
		g.targets[m.Bucket], round[m.Target.Addr] = m.Target.Addr, true
	}
	if len(round) > 0 {
		g.rounds = append(g.rounds, round)
	}
}

func (g *laggedGateway) Handoff(buckets []steering.Bucket, patience int) handoff.Decided {
	g.mu.Lock()
	slow := len(g.rounds) == 1 && g.isSlow(g.targets[buckets[0]])
	g.mu.Unlock()
	if slow {
		time.Sleep(100 * time.Millisecond)
		return handoff.Decided{Outcome: handoff.Aborted, Reason: reason.Timeout.Because("the target did not vote in time")}
	}
	return g.warnedGateway.Handoff(buckets, patience)
}

func lagged(isSlow func(netip.Addr) bool) *laggedGateway {
	never := time.Now().Add(time.Hour)
	return &laggedGateway{warnedGateway: &warnedGateway{swellingGateway: holding(never), moreAt: never}, isSlow: isSlow, targets: map[steering.Bucket]netip.Addr{}}
}

func drainAmongSlow(t *testing.T, isSlow func(netip.Addr) bool) (rounds []map[netip.Addr]bool) {
	g := lagged(isSlow)
	op, _ := New(t.Context(), g, slog.New(slog.DiscardHandler)).Drain(t.Context(), Request{Deadline: time.Minute, GoingDown: true})
	if err := op.Err(); err != nil || len(g.rounds) < 2 {
		t.Fatalf("after %d rounds: %v", len(g.rounds), err)
	}
	return g.rounds
}

func TestWhatSlowTargetsLeaveGoesToThoseThatKeptUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rounds := drainAmongSlow(t, func(a netip.Addr) bool { return a.As4()[3]%7 == 0 })
		if len(rounds) != 2 || len(rounds[1]) != len(rounds[0])/2 {
			t.Errorf("it took %d rounds, with %d targets and then %d", len(rounds), len(rounds[0]), len(rounds[1]))
		}
		for target := range rounds[1] {
			if !rounds[0][target] {
				t.Errorf("%v had not been tried", target)
			}
		}
	})
}

func TestAFewTargetsThatKeptUpAreNotGivenMostOfAGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rounds := drainAmongSlow(t, func(a netip.Addr) bool { return a.As4()[3]%7 > 1 })
		for target := range rounds[1] {
			if !rounds[0][target] {
				return
			}
		}
		t.Error("the second round had no new target")
	})
}

// A fickleGateway's targets are all fit for its first round. Then the half of them that it asks first has a fault.
type fickleGateway struct {
	*laggedGateway
	spared int // of that half
	fault  func(context.Context, placement.Target) (placement.Target, error)
	spoilt map[netip.Addr]bool
}

func (g *fickleGateway) Probe(ctx context.Context, other fleet.Gateway) (placement.Target, error) {
	t, _ := g.laggedGateway.Probe(ctx, other)
	g.mu.Lock()
	if _, known := g.spoilt[other.Addr]; !known && len(g.rounds) > 0 && g.rounds[0][other.Addr] && len(g.spoilt) < len(g.rounds[0])/2 {
		g.spoilt[other.Addr] = len(g.spoilt) >= g.spared
	}
	spoilt := g.spoilt[other.Addr]
	g.mu.Unlock()
	if spoilt {
		return g.fault(ctx, t)
	}
	return t, nil
}

func (g *fickleGateway) Others(context.Context) ([]fleet.Gateway, error) { return g.Known(), nil }

func TestOthersAreAskedOnceThoseThatKeptUpHaveFailed(t *testing.T) {
	silent := func(ctx context.Context, _ placement.Target) (placement.Target, error) {
		<-ctx.Done()
		return placement.Target{}, ctx.Err()
	}
	partial := func(_ context.Context, t placement.Target) (placement.Target, error) {
		t.Trouble, t.Unserved = reason.NoWorker.Because("it has no worker for port 7000"), 1
		return t, nil
	}
	for name, c := range map[string]struct {
		Request
		fault  func(context.Context, placement.Target) (placement.Target, error)
		spared int
	}{
		"silent":                {Request{}, silent, 0},
		"silent, with a notice": {Request{Deadline: 7 * time.Second, GoingDown: true}, silent, 0},
		"all but one silent":    {Request{Deadline: 7 * time.Second, GoingDown: true}, silent, 1},
		"lacking a port":        {Request{Deadline: time.Minute, GoingDown: true}, partial, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := &fickleGateway{lagged(func(a netip.Addr) bool { return a.As4()[3]%7 == 0 }), c.spared, c.fault, map[netip.Addr]bool{}}
				op, _ := New(t.Context(), g, slog.New(slog.DiscardHandler)).Drain(t.Context(), c.Request)
				if err := op.Err(); err != nil || len(g.rounds) < 2 {
					t.Fatalf("after %d rounds: %v", len(g.rounds), err)
				}
				if len(g.rounds[1]) == 1 {
					t.Error("one target was given all that was left")
				}
			})
		})
	}
}
