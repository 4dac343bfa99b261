package drain

import (
	"context"
	"log/slog"
	"maps"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// unaccounted is a Gateway whose accounts are empty. Each test adds the other methods that it needs.
type unaccounted struct{ Gateway }

func (unaccounted) Accounts() map[netip.Addr]handoff.Account { return nil }
func (unaccounted) Inventories(context.Context) func() Inventory {
	return func() Inventory { return Inventory{} }
}

func (unaccounted) OpenAccounts(handoff.OpenAccounts) {}
func (unaccounted) WaiveReceipts()                    {}

func (unaccounted) Bars() map[netip.Addr]reason.Reason { return nil }
func (unaccounted) Blame(netip.Addr, reason.Reason)    {}

var three = []placement.Target{
	{Peer: steering.Peer{Addr: netip.MustParseAddr("10.0.0.2")}},
	{Peer: steering.Peer{Addr: netip.MustParseAddr("10.0.0.3")}},
	{Peer: steering.Peer{Addr: netip.MustParseAddr("10.0.0.4")}},
}

// A receiptedGateway has one connection in each bucket. Its targets send each receipt after a lag, and a bad one ends all that it gets.
type receiptedGateway struct {
	unaccounted
	bad     []placement.Target
	lag     time.Duration // of the bad ones, or of all if none is
	onTrial bool          // and none ever ends
	planned map[steering.Bucket]netip.Addr

	mu          sync.Mutex
	accounts    map[netip.Addr]handoff.Account
	moved, lost int
}

func (g *receiptedGateway) Known() []fleet.Gateway { return nil }

func (g *receiptedGateway) Accounts() map[netip.Addr]handoff.Account {
	g.mu.Lock()
	defer g.mu.Unlock()
	return maps.Clone(g.accounts)
}

func (g *receiptedGateway) Handoff(buckets []steering.Bucket, _ int) handoff.Decided {
	time.Sleep(5 * time.Millisecond)
	to, n, bad, lag := g.planned[buckets[0]], len(buckets), false, g.lag
	for _, t := range g.bad {
		bad = bad || t.Peer.Addr == to
	}
	if !bad && len(g.bad) > 0 {
		lag = time.Millisecond
	}
	g.change(to, func(a *handoff.Account) {
		if a.Awaited, g.moved = a.Awaited+n, g.moved+n; bad {
			g.lost += n
		}
	})
	time.AfterFunc(lag, func() {
		g.change(to, func(a *handoff.Account) {
			if a.Awaited -= n; bad {
				a.Ended, a.Why = a.Ended+n, reason.CutOff.Because("it does not know the state")
			} else {
				a.Served += n
			}
			if g.onTrial {
				a.OnTrial += n
			}
		})
	})
	return handoff.Decided{Outcome: handoff.Committed, Moved: n, Frozen: 5 * time.Millisecond}
}

func (g *receiptedGateway) change(target netip.Addr, f func(*handoff.Account)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	a := g.accounts[target]
	f(&a)
	g.accounts[target] = a
}

const receipted = 20_000

// drain runs one round of op, and returns how long that took.
func (g *receiptedGateway) drain(t *testing.T, op *Operation, pacer *pace.Pace) time.Duration {
	var loads []steering.Load
	for b := range steering.Bucket(receipted) {
		loads = append(loads, steering.Load{Bucket: b, Conns: 1})
	}
	batches := placement.Spread(loads, three, grain)
	g.planned, g.accounts = map[steering.Bucket]netip.Addr{}, map[netip.Addr]handoff.Account{}
	for _, b := range batches {
		for _, bucket := range b.Buckets {
			g.planned[bucket] = b.Target.Addr
		}
	}
	op.gateway, op.isDrain, op.begun = g, true, time.Now()
	op.logStart(slog.New(slog.DiscardHandler))
	op.execute(t.Context(), newPlan(batches), pacer, 0)
	return time.Since(op.begun)
}

func flatOut() *pace.Pace { return pace.FlatOut(time.Now(), pace.DrainSlack, receipted) }

func TestABadReleaseGetsOnlyTheSmallestBatch(t *testing.T) {
	for _, bad := range [][]placement.Target{three, three[1:2]} {
		synctest.Test(t, func(t *testing.T) {
			g, op := &receiptedGateway{bad: bad, lag: 300 * time.Millisecond}, &Operation{}
			if g.drain(t, op, flatOut()); g.lost == 0 || g.lost > grain || !reason.CutOff.In(op.cutOff) {
				t.Errorf("with %d bad targets, %d clients were cut off, and the drain says: %v", len(bad), g.lost, op.cutOff)
			}
		})
	}
}

func TestSlowReceiptsCostADrainOnlyAFewSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &receiptedGateway{lag: time.Second}
		if took := g.drain(t, &Operation{}, flatOut()); g.moved != receipted || took > 7*g.lag {
			t.Errorf("it moved %d in %v", g.moved, took)
		}
	})
}

func TestADrainPutsItsLimitBeforeItsReceipts(t *testing.T) {
	const limit = 4 * time.Second
	synctest.Test(t, func(t *testing.T) {
		g, op := &receiptedGateway{lag: time.Hour}, &Operation{deadline: limit}
		op.goingDown.Store(true)
		if took := g.drain(t, op, pace.ToMeet(time.Now(), limit, receipted)); g.moved != receipted || took >= limit/4 {
			t.Errorf("with a deadline it moved %d in %v", g.moved, took)
		}
		g = &receiptedGateway{lag: time.Hour}
		if took := g.drain(t, &Operation{within: limit}, pace.SpreadOver(time.Now(), limit, receipted)); g.moved != receipted || took >= limit {
			t.Errorf("spread over %v it moved %d in %v", limit, g.moved, took)
		}
	})
}

func TestADrainWithALimitGivesUpTrialsBeforeReceipts(t *testing.T) {
	const limit = 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		g, op := &receiptedGateway{lag: time.Millisecond, onTrial: true}, &Operation{within: limit}
		if took := g.drain(t, op, pace.SpreadOver(time.Now(), limit, receipted)); g.moved != receipted || took >= limit || op.credit.waived {
			t.Errorf("it moved %d in %v, and waived = %t", g.moved, took, op.credit.waived)
		}
	})
}

func TestAnOperationCountsTheConnectionsThatHaveNoReceipt(t *testing.T) {
	op := &Operation{gateway: &receiptedGateway{accounts: map[netip.Addr]handoff.Account{three[0].Peer.Addr: {Unconfirmed: 1}, three[1].Peer.Addr: {Unconfirmed: 2}}}}
	if op.readReceipts(); op.unconfirmed.Load() != 3 {
		t.Errorf("%d are unconfirmed", op.unconfirmed.Load())
	}
}

func TestTheLastReceiptsDoNotUseUpALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		op := &Operation{gateway: mutedGateway{onTrial: 1}, within: time.Second, begun: time.Now()}
		op.logStart(slog.New(slog.DiscardHandler))
		ctx, cancel := context.WithTimeout(t.Context(), op.within)
		defer cancel()
		if err := op.hearTargets(ctx, true); ctx.Err() != nil || err != nil || time.Since(op.begun) < op.within/4 {
			t.Errorf("after %v, it says: %v", time.Since(op.begun), err)
		}
	})
}
