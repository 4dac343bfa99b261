package endings

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestAClientsTriesOutlastAnAgentThatDiesInItsHandoff(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, Buckets: 8, EchoOnly: true, BinDir: labtest.SabotagedBinDir(t)})
	r.MustRelay("drain", "gw2")
	r.MustRelay("undrain", "gw2")
	s := (&world{Fleet: r.Fleet, t: t}).supervise()
	var conns []net.Conn
	for range 16 {
		conns = append(conns, crowd.Dial(t, r.Fleet, crowd.EchoAddrs(r.Fleet)[0]))
	}
	r.ExpectEchoes(conns)
	s.awaitConnections(len(conns))

	socket, err := r.AgentSocket("gw1")
	s.check(err)
	trap, err := sabotage.Set(socket, sabotage.Order{At: "after-fence", Hang: true})
	s.check(err)
	drain := r.RelayCommand("drain", "gw1")
	s.check(drain.Start())
	<-trap.Sprung()
	s.await("systemd to have the hold", s.hasHold)
	s.stop(syscall.SIGKILL)
	_, _ = drain.Process.Kill(), drain.Wait()
	for _, c := range conns {
		_, err := c.Write([]byte{1})
		s.check(err)
	}
	s.start()
	for _, c := range conns {
		s.check(c.SetReadDeadline(time.Now().Add(patience)))
		_, err := io.ReadFull(c, make([]byte, 1))
		s.check(err)
	}
	if counters := r.Gateway("gw1").Counters; counters["drop_tap"] > 0 {
		t.Errorf("%d of %d held packets were dropped", counters["drop_tap"], counters["held"])
	}

	// An agent that is restarted may be in a handoff too.
	s.await("a drain", func() bool { return s.Relay("drain", "gw1").Code == 0 })
	s.await("systemd to have the hold", s.hasHold)
	if s.stop(syscall.SIGTERM); !s.hasHold() {
		t.Error("systemd has lost the hold in an orderly stop")
	}
	s.start()
	s.await("an undrain", func() bool { return s.Relay("undrain", "gw1").Code == 0 })
	r.ExpectEchoes(conns)
}

func (s *supervisor) hasHold() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stored["hold"] != nil
}
