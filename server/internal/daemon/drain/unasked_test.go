package drain

import (
	"context"
	"log/slog"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

var cutter = steering.Peer{Addr: netip.MustParseAddr("10.0.0.2"), Incarnation: 1}

// A bereftGateway has just given a bucket to cutter, which ends what arrives until it is mended.
type bereftGateway struct {
	unaccounted
	mended bool
	loss   Loss
	bars   map[netip.Addr]reason.Reason
}

func (g *bereftGateway) State() State {
	return State{LeftBehind: map[steering.Bucket]int{1: 0}, LastLoss: g.loss}
}

func (*bereftGateway) Away([]steering.Bucket) map[netip.Addr][]steering.Bucket {
	return map[netip.Addr][]steering.Bucket{cutter.Addr: {1}}
}

func (*bereftGateway) Known() []fleet.Gateway {
	return []fleet.Gateway{{Peer: cutter, Life: fleet.Alive}}
}
func (*bereftGateway) Traffic() Traffic      { return Traffic{} }
func (*bereftGateway) Intend(handoff.Intend) {}
func (g *bereftGateway) Retry()              { g.bars = nil }

func (g *bereftGateway) Bars() map[netip.Addr]reason.Reason { return g.bars }
func (g *bereftGateway) Blame(target netip.Addr, why reason.Reason) {
	g.bars = map[netip.Addr]reason.Reason{target: why}
}

func (g *bereftGateway) Arrivals(context.Context, netip.Addr) (a Arrivals, _ error) {
	if !g.mended {
		a.CutOff, a.At = reason.CutOff.Because("a panic"), time.Now().Add(time.Second)
	}
	return a, nil
}

func TestOnlyAnOperatorRepeatsAnAutomaticMoveThatCutClientsOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &bereftGateway{}
		d := New(t.Context(), g, slog.New(slog.DiscardHandler))
		if _, err := d.ShedIfIdle(t.Context(), "", nil); !reason.CutOff.In(err) {
			t.Fatalf("the move returned %v", err)
		}
		if may := d.MayMoveUnasked(); may(cutter) || !may(steering.Peer{}) {
			t.Error("it must avoid that target, and no other")
		}

		g.mended = true
		op, err := d.Shed(t.Context(), "", []balance.Share{{To: cutter}}, nil)
		if err != nil || op.Err() != nil || !d.MayMoveUnasked()(cutter) {
			t.Errorf("it still does after an operator's move: %v", err)
		}

		if g.loss.Why = reason.CutOff.Because("it closed them"); d.MayMoveUnasked()(steering.Peer{}) {
			t.Error("its own servers cut clients off, and it may move more")
		}
	})
}
