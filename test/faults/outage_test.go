package faults

import (
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/lab"
	"github.com/tidewater/relay/test/faults/rig"
)

func TestADeadGatewayIsReplacedInTimeThoughAStoreFails(t *testing.T) {
	t.Parallel()
	t.Run("a follower dies with it", func(t *testing.T) { dieWithAStore(t, "kill", false) })
	t.Run("the leader dies with it", func(t *testing.T) { dieWithAStore(t, "kill", true) })
}

func dieWithAStore(t *testing.T, fault string, leader bool) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: 4, Stores: 3, Workers: 1, SteeringSkew: 2 * time.Second})
	lost, kept := r.Split(64, "gw1")
	victim, followers := r.StoreRoles()
	if !leader {
		victim = followers[0]
	}

	killed := time.Now()
	var faults sync.WaitGroup
	var err error
	faults.Go(func() { err = r.Fault(t.Context(), fault, victim, "") })
	r.Do("kill", "gw1")
	faults.Wait()
	r.Check(err)

	outage := r.AwaitService().Sub(killed)
	t.Logf("served again after %v", outage)
	if outage > 15*time.Second {
		t.Errorf("its buckets were unserved for %v; the promise is 15s", outage)
	}
	r.ExpectResets(lost)
	r.ExpectEchoes(kept)
}
