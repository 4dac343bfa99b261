package known

import (
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestARemovedGatewayGetsNoLeaseAfterTheStoreIsLost(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 1, Grace: rig.ShortGrace})
	s.Split(60, "gw1")
	s.Do("kill-agent", "gw1")
	s.Do("cut", "gw1")
	s.AwaitDead("gw1")
	s.MustRelay("remove", "gw1")
	time.Sleep(time.Second) // for every daemon to remember it

	s.Do("kill", "store1")
	s.Do("restart-wiped", "store1")
	s.Eventually("the store was restored", func() bool {
		stage, err := s.Store.Stage(t.Context())
		return err == nil && stage == fleet.Whole && s.Record("gw2").Current()
	})
	s.Do("kill", "front1")
	s.Do("restart", "front1")
	s.Do("heal", "gw1")
	tap := s.Tap("gw1")
	s.Signal("gw1", "echo", syscall.SIGKILL) // so that it has FINs to send
	time.Sleep(10 * time.Second)
	trace, err := capture.Close([]*capture.Tap{tap})
	s.Check(err)
	if len(trace.Flows) > 0 {
		t.Errorf("it sent to %d of its old clients", len(trace.Flows))
	}
}
