package drain

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// An unclosedGateway has nothing but three sockets that have ended, and that a server on an open port keeps.
type unclosedGateway struct {
	pinnedGateway
	givenUp atomic.Bool
}

func (g *unclosedGateway) State() State {
	s := g.pinnedGateway.State()
	if !g.givenUp.Load() {
		s.Unclosed = []string{"three sockets"}
	}
	return s
}

func (g *unclosedGateway) GiveUpUnclosed() int { g.givenUp.Store(true); return 3 }

func TestUnclosedSocketsThatAreGivenUpCountAsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		op, _ := New(t.Context(), &unclosedGateway{}, slog.New(slog.DiscardHandler)).Drain(t.Context(), Request{Evict: 100})
		if err := op.Err(); err != nil || op.Progress().Evicted != 3 {
			t.Errorf("it ended with %+v: %v", op.Progress(), err)
		}
	})
}
