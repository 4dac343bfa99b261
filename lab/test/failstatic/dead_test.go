package failstatic

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab/test/prometheus"
)

func TestADeadGatewaysClientsAreResetAfterTheGracePeriod(t *testing.T) {
	s := newScene(t, usual)
	its, others := s.Split(96, "gw1")
	killed := time.Now()
	s.Do("kill", "gw1")
	waiting := s.nudge(its[1:], s.Options().Grace+8*time.Second)
	s.expectNewClientsServed(killed)
	s.withTalkers()
	waiting.expectResetsAfter(killed.Add(s.Options().Grace))
	s.ExpectResets(its[:1]) // it was idle until now
	s.ExpectEchoes(others)
	s.expectNobodyLost("gw1")
}

// The grace period is so long that it cannot be what ends the wait.
func TestProofOfADeathEndsTheWait(t *testing.T) {
	t.Parallel()
	for name, prove := range map[string]func(*scene){
		"a reboot":           func(s *scene) { s.Do("restart", "gw1") },
		"an operator's word": func(s *scene) { s.declareDead("gw1") },
	} {
		t.Run(name, func(t *testing.T) {
			o := usual
			o.Grace = time.Hour
			s := newScene(t, o)
			its, others := s.Split(96, "gw1")
			newcomers, _ := s.loseSight("kill", "gw1")
			s.withTalkers()
			waiting := s.nudge(its[1:], 2*time.Second)
			waiting.expectSilenceFor(2 * time.Second)
			proven := time.Now()
			prove(s)
			waiting.expectResetsAfter(proven)
			s.ExpectResets(its[:1])
			s.ExpectEchoes(slices.Concat(others, newcomers))
			s.expectNobodyLost("gw1")
		})
	}
}

func TestAGatewayThatIsHeardCannotBeDeclaredDead(t *testing.T) {
	s := newScene(t, usual).withTalkers().withIdlers()
	s.Do("kill-agent", "gw1")
	if result := s.Relay("dead", "gw1"); result.Code != 1 {
		t.Errorf("relay dead: %+v", result)
	}
	s.expectNobodyLost()
}

// That front may still be keeping the gateway's lease alive, for all that the others know. Its kernel takes no errand, like one of the last release.
func TestAFrontThatCannotConfirmLeavesClientsInSilence(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]struct{ cause, end func(*scene) }{
		"until its daemon is back": {
			func(s *scene) { s.Do("kill-agent", "front1") },
			func(s *scene) { s.Do("restart-agent", "front1") },
		},
		"until an operator's word": {
			func(s *scene) { s.Between("cut", "front1", "store1") },
			func(s *scene) { s.declareDead("gw1") },
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, usual)
			watcher := prometheus.Watch(t, s.Fleet)
			its, others := s.Split(96, "gw1")
			s.dropErrands()
			event.cause(s)
			s.Do("kill", "gw1")
			waiting := s.nudge(its, *hold)
			waiting.expectSilenceFor(*hold)
			s.awaitStatus("gw1", "front1", "relay dead")
			watcher.AwaitAlert("RelayGatewayOverdue")
			ended := time.Now()
			event.end(s)
			waiting.expectResetsAfter(ended)
			s.ExpectEchoes(others)
		})
	}
}

func TestADrainedFrontNeedNotConfirm(t *testing.T) {
	s := newScene(t, usual)
	its, others := s.Split(96, "gw1")
	s.MustRelay("drain", "front1")
	killed := time.Now()
	s.Do("kill", "front1", "gw1")
	s.nudge(its, 2*s.Options().Grace).expectResetsAfter(killed.Add(s.Options().Grace))
	s.ExpectEchoes(others)
}

// It wakes with sockets and things to say, to clients that have been told that it is dead.
func TestAGatewayFrozenPastTheGracePeriodSendsNothingMore(t *testing.T) {
	s := newScene(t, usual)
	tap := s.Tap("gw1")
	its, others := s.Split(96, "gw1")
	s.Do("pause", "gw1")
	for _, c := range its {
		_, err := c.Write([]byte("say this later"))
		s.Check(err)
	}
	frozen := time.Now()
	s.Do("freeze", "gw1")
	s.nudge(its[:1], 0).expectResetsAfter(frozen.Add(s.Options().Grace))
	declared := time.Now()

	s.Do("thaw", "gw1")
	s.Eventually("gw1 joined anew", func() bool { return s.Record("gw1").Peer != s.before["gw1"].Peer })
	s.ExpectResets(its[1:])
	s.ExpectEchoes(others)
	s.ExpectNothingSentAfter(tap, declared, its)
}
