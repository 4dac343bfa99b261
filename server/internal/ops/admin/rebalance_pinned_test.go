package admin_test

import (
	"context"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

func TestAFewPinnedConnectionsDoNotStopARebalance(t *testing.T) {
	t.Parallel()
	const pinned = 8
	f := agenttest.Start(t, 3)
	c, gw1 := f.Admin(), f.Gateways[0]
	gw1.Connect(pinned)
	gw1.Worker().Pin()
	ctx, detach := context.WithCancel(t.Context())
	defer detach()
	expectError(t, c.Move(ctx, "gw1", "gw2", pinned, func(p admin.Progress) {
		if p.Phase == admin.WaitingForStragglers {
			detach()
		}
	}), "cancel")
	_, err := c.Cancel(t.Context(), "gw1")
	check(t, err)
	gw1.Connect(200 - pinned)

	var last admin.Progress
	expectError(t, c.Rebalance(t.Context(), func(p admin.Progress) { last = p }), "follow their buckets when they can")
	if last.Remaining != pinned || last.Moved == 0 {
		t.Fatalf("it ended with %+v, want some moved and %d remaining", last, pinned)
	}
	expectEven(t, f)
}
