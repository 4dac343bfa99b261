package agent_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

func TestADrainGoesRoundAGatewayThatHasJustLostTheStore(t *testing.T) {
	f, conns := start(t, 3)
	f.Gateways[1].CutFromStore()
	var last admin.Progress
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, func(p admin.Progress) { last = p }))
	expectOn(f, f.Gateways[2], conns)
	if len(last.PassedOver) != 1 || !strings.HasPrefix(last.PassedOver[0], "gw2: ") {
		t.Errorf("the drain passed over %q", last.PassedOver)
	}
}

func TestAGatewayWithoutTheStoreAdmitsNothingUntilItIsBack(t *testing.T) {
	f, conns := start(t, 2)
	heal := f.Gateways[1].CutFromStore()
	err := f.Admin().Drain(t.Context(), "gw1", 0, ignore)
	if err == nil || !strings.Contains(err.Error(), "gw2: it cannot reach the store") {
		t.Errorf("the drain ended with: %v", err)
	}
	f.Eventually(func() error {
		if gw2, err := f.Admin().Gateway(t.Context(), "gw2"); !strings.Contains(gw2.Trouble, "cannot reach the store") {
			return fmt.Errorf("its status is %+v: %w", gw2, err)
		}
		return nil
	})

	// A rebalance chooses its targets without a probe, so it meets the refusal itself.
	ctx, stop := context.WithCancel(t.Context())
	var rebalancing sync.WaitGroup
	rebalancing.Go(func() { _ = f.Admin().Rebalance(ctx, ignore) })
	awaitLog(f, f.Gateways[1], `declined a handoff.* reason=no_store`)
	_, err = f.Admin().Cancel(ctx, "gw1")
	stop()
	rebalancing.Wait()
	check(t, err)
	expectOn(f, f.Gateways[0], conns)

	heal()
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, f.Gateways[1], conns)
}

// Its source must go on forwarding, since no front has heard of the new claims.
func TestADrainNamesATargetThatLostTheStoreInAHandoffAndEndsWhenItIsBack(t *testing.T) {
	f, conns := startUnhurried(t, 2)
	cut := sync.OnceValue(f.Gateways[1].CutFromStore)
	f.Gateways[1].Worker().Follow(agenttest.Policy{BeforeAdopting: func() { cut() }})
	named := false
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, func(p admin.Progress) {
		if strings.Contains(strings.Join(p.WaitingFor, ";"), "the agent of gw2") {
			named = true
			cut()()
		}
	}))
	if !named {
		t.Error("the drain ended though its target had stored nothing")
	}
	expectOn(f, f.Gateways[1], conns)
}
