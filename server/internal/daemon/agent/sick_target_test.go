package agent_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

type sickness struct {
	strike func(*agenttest.Fleet, *agenttest.Gateway)
	named  string
}

var sicknesses = map[string]sickness{
	"dead": {func(f *agenttest.Fleet, g *agenttest.Gateway) {
		g.Worker().Unlink()
		f.Eventually(func() error {
			if s, _ := f.Admin().Gateway(context.Background(), g.Name); s.Listeners > 0 {
				return errors.New("its worker is still linked")
			}
			return nil
		})
	}, "no worker for port 7000"},
	"hung": {func(_ *agenttest.Fleet, g *agenttest.Gateway) {
		g.Worker().Follow(agenttest.Policy{Hung: true})
	}, "does not answer"},
}

func bucketsOf(t *testing.T, f *agenttest.Fleet, name string) int {
	t.Helper()
	g, err := f.Admin().Gateway(t.Context(), name)
	check(t, err)
	return g.Buckets
}

func expectNoneCounted(t *testing.T, f *agenttest.Fleet, name, counter string) {
	t.Helper()
	g, err := f.Admin().Gateway(t.Context(), name)
	check(t, err)
	if n, exists := g.Counters[counter]; n > 0 || !exists {
		t.Errorf("%s should be 0 at %s, which has %v", counter, name, g.Counters)
	}
}

func TestADrainGivesASickGatewayNothing(t *testing.T) {
	for name, sick := range sicknesses {
		t.Run(name, func(t *testing.T) {
			f, conns := start(t, 3)
			had := bucketsOf(t, f, "gw2")
			sick.strike(f, f.Gateways[1])

			report, err := f.Admin().DryRun(t.Context(), "gw1", nil)
			if check(t, err); len(report.Blockers) > 0 || !slices.Equal(report.Targets, []string{"gw3"}) || !strings.Contains(fmt.Sprint(report.PassedOver), sick.named) {
				t.Errorf("the dry run: %+v", report)
			}
			check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
			expectOn(f, f.Gateways[2], conns)
			if has := bucketsOf(t, f, "gw2"); has > had || has < had && name != "dead" { // which may have lent its own
				t.Errorf("gw2 went from %d buckets to %d", had, has)
			}
			expectNoneCounted(t, f, "gw2", "arrivals_declined")
		})
	}
}

func TestEmptyBucketsStayIfTheOnlyTargetIsSick(t *testing.T) {
	for name, sick := range sicknesses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := agenttest.Start(t, 2)
			sick.strike(f, f.Gateways[1])

			report, err := f.Admin().DryRun(t.Context(), "gw1", nil)
			if check(t, err); len(report.Blockers) != 1 || !strings.Contains(report.Blockers[0].What, sick.named) {
				t.Errorf("the dry run: %+v", report)
			}
			if err := f.Admin().Drain(t.Context(), "gw1", 4*time.Second, ignore); err == nil || !strings.Contains(err.Error(), sick.named) {
				t.Errorf("the drain: %v", err)
			}
			if has := bucketsOf(t, f, "gw1"); has < agenttest.Buckets/2 || has > agenttest.Buckets/2 && name != "dead" {
				t.Errorf("gw1 is left with %d buckets", has)
			}
			expectNoneCounted(t, f, "gw1", "handoffs_committed") // for gw2 would lend them back
		})
	}
}

func TestAFleetWithNoWorkersMovesNothingUntilItIsDrained(t *testing.T) {
	t.Parallel()
	f := agenttest.Start(t, 2)
	for _, g := range f.Gateways {
		sicknesses["dead"].strike(f, g)
	}
	time.Sleep(10 * time.Second) // by when a gateway that was alone in this would have lent its buckets
	for _, g := range f.Gateways {
		if strings.Contains(g.Log(), "a move began") {
			t.Errorf("%s tried to move its buckets", g.Name)
		}
	}
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
}

func TestADrainTurnsFromTheLightestTargetIfThatRejectsTheState(t *testing.T) {
	f, _ := start(t, 3)
	f.Gateways[2].Connect(200)
	conns := f.Connections()
	f.Gateways[1].Worker().Follow(agenttest.Policy{Rejects: "the state is too new"})
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, f.Gateways[2], conns)
}

func TestADryRunRecallsThatATargetRejectedAWholeHandoff(t *testing.T) {
	f, conns := start(t, 2)
	blockers := func() string {
		report, err := f.Admin().DryRun(t.Context(), "gw1", nil)
		check(t, err)
		return fmt.Sprint(report.Blockers)
	}
	f.Gateways[1].Worker().Follow(agenttest.Policy{Rejects: "the state is too new"})
	f.Eventually(func() error {
		if err := f.Admin().Drain(t.Context(), "gw1", 2*time.Second, ignore); err == nil || !strings.Contains(err.Error(), "the state is too new") {
			return fmt.Errorf("the drain: %w", err)
		}
		return nil
	})
	if got := blockers(); !strings.Contains(got, "the state is too new") {
		t.Errorf("after a drain that failed, its blockers are %s", got)
	}

	f.Gateways[1].Worker().Follow(agenttest.Policy{})
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, f.Gateways[1], conns)
	if got := blockers(); got != "[]" {
		t.Errorf("once they had moved, its blockers are %s", got)
	}
}

