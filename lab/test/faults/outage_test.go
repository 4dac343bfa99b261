package faults

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// A storeLoss is the death of one store of three, around that of a gateway.
type storeLoss struct {
	leader bool
	after  time.Duration
	// nearlyDying counts after from when the store has the gateway as unheard, and not from its death.
	nearlyDying bool
}

func TestADeadGatewayIsReplacedInTimeThoughAStoreFails(t *testing.T) {
	t.Parallel()
	t.Run("a follower dies with it", storeLoss{}.run)
	t.Run("the leader dies with it", storeLoss{leader: true}.run)
	t.Run("the leader dies just before its agent is missed", storeLoss{leader: true, after: 2500 * time.Millisecond}.run)
	t.Run("the leader dies just before the verdict", storeLoss{leader: true, after: 4 * time.Second}.run)
	// An election takes longer than the second that is left.
	t.Run("the leader dies just before it is dying", storeLoss{leader: true, nearlyDying: true, after: failover.ProofOver + failover.LeastSeen - time.Second}.run)
	t.Run("the leader dies about when it is dead", storeLoss{leader: true, after: 4*time.Second + putOff}.run)
}

func (s storeLoss) run(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: 4, Stores: 3, Workers: 1, SteeringSkew: 2 * time.Second, Grace: rig.ShortGrace})
	lost, kept := r.Split(64, "gw1")
	victim, followers := r.StoreRoles()
	if !s.leader {
		victim = followers[0]
	}

	ctx, stop := context.WithCancel(t.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	// Only changes of claims are skewed. With none on their way, the fronts would hear the verdict at once.
	background.Go(func() {
		for from, to := "gw2", "gw3"; ctx.Err() == nil; from, to = to, from {
			r.Relay("move", "--from", from, "--to", to, "--count", "2")
		}
	})

	killed := time.Now()
	background.Go(func() {
		if s.nearlyDying {
			for g, _ := recordOf(ctx, r, "gw1"); g.Unheard == 0 && ctx.Err() == nil; g, _ = recordOf(ctx, r, "gw1") {
				time.Sleep(10 * time.Millisecond)
			}
		}
		time.Sleep(s.after)
		if s.nearlyDying {
			if g, err := recordOf(t.Context(), r, "gw1"); err != nil || g.Life != fleet.Alive {
				t.Errorf("the fault comes too late: gw1 is %v, %v", g.Life, err)
			}
		}
		if err := r.Fault(t.Context(), "kill", victim, ""); err != nil {
			t.Error(err)
		}
	})
	r.Do("kill", "gw1")
	outage := r.AwaitService().Sub(killed)
	t.Logf("served again after %v", outage)
	if outage > 15*time.Second {
		t.Errorf("its buckets were unserved for %v; the promise is 15s", outage)
	}
	r.ExpectResets(lost)
	r.ExpectEchoes(kept)
}

// recordOf is like Rig.Record, but may be called in the background.
func recordOf(ctx context.Context, r *rig.Rig, name string) (fleet.Gateway, error) {
	members, err := r.Store.Members(ctx)
	g, _ := members.Named(name)
	return g, err
}

func TestAnElectionDoesNotBuryAGatewayThatOnlyTheStoreHears(t *testing.T) {
	r := rig.Start(t, withStores(3))
	its, _ := r.Split(64, "gw1")
	leader, _ := r.StoreRoles()
	before := r.Record("gw1")
	r.Between("cut", "gw1", "front1", "front2")
	time.Sleep(5*time.Second + putOff) // the fronts find it overdue
	r.Do("kill", leader)
	time.Sleep(8 * time.Second)
	expectSameLives(t, r, before)
	r.Between("heal", "gw1", "front1", "front2")
	r.ExpectEchoes(its)
}
