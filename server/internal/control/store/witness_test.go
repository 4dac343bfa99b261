package store_test

import (
	"context"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
)

func TestASignThatAnybodyCanForgeCountsOnlyForAGatewayWithNoWitness(t *testing.T) {
	for name, c := range map[string]struct {
		said    []bool
		reboots uint64
		counts  bool
	}{
		"that has not said":     {nil, 0, true},
		"with a witness":        {[]bool{false, true, true}, 0, false},
		"whose witnesses left":  {[]bool{true, false}, 0, true},
		"that has booted since": {[]bool{true}, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			e, gw1, _ := startFleet(t)
			g := gw1.Gateway
			for _, can := range c.said {
				e.check(e.SetWitnessed(e.ctx, g, can))
			}
			g.Incarnation += c.reboots
			e.check(e.SawSign(e.ctx, g, failover.Progress))
			evidence, err := e.Evidence(e.ctx, g)
			if e.check(err); slices.Contains(evidence.Hearsay, g.Name) != c.counts || len(evidence.Present) > 0 {
				t.Errorf("the evidence is %+v", evidence)
			}
		})
	}
}

func TestTheOperatorsWordOutranksOnlyASignThatAnybodyCanForge(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	e.check(e.SawSign(e.ctx, gw1.Gateway, failover.Progress))
	e.check(e.DeclareDead(e.ctx, gw1.Gateway))

	agent, stop := context.WithCancel(e.ctx)
	defer stop()
	go e.StayPresent(agent, gw2.Gateway.Name)
	e.awaitEvidence(gw2.Gateway, func(now failover.Evidence) bool { return len(now.Present) > 0 })
	for range 2 {
		e.check(e.SawSign(e.ctx, gw2.Gateway, failover.Progress))
		e.expect(e.DeclareDead(e.ctx, gw2.Gateway), store.ErrConflict)
	}

	// When the better sign runs out, the timer must find no gap.
	stop()
	e.eventually(func() error {
		now, err := e.Evidence(e.ctx, gw2.Gateway)
		if e.check(err); len(now.Present)+len(now.Hearsay) == 0 {
			t.Fatal("nothing speaks for it")
		}
		e.check(e.SawSign(e.ctx, gw2.Gateway, failover.Progress))
		return e.DeclareDead(e.ctx, gw2.Gateway)
	})
}

// Its witnesses may turn out to report no duplicates, and then a proof takes longer than a short grace period.
func TestASeemingAnswerCountsThoughTheGatewayHasWitnesses(t *testing.T) {
	e, gw1, _ := startFleet(t)
	e.check(e.SetWitnessed(e.ctx, gw1.Gateway, true))
	e.check(e.SawSign(e.ctx, gw1.Gateway, failover.Answered))
	evidence, err := e.Evidence(e.ctx, gw1.Gateway)
	if e.check(err); len(evidence.Hearsay) != 1 || len(evidence.Present) > 0 {
		t.Errorf("the evidence is %+v", evidence)
	}
}
