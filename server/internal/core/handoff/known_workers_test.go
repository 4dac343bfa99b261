package handoff

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The agent died just after a transfer's commit. The worker that adopted the socket has since served it, and closed it.
func TestATransferIsRememberedForAWorkerWithNoBeacon(t *testing.T) {
	bug := testkit.KnownBug(t, "V34")
	releasedAfter := func(away time.Duration) bool {
		layout := steering.Layout{VIPs: []netip.Addr{vip.Addr()}, Buckets: 1}
		records := map[steering.Slot]steering.Record{1: {Phase: steering.Committed, ID: 7, Peer: here}}
		n, _ := Recover(Config{Self: here, Layout: layout}, 0, Leftovers{Records: records})
		for _, ev := range []Event{Tick{}, Surveyed{}, Tick{}, Joined{Worker: 1}} {
			n.Step(away, ev)
		}
		return has[Release](n.Step(away, Suspended{Loan: Loan{7, 1, 1}}))
	}
	if !releasedAfter(time.Second) {
		t.Error("a worker that came back at once was not told to let go")
	}
	if !releasedAfter(10 * time.Minute) {
		bug.Errorf("the worker was not told to let go of what another has served")
	}
}

func TestAListenerAtTheVIPIsNotGivenTheClientsOfOneAtEveryAddress(t *testing.T) {
	bug := testkit.KnownBug(t, "A7")
	source, b := owner()
	source.Step(0, Opened{Worker: 1, Socket: 9, Flow: theFlow})
	o := Offer{Claims: []steering.Claim{{Bucket: b.id, Epoch: 2}}, Demand: addDemand(nil, b.entry(theFlow))}

	n := withBoundWorker()
	id := answer(n, 1, o).(Admit).Handoff
	hear(n, id, Prepare{Conns: []Conn{{Flow: theFlow, Epoch: 1}}})
	if adopt := only[Adopt](t, n.Step(0, Restored{Handoff: id, Results: []Result{{Socket: 1}}})); adopt.Worker != 1 {
		bug.Errorf("it goes to worker %d, though its own service is there", adopt.Worker)
	}
}
