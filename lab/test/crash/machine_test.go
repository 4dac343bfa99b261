package crash

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

var beforeTheVote = append(pointsOf("admit", "record", "hold-bucket", "restore", "adopt"), sabotage.Step("vote").Before())

// The target stops at the point, and stays there until the fault has struck.
func TestATargetLostBeforeItsVoteCostsNoConnection(t *testing.T) {
	t.Parallel()
	for fault, cure := range map[string]string{"kill": "restart", "pause": "resume", "cut": "heal"} {
		t.Run(fault, func(t *testing.T) {
			s := newStage(t, 3)
			s.gather()
			spare := "gw3"
			for _, at := range beforeTheVote {
				t.Logf("target/%s", at)
				for try := 1; !s.loseTarget(at, fault, cure, spare); try++ {
					if try == tries {
						t.Fatalf("target/%s was never reached", at)
					}
				}
				s.source, spare = spare, s.source
			}
		})
	}
}

// loseTarget drains the source, at first to the target alone, since spare does not answer.
// The drain must go on to spare.
func (s *stage) loseTarget(at sabotage.Point, fault, cure, spare string) (reached bool) {
	s.t.Helper()
	order := sabotage.Order{At: at, Hang: true}
	if at != "before-vote" {
		order.Lose = "vote" // of a handoff that carries nobody, and so may pass no such point
	}
	trap := s.set(s.target, order)
	defer trap.Lift()
	s.undrain(spare)
	s.Signal(spare, "agent", syscall.SIGSTOP)
	var drainErr error
	done := s.inBackground(func(ctx context.Context) error { drainErr = s.startDrain(ctx); return nil })
	reached = sprung(trap, done)
	s.Signal(spare, "agent", syscall.SIGCONT)
	if !reached {
		s.drain(spare)
		s.turn()
		return false
	}
	s.Do(fault, s.target)
	trap.Lift()
	<-done
	s.Check(drainErr)
	s.checkClients()
	s.Do(cure, s.target)
	s.Eventually("the target was ready again", func() bool {
		g := s.Gateway(s.target)
		return g.State == "serving" && g.Handoffs == 0 && g.Listeners > 0
	})
	if g := s.Gateway(s.target); g.Connections > 0 {
		s.t.Fatalf("the target came back with connections: %+v", g)
	}
	return true
}

// The target has the commit in hand, and has done nothing about it, as the power goes.
func TestASourceLostAfterItsCommitArrivedCostsNoneOfThoseConnections(t *testing.T) {
	s := newStage(t, 2)
	for _, at := range pointsOf("activate", "resume", "keep-bucket", "publish") {
		t.Logf("target/%s", at)
		conns := s.dial()

		order := sabotage.Order{At: at, Hang: true, Port: crowd.EchoPort}
		if !slices.Contains(pointsOf("activate"), at) {
			order.Begin = "activate"
		}
		trap := s.set(s.target, order)
		done := s.inBackground(s.startDrain)
		if !sprung(trap, done) {
			t.Fatalf("target/%s was never reached", at)
		}
		s.Do("kill", s.source)
		trap.Lift()

		moved := s.carried(trap, conns)
		s.ExpectEchoes(moved)
		s.Do("restart", s.source)
		s.turn()
		s.ExpectEchoes(moved)
		for _, c := range conns {
			c.Close()
		}
		s.Eventually("none was left to spring the next trap", func() bool { return s.Gateway(s.source).Connections == 0 })
	}
}

// The list of stragglers dies with the target, and the next gateway by name knows nothing of them.
func TestATargetLostAfterTheCommitCostsNoStraggler(t *testing.T) {
	s := newStage(t, 3)
	s.gather()
	trap := s.set(s.source, sabotage.Order{Lose: "yield"})
	done := s.inBackground(s.startDrain)
	s.Eventually("the buckets left", func() bool { return s.Gateway(s.source).Buckets == 0 && s.Gateway(s.target).Buckets == buckets })
	s.Do("kill", s.target)
	s.undrain("gw3")
	s.checkClients()
	trap.Lift()
	<-done
	s.drain(s.source)
	s.Do("kill", s.source)
	s.checkClients()
}

// It would answer the tuple's next connection, if that were lost and its bucket came back.
func TestATimeWaitDoesNotOutstayItsBucket(t *testing.T) {
	s := newStage(t, 2)
	s.leaveTimeWait()
	timeWaits := func() string {
		return labtest.Run(t, s.Command(s.source, "ss", "-Htn", "state", "time-wait", "sport", "=", fmt.Sprint(":", tlsPort))).Stdout
	}
	s.Eventually("there was a TIME_WAIT", func() bool { return timeWaits() != "" })
	s.drain(s.source)
	if left := timeWaits(); left != "" {
		t.Errorf("the source still has %s", left)
	}
}
