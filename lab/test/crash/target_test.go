package crash

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// The grace period is the default, and the target stays off.
func TestADrainOutlivesATargetThatDiesAfterACommit(t *testing.T) {
	s := newStageWithGrace(t, 3, time.Minute)
	conns := s.Connect(24)

	// Nobody yields in the first handoff, so that every client is still on the source when the target dies.
	noYields := s.set(s.source, sabotage.Order{Lose: "yield"})
	trap := s.set(s.target, sabotage.Order{At: "before-activate", Hang: true})
	var err error
	done := s.inBackground(func(ctx context.Context) error { err = s.startDrain(ctx); return nil })
	if !sprung(trap, done) {
		t.Fatal("the target never got a commit")
	}
	s.Do("kill", s.target)
	noYields.Lift()
	s.undrain("gw3")
	s.ExpectEchoes(conns)

	<-done
	s.Check(err)
	s.Do("kill", s.source)
	s.ExpectEchoes(conns)
}

// It would have a successor only after 6 s.
func TestStragglersDoNotWaitForTheirDeadOwner(t *testing.T) {
	s := newStage(t, 2)
	conns := s.Connect(24)
	defer s.set(s.source, sabotage.Order{Lose: "yield"}).Lift()
	s.inBackground(s.startDrain)
	s.Eventually("the buckets left", func() bool { return s.Gateway(s.source).Buckets == 0 && s.Gateway(s.target).Buckets == buckets })
	time.Sleep(2 * time.Second) // for the fronts to learn of it
	s.ExpectEchoes(conns)
	s.Do("kill", s.target)
	if errs := rig.Unanswered(conns, time.Second); len(errs) > 0 {
		t.Errorf("%d of %d clients of the healthy source had no answer for a second", len(errs), len(conns))
	}
}

func TestStragglersDoNotWaitForTheirDeadOwnerThoughTheFrontsHaveRestarted(t *testing.T) {
	s := newStage(t, 2)
	conns := s.Connect(24)
	defer s.set(s.source, sabotage.Order{Lose: "yield"}).Lift()
	s.inBackground(s.startDrain)
	s.Eventually("the buckets left", func() bool { return s.Gateway(s.source).Buckets == 0 && s.Gateway(s.target).Buckets == buckets })
	time.Sleep(2 * time.Second) // for the store to learn of it
	members, err := s.Store.Members(t.Context())
	s.Check(err)
	for _, f := range members.Fronts {
		s.Do("kill-agent", f.Name)
		s.Do("restart-agent", f.Name)
	}
	_, err = s.Store.AwaitFronts(t.Context())
	s.Check(err)
	s.ExpectEchoes(conns)
	s.Do("kill", s.target)
	if errs := rig.Unanswered(conns, 4*time.Second); len(errs) > 0 { // a successor takes over 6 s
		t.Errorf("%d of %d clients of the healthy source had no answer", len(errs), len(conns))
	}
}

func TestATargetThatFailsBeforeItsVoteFreezesNoStraggler(t *testing.T) {
	s := newStage(t, 2)
	conns := s.Connect(24)
	// Nobody yields until every bucket has left, so each client is a straggler however often a handoff aborts.
	noYields := s.set(s.source, sabotage.Order{Lose: "yield"})
	done := s.inBackground(s.startDrain)
	s.Eventually("the buckets left", func() bool { return s.Gateway(s.source).Buckets == 0 && s.Gateway(s.target).Buckets == buckets })
	aborts := func() uint64 { return s.Gateway(s.source).Counters["handoffs_aborted"] }
	before := aborts()
	trap := s.set(s.target, sabotage.Order{At: "amid-restore"})
	noYields.Lift()
	if !sprung(trap, done) {
		t.Fatal("the point was never reached")
	}
	s.Eventually("the source aborted", func() bool { return aborts() > before })
	if errs := rig.Unanswered(conns, 10*time.Second); len(errs) > 0 {
		t.Errorf("the source has aborted, and yet %d of %d clients had no answer", len(errs), len(conns))
	}
}
