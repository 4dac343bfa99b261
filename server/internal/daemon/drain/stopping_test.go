package drain

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A stoppingGateway's connections never follow their bucket. Like an agent's, its state is zero once it is stopping.
type stoppingGateway struct {
	*swellingGateway
	stopping func() error
}

func (stoppingGateway) Unlinked() []string { return nil }

func (g stoppingGateway) State() (s State) {
	if g.stopping() == nil {
		s = g.swellingGateway.State()
		s.Moved, s.Stragglers, s.LeftBehind = 20, 3, map[steering.Bucket]int{0: 3}
	}
	return s
}

func TestAMoveFailsIfItsAgentStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent, stop := context.WithCancel(t.Context())
		defer stop()
		g := stoppingGateway{&swellingGateway{begun: time.Now(), left: map[steering.Bucket]bool{0: true}}, agent.Err}
		op, err := New(agent, g, slog.New(slog.DiscardHandler)).Move(t.Context(), "a test", 3, "")
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		if p := op.Progress(); op.finished() || p.Remaining != 3 {
			t.Fatalf("it is not waiting for its stragglers: %+v", p)
		}
		stop()
		if err, p := op.Err(), op.Progress(); err == nil || p.Moved != 0 {
			t.Errorf("it ended with %v, at %+v", err, p)
		}
	})
}
