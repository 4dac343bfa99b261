package crash

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/sabotage"
	"github.com/tidewater/relay/test/crowd"
)

// This measures more than it tests: the one thing that it requires is that an
// agent's death costs no connection. An agent stays down for 3 s.
func TestASourceLostJustAfterTheVote(t *testing.T) {
	for _, fault := range []string{"kill", "kill-agent"} {
		for _, at := range []sabotage.Point{"before-propose", "before-commit", "after-commit"} {
			t.Run(fault+"/"+string(at), func(t *testing.T) { loseSourceAt(t, fault, at) })
		}
	}
}

func loseSourceAt(t *testing.T, fault string, at sabotage.Point) {
	s := newStage(t, 2)
	conns := s.Connect(40)
	trap := s.set(s.source, sabotage.Order{At: at, Hang: true})
	defer trap.Lift()
	if !sprung(trap, s.inBackground(s.startDrain)) {
		t.Fatalf("source/%s was never reached", at)
	}
	began := time.Now()
	var clients sync.WaitGroup
	var alive atomic.Int32
	waits := make([]time.Duration, len(conns))
	for i, c := range conns {
		clients.Go(func() {
			if crowd.Echo(c, crowd.Random(uint64(i)), 4000) == nil {
				alive.Add(1)
			}
			waits[i] = time.Since(began)
		})
	}
	s.Do(fault, s.source)
	if fault == "kill-agent" {
		time.Sleep(time.Until(began.Add(3 * time.Second)))
		s.Do("restart-agent", s.source)
	}
	clients.Wait()
	slices.Sort(waits)
	t.Logf("%d of %d alive; answered or ended after %v to %v", alive.Load(), len(conns), waits[0], waits[len(waits)-1])
	if fault == "kill-agent" && int(alive.Load()) < len(conns) {
		t.Error("connections were lost")
	}
}
