package drain

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A restoringGateway is empty. Its store awaits gw3 for a while, and is whole a second later.
type restoringGateway struct {
	unaccounted
	from, until time.Time
}

func (g restoringGateway) State() (s State) {
	if s.Stored = true; !time.Now().Before(g.from) && time.Now().Before(g.until) {
		s.Awaited = []string{"gw3"}
	}
	return s
}

func (g restoringGateway) AwaitFronts(ctx context.Context) error {
	sleep(ctx, time.Until(g.until)+time.Second)
	return ctx.Err()
}

func (restoringGateway) Mode() fleet.Mode                          { return fleet.Draining }
func (restoringGateway) SetMode(context.Context, fleet.Mode) error { return nil }

func TestADrainOutwaitsARestoringThatIsSureToEnd(t *testing.T) {
	for name, c := range map[string]struct {
		from, until, within time.Duration
		done                bool
	}{
		"from the start":         {0, 70 * time.Second, 72 * time.Second, true},
		"from a little later":    {3 * time.Second, 73 * time.Second, 75 * time.Second, true},
		"until a try has failed": {0, 2*storeTimeout - time.Second/2, 42 * time.Second, true},
		"for too long":           {0, time.Hour, deathTimeout + storeTimeout, false},
		"with no timer":          {time.Hour, time.Hour, storeTimeout, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				begun, said := time.Now(), false
				op := &Operation{gateway: restoringGateway{from: begun.Add(c.from), until: begun.Add(c.until)}, begun: begun}
				op.logStart(slog.New(slog.DiscardHandler))
				look := time.AfterFunc(30*time.Second, func() {
					said = slices.Contains(op.soFar().WaitingFor, waitingForMissing([]string{"gw3"}))
				})
				defer look.Stop()
				err := op.drain(t.Context())
				if synctest.Wait(); (err == nil) != c.done || time.Since(begun) > c.within || c.done && !said {
					t.Errorf("it ended with %v after %v, and named gw3: %v", err, time.Since(begun), said)
				}
			})
		})
	}
}

// A quietGateway has a bucket that cannot move while the store awaits gw3.
type quietGateway struct{ restoringGateway }

func (g quietGateway) State() State {
	s := g.restoringGateway.State()
	s.Buckets = len(s.Awaited)
	return s
}

func (quietGateway) Loads() []steering.Load { return nil }

func TestBucketsThatWaitForARestoringAreNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		op := &Operation{gateway: quietGateway{restoringGateway{until: time.Now().Add(2 * stallTimeout)}}}
		op.logStart(slog.New(slog.DiscardHandler))
		if err := op.empty(t.Context(), flatOut()); err != nil || !op.logged[waitingForMissing([]string{"gw3"})] {
			t.Errorf("it ended with %v, having waited for %v", err, op.logged)
		}
	})
}
