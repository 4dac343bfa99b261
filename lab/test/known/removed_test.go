package known

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestARemovedGatewayGetsNoLeaseAfterTheStoreIsLost(t *testing.T) {
	if n := sentToAfterRemoval(t, false, byCommand); n > 0 {
		t.Errorf("it sent to %d of its old clients", n)
	}
}

func TestNorIfAnEarlierOneWasRemovedFromItsAddress(t *testing.T) {
	if n := sentToAfterRemoval(t, true, byCommand); n > 0 {
		t.Errorf("it sent to %d of its old clients", n)
	}
}

// The new key alone would deny it a lease, but a stopped daemon can hold that up.
func TestNorIfTheKeyHasNotChangedSinceItsRemoval(t *testing.T) {
	if n := sentToAfterRemoval(t, true, inTheStore); n > 0 {
		t.Errorf("it sent to %d of its old clients", n)
	}
}

// Here no second memory arrives either, so only the first restoration can deny it.
func TestNorIfNeitherAKeyNorALaterMemoryDeniesIt(t *testing.T) {
	if n := sentToAfterRemoval(t, false, inTheStore); n > 0 {
		t.Errorf("it sent to %d of its old clients", n)
	}
}

func inTheStore(r *rig.Rig) {
	r.Eventually("gw1 was removed", func() bool { return r.Store.RemoveGateway(context.Background(), r.Record("gw1")) == nil })
}

func byCommand(r *rig.Rig) { r.MustRelay("remove", "gw1") }

func sentToAfterRemoval(t *testing.T, staleMemory bool, remove func(*rig.Rig)) (clients int) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 1, Grace: rig.ShortGrace})
	earlier := s.Record("gw1")
	earlier.Incarnation, earlier.Life = 10, fleet.Dead // its key is the first
	s.Split(60, "gw1")
	s.Do("kill-agent", "gw1")
	s.Do("cut", "gw1")
	s.AwaitDead("gw1")
	remove(s.Rig)
	time.Sleep(time.Second) // for every daemon to remember it

	s.Do("kill", "store1")
	s.Do("restart-wiped", "store1")
	s.Eventually("the store was restored", func() bool {
		stage, err := s.Store.Stage(t.Context())
		return err == nil && stage == fleet.Whole && s.Record("gw2").Current()
	})
	if staleMemory {
		layout, err := s.Store.Layout(t.Context())
		s.Check(err)
		memory := store.Memory{Generation: "earlier", Layout: layout, Members: fleet.Members{Removed: []fleet.Gateway{earlier}}}
		_, err = s.Store.Remind(t.Context(), memory, func() steering.Epoch { return 0 })
		s.Check(err)
	}
	s.Do("kill", "front1")
	s.Do("restart", "front1")
	s.Do("heal", "gw1")
	tap := s.Tap("gw1")
	s.Signal("gw1", "echo", syscall.SIGKILL) // so that it has FINs to send
	time.Sleep(10 * time.Second)
	trace, err := capture.Close([]*capture.Tap{tap})
	s.Check(err)
	return len(trace.Flows)
}
