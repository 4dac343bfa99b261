package failover_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
)

func TestADeathIsNotHeldAgainstTheNextIncarnationsClients(t *testing.T) {
	r, rebooted := failover.NewResetter(1), gateways(3)
	rebooted.Gateways[0].Incarnation++
	r.See(gateways(3))
	r.See(rebooted)

	// The dead one's clients are owed their resets, however long their buckets stay quiet.
	quiet := []failover.Waiter{{Holder: gw(1).Addr, Quiet: true}}
	r.Due(0, nil)
	r.Due(time.Second, quiet)
	r.Due(time.Hour, quiet)
	if due := r.Due(2*time.Hour, waitersOf(1, 1)); len(due.Send) != 1 {
		t.Errorf("the dead gateway's client: %+v", due)
	}

	r.Due(2*time.Hour+3*time.Second, nil)
	if due := r.Due(2*time.Hour+4*time.Second, quiet); len(due.Forget) != 1 {
		t.Errorf("the living gateway's client: %+v", due)
	}
}
