package member

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestAMarkThatLandsAfterItsDrainHasFailedIsTakenBack(t *testing.T) {
	for _, want := range [][]fleet.Mode{{fleet.Drained, fleet.Draining}, {fleet.Drained, fleet.Serving}} {
		synctest.Test(t, func(t *testing.T) {
			g := Mark{Members: NewMembership(), Life: t.Context()}
			g.Members.stored.Store(fleet.Draining)
			written := make(chan []fleet.Mode)
			go func() { written <- storeAfterAnOutage(g.Members) }()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if g.SetMode(ctx, fleet.Drained) == nil {
				t.Error("the drain met its deadline")
			}
			if want[1] == fleet.Serving && g.SetMode(t.Context(), fleet.Serving) != nil {
				t.Error("the undrain failed")
			}
			if got := <-written; !slices.Equal(got, want) {
				t.Errorf("the store was given %v, want %v", got, want)
			}
		})
	}
}

// storeAfterAnOutage is a publisher whose store takes the first write, and then does not answer for 5 s.
func storeAfterAnOutage(m *Membership) (written []fleet.Mode) {
	for back, over := time.Now().Add(5*time.Second), time.After(time.Minute); ; {
		select {
		case <-over:
			return written
		case r := <-m.requests:
			away := time.Now().Before(back)
			if !away || written == nil {
				written = append(written, r.mode)
			}
			if time.Sleep(2 * time.Second); away {
				r.done <- store.ErrUnreachable
			} else {
				r.done <- nil
			}
		}
	}
}
