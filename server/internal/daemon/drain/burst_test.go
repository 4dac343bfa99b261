package drain

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A swellingGateway has traffic that trebles every second, and one target that takes everything.
type swellingGateway struct {
	unaccounted
	begun time.Time

	mu   sync.Mutex
	left map[steering.Bucket]bool // each has three connections
}

func (g *swellingGateway) Loads() (loads []steering.Load) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, b := range slices.Sorted(maps.Keys(g.left)) {
		loads = append(loads, steering.Load{Bucket: b, Conns: 3})
	}
	return loads
}

func (g *swellingGateway) State() State {
	n := len(g.Loads())
	return State{Status: handoff.Status{Buckets: n, Connections: 3 * n, Planned: true, Stored: true}}
}

func (g *swellingGateway) Traffic() Traffic {
	return Traffic{uint64(1e4 * math.Pow(3, time.Since(g.begun).Seconds())), g.State().Connections}
}

func (g *swellingGateway) Handoff(buckets []steering.Bucket, _ int) handoff.Decided {
	time.Sleep(20 * time.Millisecond)
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, b := range buckets {
		delete(g.left, b)
	}
	return handoff.Decided{Outcome: handoff.Committed, Moved: 3 * len(buckets), Frozen: 20 * time.Millisecond}
}

func (*swellingGateway) Others(context.Context) ([]fleet.Gateway, error) {
	peer := steering.Peer{Addr: netip.MustParseAddr("10.0.0.2"), Incarnation: 2}
	return []fleet.Gateway{{Name: "gw2", Peer: peer, Mode: fleet.Serving, Life: fleet.Alive}}, nil
}

func (*swellingGateway) Probe(_ context.Context, g fleet.Gateway) (placement.Target, error) {
	return placement.Target{Peer: g.Peer}, nil
}

func (*swellingGateway) Retry()                                    {}
func (*swellingGateway) Intend(handoff.Intend)                     {}
func (*swellingGateway) Mode() fleet.Mode                          { return fleet.Serving }
func (*swellingGateway) SetMode(context.Context, fleet.Mode) error { return nil }
func (*swellingGateway) AwaitFronts(context.Context) error         { return nil }

func TestADrainThatGivesWayToABurstStillEndsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &swellingGateway{begun: time.Now(), left: map[steering.Bucket]bool{}}
		for b := range steering.Bucket(32) {
			g.left[b] = true
		}
		op, err := New(t.Context(), g, slog.New(slog.DiscardHandler)).Drain(t.Context(), Request{By: "a test", Within: 10 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		gaveWay := false
		for ; !op.finished(); time.Sleep(50 * time.Millisecond) {
			gaveWay = gaveWay || slices.Contains(op.Progress().WaitingFor, inABurst)
		}
		if p := op.Progress(); op.Err() != nil || !gaveWay || p.Remaining > 0 || p.Elapsed > 10*time.Second {
			t.Errorf("it gave way: %v; and ended with %v, at %+v", gaveWay, op.Err(), p)
		}
	})
}

func (g *swellingGateway) Known() []fleet.Gateway {
	others, _ := g.Others(context.Background())
	return others
}

func TestADrainOnNoticeGivesWayOnlyWithTimeToSpare(t *testing.T) {
	for notice, givesWay := range map[time.Duration]bool{30 * time.Second: true, 3500 * time.Millisecond: false} {
		synctest.Test(t, func(t *testing.T) {
			g := &swellingGateway{begun: time.Now(), left: map[steering.Bucket]bool{}}
			for b := range steering.Bucket(1500) {
				g.left[b] = true
			}
			d := New(t.Context(), g, slog.New(slog.DiscardHandler))
			time.Sleep(3 * time.Second) // until it knows the usual traffic
			op, err := d.Drain(t.Context(), Request{By: "a test", Deadline: notice, GoingDown: true})
			if err != nil {
				t.Fatal(err)
			}
			gaveWay := false
			for ; !op.finished(); time.Sleep(10 * time.Millisecond) {
				gaveWay = gaveWay || slices.Contains(op.Progress().WaitingFor, inABurst)
			}
			if p := op.Progress(); op.Err() != nil || gaveWay != givesWay || p.Remaining > 0 || p.Elapsed > notice*2/3 {
				t.Errorf("on %v of notice it gave way: %v; and ended with %v, at %+v", notice, gaveWay, op.Err(), p)
			}
		})
	}
}

func (*swellingGateway) Arrivals(context.Context, netip.Addr) (Arrivals, error) {
	return Arrivals{}, nil
}

func TestADrainUsesNoMoreOfItsNoticeOnceItIsGivenAShorterOne(t *testing.T) {
	for second, hurries := range map[time.Duration]bool{3 * time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			g := &swellingGateway{begun: time.Now().Add(time.Hour), left: map[steering.Bucket]bool{}}
			for b := range steering.Bucket(3000) {
				g.left[b] = true
			}
			d := New(t.Context(), g, slog.New(slog.DiscardHandler))
			op, _ := d.Drain(t.Context(), Request{Deadline: time.Minute, GoingDown: true})
			time.Sleep(time.Second)
			_, _ = d.Drain(t.Context(), Request{Deadline: second, GoingDown: true})
			if err := op.Err(); err != nil || op.Progress().Elapsed < 4*time.Second != hurries {
				t.Errorf("given %v, it ended after %v: %v", second, op.Progress().Elapsed, err)
			}
		})
	}
}
