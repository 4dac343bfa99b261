package drain

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A stationaryGateway has two connections of a server that has not opted in, and one of them closes.
type stationaryGateway struct {
	unaccounted
	closes, told time.Time
}

func (g *stationaryGateway) State() (s State) {
	if s.Stored, s.Stragglers = true, 1; time.Now().Before(g.closes) {
		s.Stragglers++
	}
	s.Blockers = map[reason.Reason]int{reason.NotOptedIn.Because("it cannot move"): s.Stragglers}
	return s
}

func (*stationaryGateway) Loads() []steering.Load { return nil }
func (g *stationaryGateway) Announce()            { g.told = time.Now() }

func TestNoServerIsToldOfADrainThatIsAboutToFail(t *testing.T) {
	for closes := time.Duration(0); closes < time.Second; closes += 50 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			g := &stationaryGateway{closes: time.Now().Add(closes)}
			op := &Operation{gateway: g, isDrain: true}
			op.logStart(slog.New(slog.DiscardHandler))
			err := op.empty(t.Context(), flatOut())
			if ago := time.Since(g.told); err == nil || ago < 500*time.Millisecond || ago > 2*time.Second {
				t.Errorf("with a close after %v, it told the servers %v before it ended with: %v", closes, ago, err)
			}
		})
	}
}
