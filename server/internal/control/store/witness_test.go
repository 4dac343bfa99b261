package store_test

import (
	"context"
	"slices"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
)

func TestASignThatAnybodyCanForgeCountsOnlyForAGatewayWithNoWitness(t *testing.T) {
	for name, c := range map[string]struct {
		said    []bool
		reboots uint64
		counts  bool
	}{
		"of 0.1.0":               {nil, 0, true},
		"with a witness":         {[]bool{false, true, true}, 0, false},
		"whose witnesses left":   {[]bool{true, false}, 0, true},
		"that booted into 0.1.0": {[]bool{true}, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			e, gw1, _ := startFleet(t)
			g := gw1.Gateway
			for _, can := range c.said {
				e.check(e.SetWitnessed(e.ctx, g, can))
			}
			g.Incarnation += c.reboots
			e.check(e.SeemsToServe(e.ctx, g))
			evidence, err := e.Evidence(e.ctx, g)
			if e.check(err); slices.Contains(evidence.Present, g.Name) != c.counts {
				t.Errorf("present are %v", evidence.Present)
			}
		})
	}
}

func TestTheWordOfAStoppedAgentLastsUntilTheNextHasStarted(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	expect := func(r *store.Registration, when string, want bool) {
		t.Helper()
		got, err := e.Witnessed(e.ctx, r.Gateway)
		if e.check(err); got != want {
			t.Errorf("%s, %s has a witness: %v", when, r.Gateway.Name, got)
		}
	}
	e.check(e.SetWitnessed(e.ctx, gw1.Gateway, true))
	e.check(e.LeaveWitnessed(e.ctx, gw1.Gateway))
	e.check(e.LeaveWitnessed(e.ctx, gw2.Gateway))
	e.check(e.publish(gw2, gw2.Holdings))
	expect(gw1, "with its agent stopped", true)
	expect(gw2, "though it never had", false)
	next := e.join(joinRequest(1, 7))
	e.check(e.publish(next, next.Holdings))
	expect(gw1, "under an agent that says nothing", false)
	e.check(e.SetWitnessed(e.ctx, gw1.Gateway, true))
	e.check(e.publish(next, next.Holdings))
	expect(gw1, "under one that says so", true)
}

func TestAStrangerCannotSpeakForAGatewayWithNoWitness(t *testing.T) {
	e, gw1, _ := startFleet(t)
	bug := testkit.KnownBug(t, "S12b")
	e.check(e.SeemsToServe(e.ctx, gw1.Gateway))
	evidence, err := e.Evidence(e.ctx, gw1.Gateway)
	if e.check(err); len(evidence.Present) > 0 {
		bug.Errorf("acknowledgements that anybody can send keep it from being declared dead")
	}
}

func TestTheOperatorsWordOutranksOnlyASignThatAnybodyCanForge(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	e.check(e.SeemsToServe(e.ctx, gw1.Gateway))
	e.check(e.DeclareDead(e.ctx, gw1.Gateway))

	agent, stop := context.WithCancel(e.ctx)
	defer stop()
	go e.StayPresent(agent, gw2.Gateway.Name)
	e.awaitEvidence(gw2.Gateway, func(now failover.Evidence) bool { return len(now.Present) > 0 })
	for range 2 {
		e.check(e.SeemsToServe(e.ctx, gw2.Gateway))
		e.expect(e.DeclareDead(e.ctx, gw2.Gateway), store.ErrConflict)
	}

	// When the better sign runs out, the timer must find no gap.
	stop()
	e.eventually(func() error {
		now, err := e.Evidence(e.ctx, gw2.Gateway)
		if e.check(err); len(now.Present) == 0 {
			t.Fatal("nothing speaks for it")
		}
		e.check(e.SeemsToServe(e.ctx, gw2.Gateway))
		return e.DeclareDead(e.ctx, gw2.Gateway)
	})
}
