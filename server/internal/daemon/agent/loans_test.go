package agent_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

// trap returns a function that waits, when first called, until release is.
func trap(t *testing.T) (wait func(), sprung <-chan struct{}, release func()) {
	reached, stuck := make(chan struct{}), make(chan struct{})
	release = sync.OnceFunc(func() { close(stuck) })
	t.Cleanup(release)
	return sync.OnceFunc(func() { close(reached); <-stuck }), reached, release
}

func TestAnAgentThatStopsLeavesFrozenSocketsPatient(t *testing.T) {
	t.Parallel()
	f, conns := connect(agenttest.StartUnhurried(t, 2))
	gw1, gw2 := f.Gateways[0], f.Gateways[1]
	wait, adopting, release := trap(t)
	gw2.Worker().Follow(agenttest.Policy{BeforeAdopting: wait})
	check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
	<-adopting
	gw1.StopAgent()
	if frozen, impatient := gw1.Frozen(); impatient > 0 {
		t.Errorf("the timeouts of %d of %d frozen sockets are running", impatient, frozen)
	}
	release()
	gw1.StartAgent()
	gw1.AwaitReady()
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, gw2, conns)
}

func TestTimeoutsStaySuspendedAfterALongFreezeUntilTheClientAnswers(t *testing.T) {
	t.Parallel()
	f, conns := connect(agenttest.StartUnhurried(t, 2))
	gw1, gw2 := f.Gateways[0], f.Gateways[1]
	wait, adopting, release := trap(t)
	gw2.Worker().Follow(agenttest.Policy{BeforeAdopting: wait})
	check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
	<-adopting
	gw1.StopAgent()
	release()

	var asked atomic.Int32
	gw1.OnEndangered(func() bool { return asked.Add(1) <= int32(len(conns))+1 }) // each report asks once
	gw1.StartAgent()
	gw1.AwaitReady()
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, gw2, conns)
	if asked.Load() == 0 {
		t.Error("it never asked whether the client had answered")
	}
}

func TestTimeoutsStaySuspendedThoughTheSocketWasNeverDumped(t *testing.T) {
	t.Parallel()
	f, conns := connect(agenttest.StartUnhurried(t, 2))
	gw1 := f.Gateways[0]
	wait, lent, release := trap(t)
	gw1.BeforeLocking(wait)
	check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
	<-lent
	time.AfterFunc(100*time.Millisecond, release) // or the agent would be slow to stop
	gw1.StopAgent()

	var asked atomic.Int32
	gw1.OnEndangered(func() bool { return asked.Add(1) <= int32(len(conns)) })
	gw1.StartAgent()
	gw1.AwaitReady()
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, f.Gateways[1], conns)
}

func TestAWorkerThatHoldsItsSocketsLockDoesNotStopItsAgent(t *testing.T) {
	f, conns := start(t, 2)
	gw1 := f.Gateways[0]
	wait, locked, release := trap(t)
	gw1.BeforeLocking(wait)
	check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
	<-locked
	awaitLog(f, gw1, `committed a handoff.* moved=0`) // without the worker's connections
	release()
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, f.Gateways[1], conns)
}

func TestASocketThatWasGivenOtherAddressesIsNotGivenBack(t *testing.T) {
	t.Parallel()
	f, _ := connect(agenttest.StartUnhurried(t, 2))
	gw1, gw2 := f.Gateways[0], f.Gateways[1]
	wait, adopting, release := trap(t)
	gw2.Worker().Follow(agenttest.Policy{BeforeAdopting: wait, Rejects: "the state is too new"})
	check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
	<-adopting
	discarded := gw1.Reshape(7100)
	release()
	f.Eventually(discarded)
}

func TestAWorkerThatHoldsTheLockOfASocketWhichMustBeDestroyedDoesNotStopItsAgent(t *testing.T) {
	t.Parallel()
	f, _ := connect(agenttest.StartUnhurried(t, 2))
	gw2 := f.Gateways[1]
	wait, locked, _ := trap(t)
	gw2.BeforeLocking(wait)
	gw2.Worker().Follow(agenttest.Policy{Rejects: "it means harm"})
	check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
	<-locked
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := f.Admin().Ask(ctx, fleet.Gateway{Peer: steering.Peer{Addr: gw2.Addr}}); err != nil {
		t.Errorf("its agent does not answer: %v", err)
	}
}

func TestAHandoffGoesOnWithoutASocketWhoseLockIsHeld(t *testing.T) {
	f, conns := startUnhurried(t, 2)
	gw1 := f.Gateways[0]
	wait, locked, release := trap(t)
	gw1.BeforeDumping(wait)
	check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
	<-locked
	awaitLog(f, gw1, `committed a handoff.* moved=0.* stayed=[1-9]`)
	release()
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, f.Gateways[1], conns)
}

func TestNothingIsCommittedWhileAGateCanBeBypassed(t *testing.T) {
	for name, bypassed := range map[string]struct{ gateway, since int }{"source": {0, 0}, "source, once frozen": {0, 1}, "target": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			f, conns := startUnhurried(t, 2)
			gw1 := f.Gateways[0]
			var dumped, mended atomic.Bool
			gw1.BeforeDumping(func() { dumped.Store(true) })
			f.Gateways[bypassed.gateway].OnCheckingFence(func() error {
				if mended.Load() || bypassed.since == 1 && !dumped.Load() {
					return nil
				}
				return errors.New("a stranger is first")
			})
			check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
			awaitLog(f, gw1, `cannot fence: a stranger is first`)
			if moved := len(f.Gateways[1].Connections()); moved > 0 {
				t.Errorf("%d connections have moved", moved)
			}
			mended.Store(true)
			check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
			expectOn(f, f.Gateways[1], conns)
		})
	}
}
