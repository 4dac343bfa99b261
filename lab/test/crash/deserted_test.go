package crash

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
)

// The target is away from the given point until the source has been drained, powered off and booted again.
// The grace period is far longer than a drain waits.
func TestADrainGoesRoundATargetThatStaysAway(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		toSource, toTarget sabotage.Order
		cut                bool
	}{
		"no agent after a commit":     {sabotage.Order{}, sabotage.Order{At: "before-activate"}, false},
		"no agent after a follow-up":  {leaveStragglers, sabotage.Order{Begin: "ack", At: "before-activate"}, false},
		"no agent for its stragglers": {sabotage.Order{Lose: "yield"}, sabotage.Order{At: "after-recall"}, false},
		"unheard after a commit":      {sabotage.Order{}, sabotage.Order{At: "before-activate"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStageWithGrace(t, 3, 10*time.Minute)
			conns := s.Connect(24)
			atSource := s.set(s.source, c.toSource)
			c.toTarget.Hang = true
			trap := s.set(s.target, c.toTarget)
			var err error
			done := s.inBackground(func(ctx context.Context) error { err = s.startDrain(ctx); return nil })
			if !sprung(trap, done) {
				t.Fatal("the point was never reached")
			}
			s.undrain("gw3")
			s.Do("kill-agent", s.target)
			atSource.Lift()
			if c.cut {
				s.Do("cut", s.target)
			}
			<-done
			s.Check(err)

			s.Do("kill", s.source)
			if n := s.Unserved(40, 15*time.Second); n > 0 {
				t.Errorf("%d of 40 new clients were not served", n)
			}
			s.Do("restart", s.source)
			if c.cut {
				s.Do("heal", s.target)
			}
			s.Do("restart-agent", s.target)
			s.ExpectEchoes(conns)
		})
	}
}
