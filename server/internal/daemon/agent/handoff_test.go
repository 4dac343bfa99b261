package agent_test

import (
	"fmt"
	"maps"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

func ignore(admin.Progress) {}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start returns a fleet whose first gateway has 100 connections, and those.
func start(t *testing.T, gateways int) (*agenttest.Fleet, map[steering.Flow]string) {
	t.Parallel()
	return connect(agenttest.Start(t, gateways))
}

// startUnhurried is start for a test that needs every connection to be in its first handoff.
func startUnhurried(t *testing.T, gateways int) (*agenttest.Fleet, map[steering.Flow]string) {
	t.Parallel()
	return connect(agenttest.StartUnhurried(t, gateways))
}

func connect(f *agenttest.Fleet) (*agenttest.Fleet, map[steering.Flow]string) {
	f.Gateways[0].Connect(100)
	return f, f.Connections()
}

// expectOn waits until g serves just these connections, and no agent is left holding a socket.
func expectOn(f *agenttest.Fleet, g *agenttest.Gateway, want map[steering.Flow]string) {
	f.Eventually(func() error {
		if got := g.Connections(); !maps.Equal(got, want) || !maps.Equal(f.Connections(), want) {
			return fmt.Errorf("%s serves %d connections and the fleet %d; want the same %d as before", g.Name, len(got), len(f.Connections()), len(want))
		}
		for _, g := range f.Gateways {
			if n := g.Borrowed(); n != 0 {
				return fmt.Errorf("the agent of %s still holds %d descriptors", g.Name, n)
			}
		}
		return nil
	})
}

func awaitLog(f *agenttest.Fleet, g *agenttest.Gateway, pattern string) {
	f.Eventually(func() error {
		if !regexp.MustCompile(pattern).MatchString(g.Log()) {
			return fmt.Errorf("%s has not logged %s", g.Name, pattern)
		}
		return nil
	})
}

func TestConnectionsMoveThereAndBackWithTheirState(t *testing.T) {
	f, conns := start(t, 2)
	var last admin.Progress
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, func(p admin.Progress) { last = p }))
	if last.Phase != admin.Done || last.Moved != len(conns) || last.Remaining != 0 {
		t.Errorf("the drain ended with %+v", last)
	}
	expectOn(f, f.Gateways[1], conns)

	check(t, f.Admin().Undrain(t.Context(), "gw1"))
	check(t, f.Admin().Drain(t.Context(), "gw2", 0, ignore))
	expectOn(f, f.Gateways[0], conns)
}

func TestAHandoffWhoseTargetDoesNotVoteIsAborted(t *testing.T) {
	f, conns := startUnhurried(t, 2)
	gw1, gw2 := f.Gateways[0], f.Gateways[1]
	stuck := make(chan struct{})
	release := sync.OnceFunc(func() { close(stuck) })
	defer release()
	gw2.Worker().Follow(agenttest.Policy{BeforeAdopting: func() { <-stuck }})

	check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
	awaitLog(f, gw1, `aborted a handoff.* reason=timeout`)
	p, err := f.Admin().Cancel(t.Context(), "gw1")
	if check(t, err); p.Moved != 0 || p.Aborted == 0 {
		t.Errorf("the drain came to %+v", p)
	}
	release() // it votes now, too late
	expectOn(f, gw1, conns)

	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, gw2, conns)
}

func TestAHandoffWhoseConnectionsAreAllRejectedIsAborted(t *testing.T) {
	f, conns := startUnhurried(t, 2)
	f.Gateways[1].Worker().Follow(agenttest.Policy{Rejects: "the state is too new"})
	check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
	awaitLog(f, f.Gateways[0], `aborted a handoff.* reason=connections_refused .*the state is too new`)
	_, err := f.Admin().Cancel(t.Context(), "gw1")
	check(t, err)
	expectOn(f, f.Gateways[0], conns)
}

func TestADrainTellsAWorkerThatItsTimeIsUpOnlyIfItHasALimit(t *testing.T) {
	f, conns := start(t, 2)
	gw1 := f.Gateways[0]
	gw1.Worker().Follow(agenttest.Policy{Keeps: "a handshake is under way"})
	for _, o := range []admin.DrainOptions{{}, {Within: 10 * time.Second}} {
		check(t, f.Admin().StartDrain(t.Context(), "gw1", o, ignore))
		f.Eventually(func() error {
			if y := gw1.Worker().LastYield(); !y.GetPatient() || y.GetOverdue() != (o.Within > 0) {
				return fmt.Errorf("with a limit of %v, the worker is sent %v", o.Within, y)
			}
			return nil
		})
	}
	gw1.Worker().Follow(agenttest.Policy{})
	expectOn(f, f.Gateways[1], conns)
}

func TestAConnectionThatItsApplicationKeepsFollowsLater(t *testing.T) {
	f, conns := start(t, 2)
	gw1, gw2 := f.Gateways[0], f.Gateways[1]
	gw1.Worker().Follow(agenttest.Policy{Keeps: "a payment is under way"})
	var stragglers sync.Once
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, func(p admin.Progress) {
		if p.Phase == admin.WaitingForStragglers {
			stragglers.Do(func() {
				expectOn(f, gw1, conns)
				gw1.Worker().Follow(agenttest.Policy{})
			})
		}
	}))
	expectOn(f, gw2, conns)
}

func TestConnectionsThatAreYieldedLateFollowTheirBuckets(t *testing.T) {
	f, conns := start(t, 2)
	f.Gateways[0].Worker().Follow(agenttest.Policy{Late: 50 * time.Millisecond})
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, f.Gateways[1], conns)
}

func TestEitherAgentMayRestartInTheMiddleOfAHandoff(t *testing.T) {
	for victim, role := range []string{"source", "target"} {
		t.Run(role, func(t *testing.T) {
			f, conns := start(t, 2)
			adopting := make(chan struct{})
			f.Gateways[1].Worker().Follow(agenttest.Policy{BeforeAdopting: sync.OnceFunc(func() { close(adopting) })})
			first := make(chan error, 1)
			go func() { first <- f.Admin().Drain(t.Context(), "gw1", 0, ignore) }()
			<-adopting
			f.Gateways[victim].StopAgent()
			f.Gateways[victim].StartAgent()
			f.Gateways[victim].AwaitReady()
			if <-first != nil {
				check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
			}
			expectOn(f, f.Gateways[1], conns)
		})
	}
}
