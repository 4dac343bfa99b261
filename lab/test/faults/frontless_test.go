package faults

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestAGatewayThatIsCutFromEveryFrontServesByItsSuccessors(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: 2, Workers: 1, EchoOnly: true, Grace: 2 * shortestGrace})
	tap := r.Tap("gw1")
	its, _ := r.Split(48, "gw1")
	r.Between("cut", "gw1", "front1", "front2")
	time.Sleep(failover.LeaseOver)
	r.ExpectEchoes(its)

	r.Between("cut", "gw1", "store1")
	r.AwaitDead("gw1")
	declared := time.Now()
	r.ExpectResets(its)
	r.ExpectNothingSentAfter(tap, declared, its)
}

// With a lease, the timers of the clients behind that successor would run.
func TestAGatewayThatIsCutFromASuccessorTooTakesNoLease(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: 1, Workers: 1, EchoOnly: true, Grace: time.Hour})
	its, _ := r.Split(48, "gw1")
	r.Between("cut", "gw1", "gw3", "front1")
	r.AwaitService()
	time.Sleep(failover.LeaseOver)
	if waiting := len(rig.Unanswered(its, 4*time.Second)); waiting < len(its) {
		t.Errorf("it answered %d clients", len(its)-waiting)
	}
}
