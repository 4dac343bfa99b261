package roll_test

import (
	"context"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/roll"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

func TestAPausedRollThatTheStoreHasLostIsGivenItsOwnTimeout(t *testing.T) {
	t.Parallel()
	f := agenttest.Start(t, 1)
	s, paused := f.Admin().Store(), store.RollHolder{Token: "paused", Timeout: time.Hour}
	var memory store.Memory
	f.Eventually(func() error {
		lock, err := s.RollLock(t.Context())
		if err != nil {
			return err
		}
		memory.Generation = lock.Revision.Generation
		w, err := s.TakeRollLock(t.Context(), lock, paused)
		if err != nil {
			return err
		}
		return w.Save(t.Context(), fleet.Roll{Hook: "reboot", Gateways: []string{"gw1"}}, nil)
	})
	// The test restores the store as a daemon would, from a memory that surely has the roll in it.
	f.Gateways[0].StopAgent()
	f.Eventually(func() (err error) { memory.Layout, err = s.Layout(t.Context()); return err })
	f.Eventually(func() (err error) { memory.Members, err = s.Members(t.Context()); return err })
	f.Store.Wipe()
	f.Eventually(func() error {
		_, err := s.Remind(t.Context(), memory, func() steering.Epoch { return 1 })
		return err
	})

	var said []string
	f.Eventually(func() error {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		_, err := roll.Abandon(ctx, f.Admin(), func(line string) {
			said = regexp.MustCompile(`waiting up to (\S+)`).FindStringSubmatch(line)
			cancel()
		})
		if said == nil {
			return fmt.Errorf("it did not wait, and ended with: %w", err)
		}
		return nil
	})
	if wait, err := time.ParseDuration(said[1]); err != nil {
		t.Fatal(err)
	} else if wait < paused.Timeout {
		t.Errorf("the lockouts go after %v, and the lost roll's timeout is %v", wait, paused.Timeout)
	}
}
