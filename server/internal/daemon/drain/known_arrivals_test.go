package drain

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestADrainFailsForACommitThatItsTargetNeverAcknowledged(t *testing.T) {
	bug := testkit.KnownBug(t, "R4b")
	synctest.Test(t, func(t *testing.T) {
		op := &Operation{gateway: mutedGateway{until: time.Now().Add(time.Hour), unanswered: 8}}
		op.logStart(slog.New(slog.DiscardHandler))
		if op.askTarget(t.Context(), fleet.Gateway{}, true) == nil {
			bug.Errorf("it succeeds, though nothing says what became of 8 connections")
		}
	})
}
