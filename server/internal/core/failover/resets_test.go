package failover_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func waitersOf(gateway, n int) []failover.Waiter {
	return slices.Repeat([]failover.Waiter{{Holder: gw(gateway).Addr}}, n)
}

func TestAWaiterIsResetOnlyOnceItsHolderIsDead(t *testing.T) {
	const all = 1000
	for name, c := range map[string]struct {
		then         func(*fleet.Gateway)
		quiet        bool
		send, forget int
	}{
		"unheard":  {func(*fleet.Gateway) {}, false, 0, 0},
		"dying":    {func(g *fleet.Gateway) { g.Life = fleet.Dying }, false, 0, 0},
		"dead":     {func(g *fleet.Gateway) { g.Life = fleet.Dead }, false, all, 0},
		"quiet":    {func(g *fleet.Gateway) { g.Life = fleet.Dead }, true, 0, 0},
		"rebooted": {func(g *fleet.Gateway) { g.Incarnation, g.Unheard = 8, 0 }, false, all, 0},
		"back":     {func(g *fleet.Gateway) { g.Unheard = 0 }, false, 0, all},
	} {
		r, earlier, before, after := failover.NewResetter(1), gateways(3), gateways(3), gateways(3)
		earlier.Gateways[0].Incarnation = 6 // that one's death says nothing of the next
		before.Gateways[0].Unheard, after.Gateways[0].Unheard = 1, 1
		c.then(&after.Gateways[0])
		for _, m := range []fleet.Members{earlier, before, after} {
			r.See(m)
		}
		due := r.Due(time.Hour, slices.Repeat([]failover.Waiter{{Holder: gw(1).Addr, Quiet: c.quiet}}, all))
		if len(due.Send) != c.send || len(due.Forget) != c.forget || due.Paced || due.More != c.quiet {
			t.Errorf("%s: it resets %d and forgets %d; paced %t, more %t", name, len(due.Send), len(due.Forget), due.Paced, due.More)
		}
	}
}

func TestAWaiterOfTwoHoldersIsResetOnlyOnceBothAreDead(t *testing.T) {
	alive, unheard, dead := func(*fleet.Gateway) {}, func(g *fleet.Gateway) { g.Unheard = 1 }, func(g *fleet.Gateway) { g.Life = fleet.Dead }
	for name, c := range map[string]struct {
		one, other   func(*fleet.Gateway)
		quiet        bool
		send, forget int
	}{
		"both are dead":                     {dead, dead, false, 2, 0},
		"the bucket is still quiet":         {dead, dead, true, 0, 0},
		"both are unheard":                  {unheard, unheard, true, 0, 0},
		"one may return":                    {dead, unheard, true, 0, 0},
		"one was lost after it gave a list": {dead, unheard, false, 0, 2},
		"one lives":                         {dead, alive, true, 0, 2},
		"one lives, and has given a list":   {dead, alive, false, 0, 2},
	} {
		r, m := failover.NewResetter(failover.DefaultResetRate), gateways(6)
		c.one(&m.Gateways[0])
		c.other(&m.Gateways[1])
		r.See(m)
		a, b := gw(1).Addr, gw(2).Addr
		due := r.Due(time.Hour, []failover.Waiter{{Holder: a, Other: b, Quiet: c.quiet}, {Holder: b, Other: a, Quiet: c.quiet}})
		if len(due.Send) != c.send || len(due.Forget) != c.forget {
			t.Errorf("%s: it resets %d and forgets %d", name, len(due.Send), len(due.Forget))
		}
	}
}

func TestTheClientsOfSeveralGatewaysAreResetAtTheFleetsRate(t *testing.T) {
	for _, rate := range []int{2, 400} { // of which each of four survivors has a quarter
		r, m := failover.NewResetter(rate), gateways(6)
		m.Gateways[0].Life, m.Gateways[1].Life = fleet.Dead, fleet.Dead
		r.See(m)
		var took time.Duration
		for left := slices.Concat(waitersOf(1, 100), waitersOf(2, 900)); len(left) > 0; took += 50 * time.Millisecond {
			due := r.Due(time.Hour+took, left)
			if left = left[len(due.Send):]; !due.Paced || due.More != (len(left) > 0) {
				t.Fatalf("with %d left: paced %t, more %t", len(left), due.Paced, due.More)
			}
		}
		if want := 4000 * time.Second / time.Duration(rate); (took - want).Abs() > want/20 {
			t.Errorf("at %d a second it took %v, want %v", rate, took, want)
		}
		if r.Due(2*time.Hour, nil); r.Due(2*time.Hour, waitersOf(1, 100)).Paced {
			t.Error("the next single death is paced too")
		}
	}
}
