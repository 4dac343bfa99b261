package drain

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A bereavedGateway has one handoff left, whose target is unheard after 3 s. Its stragglers leave a second after that is dead.
type bereavedGateway struct {
	unaccounted
	struck    time.Time
	deadAfter time.Duration
}

func (g bereavedGateway) State() (s State) {
	s.Stored = true
	switch since := time.Since(g.struck); {
	case since < 3*time.Second:
		s.Handoffs, s.Stragglers, s.Peers = 1, 5, []string{"gw2"}
	case since < g.deadAfter:
		s.Handoffs, s.Stragglers, s.Peers, s.Unheard = 1, 5, []string{"gw2"}, 1
	case since < g.deadAfter+time.Second:
		s.Stragglers = 5
	}
	s.Blockers = map[reason.Reason]int{reason.Busy.Because("not taken yet"): s.Stragglers}
	return s
}

func (bereavedGateway) Loads() []steering.Load { return nil }
func (bereavedGateway) Announce()              {}

func TestADrainWaitsOutTheGracePeriodOfItsTargetAndNoMore(t *testing.T) {
	for deadAfter, want := range map[time.Duration]error{70 * time.Second: nil, time.Hour: errStalled} {
		synctest.Test(t, func(t *testing.T) {
			g := bereavedGateway{struck: time.Now(), deadAfter: deadAfter}
			op := &Operation{gateway: g, isDrain: true}
			op.logStart(slog.New(slog.DiscardHandler))
			err := op.empty(t.Context(), flatOut())
			if took := time.Since(g.struck); !errors.Is(err, want) || took > 95*time.Second || err != nil && !strings.Contains(err.Error(), "relay dead") {
				t.Errorf("with a death after %v, it ended after %v: %v", deadAfter, took, err)
			}
		})
	}
}

// A flickeringGateway has one handoff that never ends, with a peer that is heard only every other 20 s.
type flickeringGateway struct{ bereavedGateway }

func (g flickeringGateway) State() State {
	s := g.bereavedGateway.State()
	s.Unheard = int(time.Since(g.struck)/(20*time.Second)) % 2
	return s
}

// stall returns how long a drain of g takes to give up.
func stall(t *testing.T, g Gateway) time.Duration {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	op, begun := &Operation{gateway: g, isDrain: true}, time.Now()
	op.logStart(slog.New(slog.DiscardHandler))
	if err := op.empty(ctx, flatOut()); !errors.Is(err, errStalled) {
		t.Errorf("it ended with %v", err)
	}
	return time.Since(begun)
}

func TestAPeerThatComesAndGoesIsNoProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if took := stall(t, flickeringGateway{bereavedGateway{struck: time.Now(), deadAfter: time.Hour}}); took > deathTimeout+time.Second {
			t.Errorf("it stopped after %v", took)
		}
	})
}

func TestADrainWithAnUnheardPeerStopsAfter35Seconds(t *testing.T) {
	bug := testkit.KnownBug(t, "H2b")
	synctest.Test(t, func(t *testing.T) {
		if took := stall(t, bereavedGateway{struck: time.Now(), deadAfter: time.Hour}); took > stallTimeout+time.Second {
			bug.Errorf("it stopped after %v", took)
		}
	})
}

// A deliveringGateway has a crashed worker's socket, whose client takes bytes for a time. It has them all after 3 minutes.
type deliveringGateway struct {
	bereavedGateway
	takesFor time.Duration
}

func (g deliveringGateway) State() (s State) {
	taken := min(time.Since(g.struck), g.takesFor)
	if s.Stored, s.Deliveries = true, int(taken/(10*time.Second)); taken < 3*time.Minute {
		s.Stragglers, s.Blockers = 1, map[reason.Reason]int{handoff.Unattended: 1}
	}
	return s
}

func TestADrainWaitsForACrashedWorkersClientWhileThatTakesItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		op := &Operation{gateway: deliveringGateway{bereavedGateway{struck: time.Now()}, time.Hour}, isDrain: true}
		op.logStart(slog.New(slog.DiscardHandler))
		if err := op.empty(t.Context(), flatOut()); err != nil {
			t.Error(err)
		}
		if took := stall(t, deliveringGateway{bereavedGateway{struck: time.Now()}, time.Minute}); took > time.Minute+stallTimeout+time.Second {
			t.Errorf("its client stopped after a minute, and the drain after %v", took)
		}
	})
}

// A drippingGateway has crashed workers' sockets whose clients take just enough, for ten minutes.
type drippingGateway struct{ bereavedGateway }

func (g drippingGateway) State() (s State) {
	s.Stored, s.Deliveries = true, int(min(time.Since(g.struck), 10*time.Minute)/(30*time.Second))
	s.Stragglers, s.Blockers = 1, map[reason.Reason]int{handoff.Unattended: 1}
	return s
}

func TestACrashedWorkersClientHoldsUpADrainForFiveMinutesAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		op, begun := &Operation{gateway: drippingGateway{bereavedGateway{struck: time.Now()}}, isDrain: true}, time.Now()
		op.logStart(slog.New(slog.DiscardHandler))
		if err := op.empty(t.Context(), flatOut()); !errors.Is(err, errStalled) || time.Since(begun) > 5*time.Minute {
			t.Errorf("it ended after %v: %v", time.Since(begun), err)
		}
	})
}

// A dwindlingGateway has 20 sockets with no worker, of which one ends every 30 s. Until servedFor, a worker has another.
type dwindlingGateway struct {
	bereavedGateway
	servedFor time.Duration
}

func (g dwindlingGateway) State() (s State) {
	s.Stored, s.Ended = true, int(time.Since(g.struck)/(30*time.Second))
	s.Stragglers = max(20-s.Ended, 0)
	if s.Blockers = map[reason.Reason]int{handoff.Unattended: s.Stragglers}; time.Since(g.struck) < g.servedFor {
		s.Stragglers++
	}
	return s
}

func TestACrashedWorkersClientsCannotTakeTurnsToHoldUpADrain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		drain := func(servedFor time.Duration) error {
			op := &Operation{gateway: dwindlingGateway{bereavedGateway{struck: time.Now()}, servedFor}, isDrain: true}
			op.logStart(slog.New(slog.DiscardHandler))
			return op.empty(t.Context(), flatOut())
		}
		if begun, err := time.Now(), drain(0); err == nil || time.Since(begun) > 5*time.Minute {
			t.Errorf("it ended after %v: %v", time.Since(begun), err)
		}
		if err := drain(9 * time.Minute); err != nil {
			t.Errorf("while it was waiting for a worker too: %v", err)
		}
	})
}

func TestADrainWithADeadlineWaitsWhileSocketsWithNoWorkerKeepEnding(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		op := &Operation{gateway: dwindlingGateway{bereavedGateway: bereavedGateway{struck: time.Now()}}, isDrain: true, within: time.Hour}
		op.logStart(slog.New(slog.DiscardHandler))
		if err := op.empty(t.Context(), flatOut()); err != nil {
			t.Error(err)
		}
	})
}
