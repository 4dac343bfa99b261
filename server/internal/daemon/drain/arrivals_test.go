package drain

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// A mutedGateway's one target cannot say what became of its arrivals, for a while.
type mutedGateway struct {
	unaccounted
	until                        time.Time
	worker, off                  bool // only its worker is silent; its host is found to be off in the end
	then                         Arrivals
	owed                         int // connections that have no receipt until then
	unanswered, onTrial, watched int
}

func (g mutedGateway) Accounts() map[netip.Addr]handoff.Account {
	return map[netip.Addr]handoff.Account{{}: {Unanswered: g.missing(), OnTrial: g.onTrial, Watched: g.watched}}
}

func (g mutedGateway) missing() int {
	if time.Now().After(g.until) && !g.off {
		return g.unanswered
	}
	return g.unanswered + g.owed
}

func (g mutedGateway) Known() []fleet.Gateway {
	target := fleet.Gateway{Life: fleet.Alive}
	if g.off && time.Now().After(g.until) {
		target.Unheard = 1
	}
	return []fleet.Gateway{target}
}

func (g mutedGateway) Arrivals(context.Context, netip.Addr) (Arrivals, error) {
	switch {
	case time.Now().After(g.until) && !g.off:
		return g.then, nil
	case g.worker:
		return Arrivals{Doubt: reason.NoWorker.Because("it is paused"), DoubtSince: time.Now()}, nil
	}
	return Arrivals{}, errors.New("connection refused")
}

func TestADrainDoesNotTakeATargetsSilenceForSuccess(t *testing.T) {
	for name, c := range map[string]struct {
		mutedGateway
		silence time.Duration
		want    reason.Code
	}{
		"its worker stays away":                     {mutedGateway{worker: true}, time.Hour, reason.NoWorker},
		"its agent returns, and knows nothing":      {mutedGateway{unanswered: 1}, 5 * time.Second, reason.NoWorker},
		"its agent returns":                         {mutedGateway{owed: 1}, 5 * time.Second, reason.None},
		"it returns with a loss":                    {mutedGateway{then: Arrivals{CutOff: reason.CutOff.Because("a panic")}}, 5 * time.Second, reason.CutOff},
		"its agent stays away from before a commit": {mutedGateway{unanswered: 8}, time.Hour, reason.Unreachable},
		"its host is off":                           {mutedGateway{off: true, owed: 1}, 3 * time.Second, reason.None},
		"its agent stays away, and owes no receipt": {mutedGateway{}, time.Hour, reason.None},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), stallTimeout)
			defer cancel()
			c.until, c.then.At = time.Now().Add(c.silence), time.Now()
			op := &Operation{gateway: c.mutedGateway, begun: time.Now().Add(-time.Second)}
			op.logStart(slog.New(slog.DiscardHandler))
			if err := op.askTarget(ctx, fleet.Gateway{}, true); (err == nil) != (c.want == reason.None) || err != nil && !c.want.In(err) {
				t.Errorf("%s: got %v, want %v", name, err, c.want)
			}
		})
	}
}

func TestADrainWaitsForItsLastTrial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		op := &Operation{gateway: mutedGateway{watched: 1}, begun: time.Now()}
		if err := op.askTarget(t.Context(), fleet.Gateway{}, true); err != nil || time.Since(op.begun) < handoff.LongestTrial {
			t.Errorf("after %v it says: %v", time.Since(op.begun), err)
		}
	})
}

// A tryingGateway's target watches a connection until then.
type tryingGateway struct {
	mutedGateway
	asked *int
}

func (g tryingGateway) Accounts() map[netip.Addr]handoff.Account {
	if left := time.Until(g.until); left > 0 {
		return map[netip.Addr]handoff.Account{{}: {Watched: 1, TrialLeft: left}}
	}
	return nil
}

func (g tryingGateway) Arrivals(context.Context, netip.Addr) (Arrivals, error) {
	*g.asked++
	return Arrivals{}, nil
}

func TestADrainEndsAsItsLastTrialDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := tryingGateway{mutedGateway{until: time.Now().Add(950 * time.Millisecond)}, new(int)}
		op := &Operation{gateway: g, begun: time.Now()}
		if err := op.askTarget(t.Context(), fleet.Gateway{}, true); err != nil || !time.Now().Equal(g.until) || *g.asked > 6 {
			t.Errorf("after %v and %d questions it says: %v", time.Since(op.begun), *g.asked, err)
		}
	})
}

func TestADrainDoesNotSucceedWhileATargetsAgentStaysAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), stallTimeout)
		defer cancel()
		op := &Operation{gateway: mutedGateway{until: time.Now().Add(time.Hour), owed: 1}}
		op.logStart(slog.New(slog.DiscardHandler))
		if op.askTarget(ctx, fleet.Gateway{Name: "gw2"}, true) == nil {
			t.Errorf("it finds that no client was cut off, though the target could not be asked")
		}
		if said := fmt.Sprint(op.soFar().WaitingFor); !strings.Contains(said, "gw2 cannot be asked") {
			t.Errorf("it does not name that target: %s", said)
		}
	})
}
