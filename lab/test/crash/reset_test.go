package crash

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/judge/survey"
	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func (s *stage) dial() (conns []net.Conn) {
	for i, addrs := 0, crowd.EchoAddrs(s.Fleet); i < clientsOfEachKind; i++ {
		conns = append(conns, crowd.Dial(s.t, s.Fleet, addrs[i%2]))
	}
	s.ExpectEchoes(conns)
	return conns
}

// The owner must stop forwarding to the holder, and must not take the stragglers for TIME_WAITs.
func TestTheStragglersOfADeadHolderAreReset(t *testing.T) {
	t.Parallel()
	for name, afterwards := range map[string]func(*stage){
		"it stays off": func(s *stage) {
			s.Do("kill-agent", s.target)
			s.Do("restart-agent", s.target)
		},
		"it reboots, and the owner's agent dies on hearing so": func(s *stage) {
			trap := s.set(s.target, sabotage.Order{At: sabotage.Step("activate").Before(), Hang: true})
			s.Do("restart", s.source)
			limit, cancel := context.WithTimeout(s.t.Context(), time.Minute)
			defer cancel()
			if !sprung(trap, limit.Done()) {
				s.t.Fatal("the holder never said that it has no stragglers")
			}
			s.Do("kill-agent", s.target)
			trap.Lift()
			s.Do("restart-agent", s.target)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 2)
			conns := s.dial()
			trap := s.set(s.source, sabotage.Order{Lose: "yield"})
			s.inBackground(s.startDrain)
			s.Eventually("the buckets left", func() bool { return s.Gateway(s.source).Buckets == 0 && s.Gateway(s.target).Buckets == buckets })
			s.Do("kill", s.source)
			trap.Lift()
			afterwards(s)
			s.ExpectResets(conns)
			if swallowed := s.Gateway(s.target).Counters["fenced_reset"]; swallowed > 0 {
				t.Errorf("the owner kept %d resets back", swallowed)
			}
		})
	}
}

// Chaos goes by such surveys to say which losses a death explains.
func TestASurveyTellsTheTwoSidesOfAHandoffApart(t *testing.T) {
	s := newStage(t, 2)
	conns := s.dial()
	source, target := s.Record(s.source).Addr, s.Record(s.target).Addr
	count := func(gateway string, want survey.Socket) (n int) {
		var found survey.Gateway
		s.Check(s.Enter(gateway, func() (err error) {
			found, err = survey.Take(s.Pin(gateway, ""))
			return err
		}))
		for _, c := range conns {
			if found.Sockets[capture.Flow{Server: c.RemoteAddr().(*net.TCPAddr).AddrPort(), Client: rig.ClientAddr(c)}] == want {
				n++
			}
		}
		return n
	}
	expectAllOn := func(serving, other string) {
		if here, gone := count(serving, survey.Socket{Standing: survey.Serving}), count(other, survey.Socket{}); here != len(conns) || gone != here {
			t.Errorf("of %d connections, %s serves %d, and %d are absent from %s", len(conns), serving, here, gone, other)
		}
	}
	expectAllOn(s.source, s.target)

	trap := s.set(s.source, sabotage.Order{At: sabotage.Step("commit").Before(), Hang: true, Port: crowd.EchoPort})
	if !sprung(trap, s.inBackground(s.startDrain)) {
		t.Fatal("the source never came to its commit")
	}
	leaving := count(s.source, survey.Socket{Standing: survey.Leaving, Peer: target})
	if dormant := count(s.target, survey.Socket{Standing: survey.Dormant, Peer: source}); dormant == 0 || dormant > leaving {
		t.Errorf("%d connections are leaving the source, and %d are dormant on the target", leaving, dormant)
	}
	trap.Lift()
	s.drain(s.source)
	expectAllOn(s.target, s.source)
}

// Chaos excuses a missing reset only in a bucket that is not settled.
func TestASurveySaysWhoMayReset(t *testing.T) {
	s := newStage(t, 2)
	conn := s.dial()[0]
	isSettledOn := func(gateway string) bool {
		duties, err := survey.ReadDuties(s.Pin(gateway, ""))
		s.Check(err)
		return duties.Settled(capture.Flow{Server: conn.RemoteAddr().(*net.TCPAddr).AddrPort(), Client: rig.ClientAddr(conn)})
	}
	s.Eventually("the owner could reset", func() bool { return isSettledOn(s.source) })
	if isSettledOn(s.target) {
		t.Error("so could another gateway")
	}
	s.Do("kill", "store1")
	s.Eventually("its proof ran out", func() bool { return !isSettledOn(s.source) })
}
