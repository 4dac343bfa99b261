package store_test

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestAMissedOrderIsDroppedOnlyIfItsHostServes(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	e.check(e.setMode(gw1, fleet.Drained))
	e.check(e.SetMissedOrder(e.ctx, gw1.Gateway.Addr, true))
	e.check(e.SetMissedOrder(e.ctx, gw2.Gateway.Addr, true))
	e.check(e.DropLiftedOrders(e.ctx))
	if left := e.members().Missed; !slices.Equal(left, []string{gw1.Gateway.Addr.String()}) {
		t.Errorf("it has orders for %v", left)
	}
}
