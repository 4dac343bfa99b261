package drain

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// A lapsedPeer is idle, and the only front's daemon is restarting.
type lapsedPeer struct {
	lonePeer
	until time.Time
}

func (p lapsedPeer) Probe(_ context.Context, g fleet.Gateway) (placement.Target, error) {
	if time.Now().Before(p.until) {
		return placement.Target{}, reason.NoLease.Because("it has no lease")
	}
	return placement.Target{Peer: g.Peer}, nil
}

func TestADrainGivesItsOnlyTargetAMomentToRenewItsLease(t *testing.T) {
	for lapse, want := range map[time.Duration]error{time.Second: nil, time.Hour: errNowhere} {
		synctest.Test(t, func(t *testing.T) {
			op := &Operation{gateway: lapsedPeer{until: time.Now().Add(lapse)}, isDrain: true}
			op.logStart(slog.New(slog.DiscardHandler))
			if err := op.awaitTargets(t.Context()); !errors.Is(err, want) {
				t.Errorf("after a lapse of %v: %v, want %v", lapse, err, want)
			}
		})
	}
}
