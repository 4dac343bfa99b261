package member

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// slowToMark has a store that takes 2 s over a write.
func slowToMark() *Membership {
	m := NewMembership()
	go func() {
		r := <-m.requests
		time.Sleep(2 * time.Second)
		r.done <- nil
	}()
	return m
}

func TestADeadlineDoesNotWaitForAMarkThatIsOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began := time.Now()
		if err := slowToMark().setMode(ctx, fleet.Drained); err == nil || time.Since(began) > time.Second {
			t.Errorf("it returned %v after %v", err, time.Since(began))
		}
		time.Sleep(2 * time.Second)
	})
}

func TestACancelWaitsForAMarkThatIsOnItsWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		if err := slowToMark().setMode(ctx, fleet.Drained); err != nil {
			t.Error(err)
		}
	})
}
