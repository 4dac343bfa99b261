package drain

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A stuckGateway has stragglers of two buckets that never follow.
type stuckGateway struct{ unaccounted }

func (stuckGateway) State() (s State) {
	s.Stragglers, s.Stored, s.LeftBehind = 10, true, map[steering.Bucket]int{1: 7, 2: 3}
	return s
}

func TestAMoveFailsForTheConnectionsThatItLeavesBehind(t *testing.T) {
	for name, c := range map[string]struct {
		op        *Operation
		remaining int
		err       error
	}{
		"its own":             {&Operation{sent: []steering.Bucket{1, 3}}, 7, errStalled},
		"an earlier one's":    {&Operation{sent: []steering.Bucket{3}}, 0, nil},
		"automatic balancing": {&Operation{sent: []steering.Bucket{1}, automatic: true}, 7, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			c.op.gateway, c.op.count = stuckGateway{}, 100
			c.op.logStart(slog.New(slog.DiscardHandler))
			begun := time.Now()
			err := c.op.settle(t.Context())
			waited := time.Since(begun) >= stallTimeout
			if got := c.op.Progress().Remaining; !errors.Is(err, c.err) || got != c.remaining || waited != (err != nil) {
				t.Errorf("%s: after %v, %d remain: %v", name, time.Since(begun), got, err)
			}
		})
	}
}

// A retryingGateway offers its stragglers again just as the move gives up. Its target takes lag to acknowledge that.
type retryingGateway struct {
	stuckGateway
	begun time.Time
	lag   time.Duration
}

func (g retryingGateway) State() State {
	s := g.stuckGateway.State()
	if since := time.Since(g.begun) - stallTimeout; since >= 0 && since < g.lag {
		s.Unacknowledged = 1
	}
	return s
}

func TestAMoveThatStallsBlamesOnlyATargetThatIsLate(t *testing.T) {
	for lag, want := range map[time.Duration]string{100 * time.Millisecond: "follow their buckets", time.Hour: "have not acknowledged"} {
		synctest.Test(t, func(t *testing.T) {
			op := &Operation{gateway: retryingGateway{begun: time.Now(), lag: lag}, sent: []steering.Bucket{1}, count: 100}
			op.logStart(slog.New(slog.DiscardHandler))
			if err := op.settle(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("with a target that takes %v, it says: %v", lag, err)
			}
		})
	}
}
