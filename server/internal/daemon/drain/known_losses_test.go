package drain

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAServerThatClosesOnAMoveLosesOnlyOneClient(t *testing.T) {
	bug := testkit.KnownBug(t, "V26")
	var loads []steering.Load
	for b := range steering.Bucket(crowded) {
		loads = append(loads, steering.Load{Bucket: b, Conns: 1, Worker: 1})
	}
	synctest.Test(t, func(t *testing.T) {
		g := &mistakenGateway{}
		op := &Operation{gateway: g, isDrain: true}
		op.logStart(slog.New(slog.DiscardHandler))
		op.execute(t.Context(), newPlan(placement.Spread(loads, targets, grain)), pace.FlatOut(time.Now(), pace.DrainSlack, crowded), 0)
		if lost := g.lost.Load(); lost > 1 {
			bug.Errorf("it cut off %d of %d", lost, crowded)
		}
	})
}
