package drain

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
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

// A refusedGateway has one straggler, which the first of targets refuses until it is asked to pass the bucket on.
type refusedGateway struct {
	bereavedGateway
	outright, hung, passedOn bool
	since                    time.Time // when the refusals began, if the drain is to know
}

func (g *refusedGateway) State() (s State) {
	if s.Stored = true; !g.passedOn {
		s.Stragglers, s.Blockers = 1, map[reason.Reason]int{reason.Timeout.Because("the target refused it"): 1}
		s.Unwelcome = map[netip.Addr]handoff.Unwelcome{targets[0].Peer.Addr: {Loads: []steering.Load{{Conns: 1}}, Outright: g.outright, For: time.Since(cmp.Or(g.since, time.Now()))}}
	}
	return s
}

func (*refusedGateway) Others(context.Context) (others []fleet.Gateway, _ error) {
	for _, t := range targets {
		others = append(others, fleet.Gateway{Peer: steering.Peer{Addr: t.Peer.Addr, Incarnation: 7}, Mode: fleet.Serving, Life: fleet.Alive})
	}
	return others, nil
}

func (g *refusedGateway) Probe(_ context.Context, other fleet.Gateway) (t placement.Target, _ error) {
	if t.Peer = other.Peer; g.hung && other.Addr == targets[0].Peer.Addr {
		t.Trouble, t.Unfit = reason.NoWorker.Because("its server does not answer"), true
	}
	return t, nil
}

func (g *refusedGateway) PassOn(context.Context, netip.Addr, []balance.Share) error {
	g.passedOn = true
	return nil
}

func TestAnOwnerThatIsOnlyBusyKeepsItsBucketsForAsLongAsTheDrainCanWait(t *testing.T) {
	for g, want := range map[*refusedGateway]time.Duration{{}: 20 * time.Second, {hung: true}: 5 * time.Second, {outright: true}: 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			op, begun := &Operation{gateway: g, isDrain: true, record: placement.Record{}}, time.Now()
			op.logStart(slog.New(slog.DiscardHandler))
			err := op.empty(t.Context(), flatOut())
			if took := time.Since(begun); err != nil || took < want || took > want+2*time.Second {
				t.Errorf("outright %t, hung %t: it ended after %v, not %v: %v", g.outright, g.hung, took, want, err)
			}
		})
	}
}

func (g *refusedGateway) Known() []fleet.Gateway {
	others, _ := g.Others(context.Background())
	return others
}

func TestAnOwnerThatRefusesStragglersDoesNotUseUpADeadline(t *testing.T) {
	for _, g := range []*refusedGateway{{}, {hung: true}, {outright: true}} {
		synctest.Test(t, func(t *testing.T) {
			op := &Operation{gateway: g, isDrain: true, begun: time.Now(), deadline: 5 * time.Second, record: placement.Record{}}
			op.logStart(slog.New(slog.DiscardHandler))
			if err := op.empty(t.Context(), flatOut()); err != nil || time.Since(op.begun) > op.deadline/2 {
				t.Errorf("outright %t, hung %t: it ended after %v: %v", g.outright, g.hung, time.Since(op.begun), err)
			}
		})
	}
}

// A lateRefusal takes 25 s over its one round, and only then is its straggler refused.
type lateRefusal struct {
	refusedGateway
	emptied bool
}

func (g *lateRefusal) State() State {
	if !g.emptied {
		return State{Status: handoff.Status{Buckets: 1}}
	}
	return g.refusedGateway.State()
}

func (g *lateRefusal) Loads() []steering.Load {
	if !g.emptied {
		return []steering.Load{{}}
	}
	return nil
}

func (g *lateRefusal) Others(ctx context.Context) ([]fleet.Gateway, error) {
	if !g.emptied {
		time.Sleep(25 * time.Second)
		g.emptied, g.since = true, time.Now()
		return nil, context.DeadlineExceeded
	}
	return g.refusedGateway.Others(ctx)
}

func TestALongRoundDoesNotCountAgainstAnOwnerThatRefusesAtItsEnd(t *testing.T) {
	for outright, want := range map[bool]time.Duration{false: 20 * time.Second, true: 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			g := &lateRefusal{refusedGateway: refusedGateway{outright: outright}}
			op := &Operation{gateway: g, isDrain: true, record: placement.Record{}}
			op.logStart(slog.New(slog.DiscardHandler))
			if err := op.empty(t.Context(), flatOut()); err != nil || time.Since(g.since) < want {
				t.Errorf("outright %t: its buckets were passed on after %v, not %v: %v", outright, time.Since(g.since), want, err)
			}
		})
	}
}

// A rejectedGateway has a straggler with each target, and all of them reject it.
type rejectedGateway struct{ refusedGateway }

func (*rejectedGateway) State() (s State) {
	s.Stragglers, s.Unwelcome = len(targets), map[netip.Addr]handoff.Unwelcome{}
	s.Blockers = map[reason.Reason]int{reason.Timeout.Because("the target refused it"): len(targets)}
	for i, t := range targets {
		s.Unwelcome[t.Peer.Addr] = handoff.Unwelcome{Loads: []steering.Load{{Bucket: steering.Bucket(i), Conns: 1}}, Outright: true}
	}
	return s
}

func TestNoBucketIsPassedOnIfEveryTargetRejectsTheState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &rejectedGateway{}
		op := &Operation{gateway: g, isDrain: true, record: placement.Record{}}
		op.logStart(slog.New(slog.DiscardHandler))
		if err := op.empty(t.Context(), flatOut()); err == nil || g.passedOn {
			t.Errorf("the drain returned %v, and passed buckets on: %t", err, g.passedOn)
		}
	})
}
