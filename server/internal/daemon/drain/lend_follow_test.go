package drain

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A lendingGateway has lent bucket 0 to the first of three, and still forwards it there. It has bucket 1.
type lendingGateway struct {
	unaccounted
	mu             sync.Mutex
	health         handoff.Health
	lent           []steering.Bucket
	owner          netip.Addr // of bucket 0; zero once it is back
	unwelcome      bool       // the first refuses that bucket's stragglers
	planned, taker netip.Addr // of bucket 1
	refuses        bool       // the first refuses all of that one's connections
	noStore        bool
}

func newLender(health handoff.Health) *lendingGateway {
	return &lendingGateway{health: health, lent: []steering.Bucket{0}, owner: three[0].Peer.Addr}
}

func (g *lendingGateway) with(f func()) { g.mu.Lock(); defer g.mu.Unlock(); f() }

// lend runs its Drainer, and returns a function that waits so long and stops that.
func (g *lendingGateway) lend(t *testing.T) (*Drainer, func(time.Duration)) {
	ctx, stop := context.WithCancel(t.Context())
	d, done := New(ctx, g, slog.New(slog.DiscardHandler)), make(chan struct{})
	go func() { defer close(done); d.Lend(ctx, steering.Peer{}, g) }()
	return d, func(after time.Duration) { time.Sleep(after); stop(); <-done; synctest.Wait() }
}

func (g *lendingGateway) Lent() (lent []steering.Bucket) {
	g.with(func() { lent = g.lent })
	return lent
}
func (g *lendingGateway) SetLent(lent []steering.Bucket)  { g.with(func() { g.lent = lent }) }
func (*lendingGateway) Mode() fleet.Mode                  { return fleet.Serving }
func (*lendingGateway) Traffic() Traffic                  { return Traffic{} }
func (*lendingGateway) Retry()                            {}
func (*lendingGateway) Unlinked() []string                { return nil }
func (*lendingGateway) Loads() []steering.Load            { return []steering.Load{{Bucket: 1}} }
func (*lendingGateway) DelayRefusals(time.Duration) error { return nil }

func (g *lendingGateway) Condition() (c handoff.Condition, buckets int) {
	g.with(func() { c.Health = g.health })
	return c, 1
}

func (g *lendingGateway) State() (s State) {
	s.Buckets, s.Planned = 1, true
	g.with(func() {
		if g.unwelcome && g.owner == three[0].Peer.Addr {
			s.Unwelcome = map[netip.Addr]handoff.Unwelcome{g.owner: {Loads: []steering.Load{{Conns: 1}}, Outright: true, For: time.Hour}}
		}
	})
	return s
}

func (*lendingGateway) Known() (all []fleet.Gateway) {
	for _, t := range three {
		all = append(all, fleet.Gateway{Name: t.Peer.Addr.String(), Peer: steering.Peer{Addr: t.Peer.Addr, Incarnation: 7}, Mode: fleet.Serving, Life: fleet.Alive})
	}
	return all
}

func (g *lendingGateway) Others(context.Context) (_ []fleet.Gateway, err error) {
	if g.noStore {
		return nil, errors.New("the store is unreachable")
	}
	return g.Known(), nil
}

func (*lendingGateway) Probe(_ context.Context, other fleet.Gateway) (t placement.Target, _ error) {
	if t.Peer, t.Room = other.Peer, 1000; other.Addr != three[0].Peer.Addr {
		t.Conns, t.Buckets = 100, 100 // so the first is the best choice
	}
	return t, nil
}

func (g *lendingGateway) Handoff([]steering.Bucket, int) handoff.Decided {
	if g.refuses && g.planned == three[0].Peer.Addr {
		return handoff.Decided{Outcome: handoff.Aborted, Reason: reason.ConnectionsRefused.Because("its state is too new")}
	} else if g.refuses {
		g.with(func() { g.taker = g.planned })
	}
	return handoff.Decided{Outcome: handoff.Refused, Reason: reason.Busy.Because("not now")}
}

func (g *lendingGateway) Intend(plan handoff.Intend) {
	if len(plan.Moves) > 0 {
		g.planned = plan.Moves[0].Target.Addr
	}
}

func (g *lendingGateway) Away([]steering.Bucket) (away map[netip.Addr][]steering.Bucket) {
	g.with(func() {
		if g.owner.IsValid() {
			away = map[netip.Addr][]steering.Bucket{three[0].Peer.Addr: {0}}
		}
	})
	return away
}

func (g *lendingGateway) Ownerships(context.Context) (all []placement.Ownership, _ error) {
	g.with(func() { all = []placement.Ownership{{Owner: steering.Peer{Addr: g.owner}}} })
	return all, nil
}

func (g *lendingGateway) PassOn(_ context.Context, owner netip.Addr, shares []balance.Share) error {
	g.with(func() {
		if owner == g.owner {
			g.owner = shares[0].To.Addr
		}
	})
	return nil
}

func TestALoanIsTakenBackFromWhoeverHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newLender(handoff.Well)
		g.owner = three[1].Peer.Addr
		_, stop := g.lend(t)
		if stop(20 * time.Second); g.owner.IsValid() {
			t.Errorf("%v still has it", g.owner)
		}
	})
}

func TestADrainThatChangesNothingLeavesALoan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newLender(handoff.Well)
		g.noStore = true
		d, stop := g.lend(t)
		if op, err := d.Drain(t.Context(), Request{}); err != nil || op.Err() == nil {
			t.Fatalf("the drain did not begin and fail: %v", err)
		}
		if stop(20 * time.Second); g.owner.IsValid() {
			t.Errorf("%v still has it", g.owner)
		}
	})
}

func TestALoanGoesRoundABorrowerThatRefusesItsConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newLender(handoff.Leaving)
		g.unwelcome = true
		_, stop := g.lend(t)
		if stop(20 * time.Second); g.owner == three[0].Peer.Addr || !g.owner.IsValid() {
			t.Errorf("%v has it", g.owner)
		}
	})
}

func TestALoanChoosesAgainIfABorrowerRefusesWholeBuckets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newLender(handoff.Leaving)
		g.refuses = true
		_, stop := g.lend(t)
		if stop(5 * time.Second); !g.taker.IsValid() {
			t.Error("it has tried no other")
		}
	})
}

func TestAMoveThatOnlyWaitsGivesWayToALoan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newLender(handoff.Well)
		g.lent = nil
		d, stop := g.lend(t)
		defer stop(0)
		op, err := d.Shed(t.Context(), "", []balance.Share{{To: g.Known()[0].Peer, Buckets: []steering.Bucket{1}}}, nil)
		if err != nil {
			t.Fatal(err)
		}
		begun := time.Now()
		g.with(func() { g.health = handoff.Leaving })
		if err := op.Err(); err == nil || !strings.Contains(err.Error(), "gave way to a loan") || time.Since(begun) > 2*loanPatience {
			t.Errorf("after %v it ended with: %v", time.Since(begun), err)
		}
	})
}
