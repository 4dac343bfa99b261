package drain

import (
	"errors"
	"log/slog"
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