func TestStragglersGetAnotherOwnerIfTheirsFallsSick(t *testing.T) {
	rejects := sickness{strike: func(_ *agenttest.Fleet, g *agenttest.Gateway) {
		g.Worker().Follow(agenttest.Policy{Rejects: "the state is too new"})
	}}
	for name, sick := range map[string]sickness{"dead": sicknesses["dead"], "hung": sicknesses["hung"], "rejecting": rejects} {
		t.Run(name, func(t *testing.T) {
			f, conns := start(t, 3)
			gw1 := f.Gateways[0]
			gw1.Worker().Follow(agenttest.Policy{Keeps: "a payment is under way"})
			check(t, f.Admin().Drain(t.Context(), "gw3", 0, ignore))
			drained := make(chan error, 1)
			go func() { drained <- f.Admin().DrainWith(t.Context(), "gw1", admin.DrainOptions{}, ignore) }()
			f.Eventually(func() error {
				if bucketsOf(t, f, "gw2") < agenttest.Buckets {
					return errors.New("gw2 has yet to get every bucket")
				}
				return nil
			})

			check(t, f.Admin().Undrain(t.Context(), "gw3"))
			sick.strike(f, f.Gateways[1])
			gw1.Worker().Follow(agenttest.Policy{})
			check(t, <-drained)
			expectOn(f, f.Gateways[2], conns)
		})
	}
}

// withUnwelcomeStragglers leaves all of gw1's connections behind their buckets, at gw2, which rejects them. gw3 is sound.
func withUnwelcomeStragglers(t *testing.T) (*agenttest.Fleet, map[steering.Flow]string) {
	f, conns := startUnhurried(t, 3)
	gw1, gw2 := f.Gateways[0], f.Gateways[1]
	check(t, f.Admin().Drain(t.Context(), "gw3", 0, ignore))
	gw1.Worker().Follow(agenttest.Policy{Keeps: "a payment is under way"})
	check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
	f.Eventually(func() error {
		if bucketsOf(t, f, "gw2") < agenttest.Buckets {
			return errors.New("gw2 has yet to get every bucket")
		}
		return nil
	})
	_, err := f.Admin().Cancel(t.Context(), "gw1")
	check(t, errors.Join(err, f.Admin().Undrain(t.Context(), "gw3")))
	gw2.Worker().Follow(agenttest.Policy{Rejects: "not just now"})
	gw1.Worker().Follow(agenttest.Policy{})
	return f, conns
}

// Passing a bucket on moves clients that the drain has no business with, so it is a last resort.
func TestAnOwnerThatRefusesStragglersForAMomentKeepsItsBuckets(t *testing.T) {
	f, conns := withUnwelcomeStragglers(t)
	if err := f.Admin().Drain(t.Context(), "gw1", 4*time.Second, ignore); err == nil {
		t.Fatal("the drain went round gw2 at once")
	}
	f.Gateways[1].Worker().Follow(agenttest.Policy{})
	expectOn(f, f.Gateways[1], conns)
}

func TestADrainGoesRoundAnOwnerThoughStragglersKeepClosing(t *testing.T) {
	f, _ := withUnwelcomeStragglers(t)
	drained := make(chan error, 1)
	go func() { drained <- f.Admin().Drain(t.Context(), "gw1", 0, ignore) }()
	for range 30 {
		select {
		case err := <-drained:
			check(t, err)
			return
		case <-time.After(time.Second):
			f.Gateways[0].Worker().CloseOne()
		}
	}
	t.Errorf("after 30 s, gw1 still has %d connections", len(f.Gateways[0].Connections()))
}

func TestLentBucketsComeBackThoughTheAgentHasRestarted(t *testing.T) {
	t.Parallel()
	f := agenttest.Start(t, 2)
	gw1 := f.Gateways[0]
	awaitBuckets := func(want int) {
		t.Helper()
		f.Eventually(func() error {
			g, err := f.Admin().Gateway(t.Context(), "gw1")
			if err == nil && (g.Buckets != want || g.Handoffs > 0) {
				return fmt.Errorf("gw1 has %d buckets, not %d", g.Buckets, want)
			}
			return err
		})
	}
	sicknesses["dead"].strike(f, gw1)
	awaitBuckets(0)
	gw1.StopAgent()
	gw1.StartAgent() // its worker links to the new one
	gw1.AwaitReady()
	awaitBuckets(agenttest.Buckets / 2)
}
