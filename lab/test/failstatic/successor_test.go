package failstatic

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/prometheus"
)

// longGrace never runs out, however slowly the test's own steps go.
func longGrace(gateways int) lab.Options {
	return lab.Options{Gateways: gateways, Fronts: 2, Grace: time.Hour}
}

// The drain waits neither for the unheard gateway nor for its clients.
func TestASuccessorIsDrainedDuringTheGracePeriod(t *testing.T) {
	s := newScene(t, longGrace(3)).withTalkers().withIdlers()
	its, _ := s.Split(64, "gw1")
	newcomers, _ := s.loseSight("freeze", "gw1")
	successor := s.successorOf("gw1")
	s.MustRelay("drain", successor)
	s.Do("kill", successor)
	waiting := s.nudge(its, 2*time.Second)
	waiting.expectSilenceFor(3 * time.Second)
	s.ExpectEchoes(newcomers)

	s.Do("thaw", "gw1")
	waiting.expectEchoes()
	s.expectReturn("gw1")
	s.ExpectEchoes(newcomers)
	s.expectNobodyLost(successor)
}

// Its own death is proven, and that must not pass for the death of the one that it stood in for.
func TestASuccessorDiesDuringTheGracePeriod(t *testing.T) {
	t.Parallel()
	for name, prove := range map[string]func(*scene, string){
		"and reboots":          func(s *scene, successor string) { s.Do("restart", successor) },
		"and is declared dead": (*scene).declareDead,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, longGrace(3))
			its, _ := s.Split(96, "gw1")
			newcomers, _ := s.loseSight("freeze", "gw1")
			successor := s.successorOf("gw1")
			lost, kept := s.Partition(newcomers, successor)
			s.Do("kill", successor)
			prove(s, successor)
			s.AwaitService()
			s.withTalkers()
			waiting := s.nudge(its, 2*time.Second)
			waiting.expectSilenceFor(3 * time.Second)

			s.Do("thaw", "gw1")
			waiting.expectEchoes()
			s.ExpectResets(lost)
			s.ExpectEchoes(kept)
			s.expectNobodyLost(successor)
		})
	}
}

func TestASuccessorLosesTheStoreDuringTheGracePeriod(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]struct{ cause, cure func(*scene) }{
		"it is cut from it": {
			func(s *scene) { s.Between("cut", "store1", "gw2", "gw3") },
			func(s *scene) { s.Do("heal", "store1") },
		},
		"it is off, and the successors' agents restart": {
			func(s *scene) { s.Do("kill", "store1"); s.Do("restart-agent", "gw2", "gw3") },
			func(s *scene) { s.Do("restart", "store1") },
		},
		"it returns empty": {
			func(s *scene) { s.Do("kill", "store1"); s.Do("restart-wiped", "store1") },
			func(*scene) {},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, longGrace(3)).withTalkers().withIdlers()
			its, _ := s.Split(64, "gw1")
			newcomers, _ := s.loseSight("freeze", "gw1")
			event.cause(s)
			waiting := s.nudge(its, *hold/2)
			waiting.expectSilenceFor(*hold / 2)
			s.ExpectEchoes(newcomers)

			s.Do("thaw", "gw1")
			waiting.expectEchoes() // before the cure: that needs only the gates
			s.idle = append(s.idle, newcomers, s.Connect(32))
			event.cure(s)
			s.expectReturn("gw1")
			s.expectFullRecovery()
		})
	}
}

// The old owner hears only the stale front, so it cannot know that it has a successor.
func TestAGatewayThatAStaleFrontFeedsResetsNoneOfItsSuccessorsClients(t *testing.T) {
	s := newScene(t, longGrace(3)).withTalkers().withIdlers()
	watcher := prometheus.Watch(t, s.Fleet)
	s.Do("kill-agent", "front1")
	s.Do("cut", "front1")
	since := time.Now()
	s.Between("cut", "gw1", "front2", "store1", "gw2", "gw3")
	s.expectNewClientsServed(since)
	newcomers := s.Connect(64)

	s.Do("kill", "front2") // first, or it would tell front1 of the successors
	s.Do("heal", "front1")
	waiting := s.nudge(newcomers, 4*time.Second)
	watcher.Await(`relay_packets_total{instance="gw1", fate="fenced_unproven_reset"} > 0`) // or else this proves nothing
	s.checkTalkers()                                                                       // its own clients need no proof
	time.Sleep(4 * time.Second)

	s.Do("restart-agent", "front1")
	s.Do("heal", "gw1")
	waiting.expectEchoes()
	s.expectReturn("gw1")
	s.idle = append(s.idle, newcomers)
	s.expectFullRecovery()
}
