package crash

import (
	"context"
	"testing"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
)

type steps = []sabotage.Step

// A path is one way through the protocol: the orders that bring it about, and
// the steps that each side then takes.
type path struct {
	name                     string
	toSource, toTarget       sabotage.Order
	sourceSteps, targetSteps steps
}

// With no Yield in the first handoff, every connection is left as a straggler.
var (
	leaveStragglers = sabotage.Order{LoseEarly: "yield", Begin: "free"}
	awaitStragglers = sabotage.Order{Begin: "ack"}
)

var paths = []path{
	{
		name: "commit",
		sourceSteps: steps{
			"publish", "offer", "yield", "record", "hold-bucket", "flush", "fence", "dump", "prepare",
			"commit", "announce-commit", "decided", "release", "forward-bucket", "free",
		},
		targetSteps: steps{
			"admit", "record", "hold-bucket", "restore", "keep-ended", "adopt", "vote",
			"activate", "resume", "keep-bucket", "publish", "free", "ack",
		},
	},
	{
		name:        "abort",
		toTarget:    sabotage.Order{Lose: "vote"},
		sourceSteps: steps{"abort", "announce-abort", "decided", "resume", "keep-bucket", "free"},
		targetSteps: steps{"query", "destroy", "forward-bucket", "release", "free"},
	},
	{
		name:        "stragglers",
		toSource:    sabotage.Order{Lose: "yield"},
		sourceSteps: steps{"resume", "keep-flow", "fence", "commit", "forward-bucket", "free"},
		targetSteps: steps{"forward-flow", "vote", "activate", "keep-bucket", "ack", "recall"},
	},
	{
		name:     "follow-up",
		toSource: leaveStragglers, toTarget: awaitStragglers,
		sourceSteps: steps{
			"offer", "yield", "record", "hold-flow", "flush", "fence", "dump", "prepare",
			"commit", "announce-commit", "release", "unroute-flow", "free",
		},
		targetSteps: steps{"admit", "record", "hold-flow", "restore", "adopt", "vote", "activate", "resume", "unroute-flow", "free", "ack"},
	},
	{
		name:     "aborted follow-up",
		toSource: leaveStragglers, toTarget: sabotage.Order{Begin: "ack", Lose: "vote"},
		sourceSteps: steps{"abort", "announce-abort", "resume", "keep-flow", "free"},
		targetSteps: steps{"query", "destroy", "forward-flow", "release", "free"},
	},
}

func TestAnAgentThatDiesAnywhereLosesNoConnection(t *testing.T) {
	t.Parallel()
	for _, p := range paths {
		t.Run(p.name+"/source", func(t *testing.T) {
			crashAtEach(t, "source", p.sourceSteps, func(s *stage, at sabotage.Point) bool {
				return s.crashInDrain(s.source, p.toSource, at, s.target, p.toTarget)
			})
		})
		t.Run(p.name+"/target", func(t *testing.T) {
			crashAtEach(t, "target", p.targetSteps, func(s *stage, at sabotage.Point) bool {
				return s.crashInDrain(s.target, p.toTarget, at, s.source, p.toSource)
			})
		})
	}
	t.Run("worker restart", func(t *testing.T) {
		crashAtEach(t, "local", steps{"yield", "record", "adopt", "commit", "release", "resume"}, crashInRestart(sabotage.Order{}))
	})
	t.Run("undone worker restart", func(t *testing.T) {
		crashAtEach(t, "local", steps{"resume", "free"}, crashInRestart(sabotage.Order{Lose: "yield"}))
	})
}

// crashAtEach uses one lab and the same connections for every point of the steps.
func crashAtEach(t *testing.T, side string, steps steps, crash func(*stage, sabotage.Point) (reached bool)) {
	s := newStage(t, 2)
	s.gather()
	for _, at := range pointsOf(steps...) {
		t.Logf("%s/%s", side, at)
		for try := 1; !crash(s, at); try++ {
			if try == tries {
				t.Fatalf("%s/%s was never reached", side, at)
			}
		}
		s.checkClients()
	}
	// Nothing that the crashes left behind may stand in the way of a drain.
	s.drain(s.source)
	s.Do("kill", s.source)
	s.checkClients()
}

func (s *stage) crashInDrain(victim string, order sabotage.Order, at sabotage.Point, peer string, toPeer sabotage.Order) bool {
	s.t.Helper()
	if at == sabotage.Step("keep-ended").Before() {
		s.leaveTimeWait()
	}
	order.At = at
	trap, other := s.set(victim, order), s.set(peer, toPeer)
	done := s.inBackground(s.startDrain)
	reached := sprung(trap, done)
	trap.Lift()
	other.Lift()
	if reached {
		s.Do("restart-agent", victim)
	}
	<-done
	s.turn()
	return reached
}

func crashInRestart(order sabotage.Order) func(*stage, sabotage.Point) bool {
	return func(s *stage, at sabotage.Point) bool {
		order.At = at
		trap := s.set(s.source, order)
		done := s.inBackground(func(ctx context.Context) error {
			if err := s.Fault(ctx, "restart-workers", s.source, ""); err != nil {
				s.t.Error(err)
			}
			return nil
		})
		reached := sprung(trap, done)
		trap.Lift()
		if reached {
			s.Do("restart-agent", s.source)
		}
		<-done
		return reached
	}
}
