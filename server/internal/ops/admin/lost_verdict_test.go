package admin_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

func restartAgent(g *agenttest.Gateway) {
	g.StopAgent()
	g.StartAgent()
	g.AwaitReady()
}

func TestARestartedAgentRepeatsNothingThatCutClientsOff(t *testing.T) {
	f, c := startIdle(t)
	shutDown(t, c, func() {})
	_, err := c.Lift(t.Context(), "gw1", fleet.ByShutdown)
	check(t, err)
	full, firstTry := f.Gateways[1], time.Now()
	full.Connect(1000)
	full.Worker().Follow(agenttest.Policy{Closes: 1000})
	if err := c.Drain(t.Context(), "gw2", 0, ignore); !reason.CutOff.In(err) {
		t.Fatalf("the first try ended with: %v", err)
	}
	full.Worker().Follow(agenttest.Policy{})
	restartAgent(full)

	var last admin.Progress
	watch := func(p admin.Progress) { last = p }
	if err := c.DrainWith(t.Context(), "gw2", admin.DrainOptions{FirstTry: firstTry}, watch); !reason.CutOff.In(err) || last.Remaining == 0 {
		t.Fatalf("a second try ended with %+v: %v", last, err)
	}
	check(t, c.Undrain(t.Context(), "gw2"))
	if _, err := c.UndoShutdown(t.Context(), gw1, nil, watch); err != nil || !strings.Contains(strings.Join(last.PassedOver, " "), "closed connections") {
		t.Fatalf("a refill ended with %+v: %v", last, err)
	}
	check(t, c.Drain(t.Context(), "gw2", 0, ignore))
}

func TestADrainThatFinishesAsItsAgentStopsSucceeds(t *testing.T) {
	f, c := start(t)
	gw := f.Gateways[0]
	gw.Worker().Follow(agenttest.Policy{Keeps: "a payment is under way"})
	var once sync.Once
	check(t, c.Drain(t.Context(), "gw1", 0, func(admin.Progress) {
		once.Do(func() { // the command hears no more of this agent
			heal := gw.CutFromOperators()
			gw.Worker().Follow(agenttest.Policy{})
			f.Eventually(func() error {
				if m, err := c.Members(t.Context()); err != nil || m.Gateways[0].Mode != fleet.Drained {
					return errors.Join(err, errors.New("it is not drained"))
				}
				return nil
			})
			gw.StopAgent()
			heal()
			gw.StartAgent()
		})
	}))
}
