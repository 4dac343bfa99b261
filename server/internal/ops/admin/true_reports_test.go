package admin_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

func expectEven(t *testing.T, f *agenttest.Fleet) {
	t.Helper()
	f.Eventually(func() error { // a worker hears of its verdicts a moment later
		for i, g := range f.Gateways {
			if n := len(g.Connections()); n < 50 || n > 85 {
				return fmt.Errorf("gw%d has %d connections of 200", i+1, n)
			}
		}
		return nil
	})
}

func TestRebalancesThatRunTogetherDoNotOvershoot(t *testing.T) {
	f, c := start(t)
	var all errgroup.Group
	for range 3 {
		all.Go(func() error { return c.Rebalance(t.Context(), ignore) })
	}
	check(t, all.Wait())
	expectEven(t, f)
}

func TestARebalanceWaitsForWhatAnEarlierMoveLeftBehind(t *testing.T) {
	f, c := start(t)
	worker := f.Gateways[0].Worker()
	worker.Follow(agenttest.Policy{Keeps: "a payment is under way"})
	ctx, detach := context.WithCancel(t.Context())
	defer detach()
	expectError(t, c.Move(ctx, "gw1", "gw2", 200, func(p admin.Progress) {
		if p.Phase == admin.WaitingForStragglers {
			detach()
		}
	}), "cancel")
	_, err := c.Cancel(t.Context(), "gw1")
	check(t, err)

	check(t, c.Rebalance(t.Context(), func(p admin.Progress) {
		if p.Remaining > 0 {
			worker.Follow(agenttest.Policy{})
		}
	}))
	expectEven(t, f)
}

func TestADrainOfSeveralFailsIfOneIsBeingDrainedAfresh(t *testing.T) {
	f, c := start(t)
	slow := f.Gateways[0].Worker()
	slow.Follow(agenttest.Policy{Keeps: "a payment is under way"})
	var err error
	var drain sync.WaitGroup
	drain.Go(func() {
		_, err = c.DrainToPowerOff(t.Context(), "gw1", admin.DrainOptions{Deadline: time.Now().Add(time.Hour)}, ignore, "gw2")
	})
	f.Eventually(func() error {
		if g, _ := c.Gateway(t.Context(), "gw2"); g.State != "drained" {
			return fmt.Errorf("gw2 is %s", g.State)
		}
		return nil
	})
	check(t, c.Drain(t.Context(), "gw2", 0, ignore)) // so that the first has ended
	check(t, c.Undrain(t.Context(), "gw2"))
	f.Gateways[2].Connect(20)
	f.Eventually(func() error {
		if err := c.Move(t.Context(), "gw3", "gw2", 20, ignore); err != nil || len(f.Gateways[1].Connections()) < 10 {
			return fmt.Errorf("gw2 has too few clients: %w", err)
		}
		return nil
	})
	check(t, c.StartDrain(t.Context(), "gw2", admin.DrainOptions{Within: time.Hour}, ignore))

	slow.Follow(agenttest.Policy{})
	drain.Wait()
	expectError(t, err, "gw2 is not safe to power off")
}
