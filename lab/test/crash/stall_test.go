package crash

import (
	"flag"
	"net"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

var stall = flag.Duration("stall", 2*time.Second, "how long an agent stands still in the middle of a handoff")

func TestAnAgentThatStallsInAHandoffLosesNoConnection(t *testing.T) {
	t.Parallel()
	for _, at := range []sabotage.Point{"after-fence", "before-commit", "before-activate"} {
		t.Run(string(at), func(t *testing.T) {
			s := newStage(t, 2)
			s.gather()
			for try := 1; !s.stallAt(at); try++ {
				if try == tries {
					t.Fatal("it was never reached")
				}
			}
			s.checkClients()
		})
	}
}

func (s *stage) stallAt(at sabotage.Point) (reached bool) {
	victim := s.source
	if at == "before-activate" {
		victim = s.target
	}
	trap := s.set(victim, sabotage.Order{At: at, Hang: true})
	done := s.inBackground(s.startDrain)
	if reached = sprung(trap, done); reached {
		time.Sleep(*stall)
	}
	trap.Lift()
	<-done
	s.turn()
	return reached
}

func TestACommitReachesACutOffTargetThroughTheStore(t *testing.T) {
	s := newStage(t, 2)
	var conns []net.Conn
	for i, addrs := 0, crowd.EchoAddrs(s.Fleet); i < clientsOfEachKind; i++ {
		conns = append(conns, crowd.Dial(t, s.Fleet, addrs[i%2]))
	}
	s.ExpectEchoes(conns)

	trap := s.set(s.source, sabotage.Order{At: "before-commit", Hang: true, Port: crowd.EchoPort})
	done := s.inBackground(s.startDrain)
	if !sprung(trap, done) {
		t.Fatal("the source never came to commit")
	}
	s.Between("cut", s.source, s.target)
	trap.Lift()

	moved := s.carried(trap, conns)
	s.ExpectEchoes(moved)
	s.Do("heal", s.source)
	<-done
	s.turn()
	s.ExpectEchoes(conns)
}

// Had the target been paused with the commit unread, any other successor would be a second sender.
func TestATargetInDoubtAdoptsWhatItsSourceLostWithTheStore(t *testing.T) {
	s := newStage(t, 3)
	trap := s.set(s.source, sabotage.Order{At: "after-commit", Hang: true})
	defer trap.Lift()
	if !sprung(trap, s.inBackground(s.startDrain)) {
		t.Fatal("the source never committed")
	}
	s.undrain("gw3")
	s.Do("kill", "store1", s.source)
	s.Do("restart-wiped", "store1")
	s.AwaitService()
	if target, other := s.Gateway(s.target), s.Gateway("gw3"); target.Buckets != buckets {
		t.Errorf("the target has %d buckets, and the bystander %d", target.Buckets, other.Buckets)
	}
}
