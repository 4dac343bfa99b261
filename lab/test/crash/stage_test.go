package crash

import (
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

const (
	// A drain takes them in up to three handoffs at once, of which one may carry nobody.
	buckets, clientsOfEachKind = 8, 12
	// tries is how often a handoff may take another path than the one that a
	// point is on, as it does when a busy machine makes it miss a deadline.
	tries   = 20
	tlsPort = 7002
)

// A stage is a lab whose clients are all on one gateway, the source.
type stage struct {
	*rig.Rig
	t              *testing.T
	admin          *admin.Client
	crowds         []*crowd.Crowd
	source, target string
	background     sync.WaitGroup
}

func newStage(t *testing.T, gateways int) *stage {
	return newStageWithGrace(t, gateways, rig.ShortGrace)
}

func newStageWithGrace(t *testing.T, gateways int, grace time.Duration) *stage {
	return newStageOf(t, lab.Options{Gateways: gateways, Workers: 1, Grace: grace})
}

func newStageOf(t *testing.T, o lab.Options) *stage {
	o.Fronts, o.Buckets, o.BinDir = 2, buckets, labtest.SabotagedBinDir(t)
	r := rig.Start(t, o)
	s := &stage{Rig: r, t: t, source: "gw1", target: "gw2"}
	stores, certs := r.Access()
	id, err := pki.Load(certs)
	r.Check(err)
	s.admin, err = admin.Connect([]string{stores[0].String()}, id, r.Dial)
	r.Check(err)
	t.Cleanup(func() { s.admin.Close() })
	for _, g := range []string{"gw2", "gw3"}[:o.Gateways-1] {
		s.drain(g)
	}
	s.undrain(s.target)
	return s
}

func (s *stage) gather() {
	s.crowds = []*crowd.Crowd{crowd.Gather(s.t, s.Fleet, clientsOfEachKind), crowd.GatherFans(s.t, s.Fleet, clientsOfEachKind)}
}

// checkClients stops the test unless every client still has its connection, and every byte.
func (s *stage) checkClients() {
	s.t.Helper()
	for _, c := range s.crowds {
		c.Check()
	}
}

// leaveTimeWait has the source close a connection first.
func (s *stage) leaveTimeWait() {
	conn := crowd.Dial(s.t, s.Fleet, netip.AddrPortFrom(s.MustStatus().VIP4, tlsPort))
	_, err := conn.Write([]byte("hello"))
	s.Check(err)
	_, err = io.Copy(io.Discard, conn)
	s.Check(err)
	conn.Close()
}

func (s *stage) drain(gateway string) {
	s.t.Helper()
	s.Check(s.admin.Drain(s.t.Context(), gateway, 0, func(admin.Progress) {}))
}

func (s *stage) undrain(gateway string) {
	s.t.Helper()
	s.Check(s.admin.Undrain(s.t.Context(), gateway))
}

// startDrain starts a drain of the source that may well fail.
func (s *stage) startDrain(ctx context.Context) error {
	return s.admin.Drain(ctx, s.source, 0, func(admin.Progress) {})
}

// turn finishes the drain, and makes the target the next source.
func (s *stage) turn() {
	s.t.Helper()
	// This may join the drain under way, just as that gives up on a target that was down.
	if s.startDrain(s.t.Context()) != nil {
		s.drain(s.source)
	}
	s.background.Wait() // or a drain that is still being asked for could come after the undrain
	s.undrain(s.source)
	s.source, s.target = s.target, s.source
}

func (s *stage) set(gateway string, o sabotage.Order) *sabotage.Trap {
	s.t.Helper()
	socket, err := s.AgentSocket(gateway)
	s.Check(err)
	trap, err := sabotage.Set(socket, o)
	s.Check(err)
	return trap
}

// inBackground runs an operation, and returns a channel that is closed at its end.
func (s *stage) inBackground(operation func(context.Context) error) <-chan struct{} {
	done := make(chan struct{})
	s.background.Go(func() {
		defer close(done)
		if err := operation(s.t.Context()); err != nil {
			s.t.Logf("meanwhile: %v", err)
		}
	})
	s.t.Cleanup(s.background.Wait)
	return done
}

// sprung reports whether the trap sprang before the operation was done.
func sprung(trap *sabotage.Trap, done <-chan struct{}) bool {
	select {
	case <-trap.Sprung():
		return true
	case <-done:
		return trap.Lift()
	}
}

// carried returns those of conns whose handoff the trap has caught.
func (s *stage) carried(trap *sabotage.Trap, conns []net.Conn) []net.Conn {
	s.t.Helper()
	conns = slices.DeleteFunc(slices.Clone(conns), func(c net.Conn) bool {
		return !slices.ContainsFunc(trap.Carried(), func(f steering.Flow) bool { return f.Client == rig.ClientAddr(c) })
	})
	if len(conns) == 0 {
		s.t.Fatal("the handoff carried no connection")
	}
	return conns
}

// pointsOf returns every point of the steps.
func pointsOf(steps ...sabotage.Step) (points []sabotage.Point) {
	for _, step := range steps {
		points = append(points, step.Before())
		switch step {
		case "yield", "dump", "restore", "adopt", "resume", "release":
			points = append(points, step.Amid())
		}
		points = append(points, step.After())
	}
	return points
}
