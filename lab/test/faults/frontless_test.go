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
