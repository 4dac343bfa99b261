package handoff

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The agent died just after a transfer's commit. The worker that adopted the socket has since served it, and closed it.
// The other has no beacon, and its process cannot be seen. So the agent answers no survey.
func TestATransferIsRememberedForAWorkerWithNoBeacon(t *testing.T) {
	releasedAfter := func(away time.Duration) bool {
		layout := steering.Layout{VIPs: []netip.Addr{vip.Addr()}, Buckets: 1}
		records := map[steering.Slot]steering.Record{1: {Phase: steering.Committed, ID: 7, Peer: here}}
		n, _ := Recover(Config{Self: here, Layout: layout}, 0, Leftovers{Records: records})
		for _, ev := range []Event{Tick{}, Tick{}, Joined{Worker: 1}} {
			n.Step(away, ev)
		}
		return has[Release](n.Step(away, Suspended{Loan: Loan{7, 1, 1}}))
	}
	if !releasedAfter(time.Second) {
		t.Error("a worker that came back at once was not told to let go")
	}
	if !releasedAfter(10 * time.Minute) {
		t.Error("the worker was not told to let go of what another has served")
	}
}
