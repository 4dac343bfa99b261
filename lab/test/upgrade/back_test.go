package upgrade

import (
	"encoding/json"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// The guide lets a fleet go back until it raises its versions, and keep its old workers after that.
func TestAFleetGoesBackFromTheLastStepAndIsRaisedWithItsOldWorkers(t *testing.T) {
	t.Parallel()
	f := startReleased(t, lastRelease, lab.Options{Gateways: 2, Fronts: 2, Stores: 3, Workers: 1, EchoOnly: true, Proxy: true, Edge: true})
	crowds := []*crowd.Crowd{crowd.Gather(t, f.Fleet, 20), gatherReaders(t, f.Fleet, 20), gatherPairs(t, f.Fleet, 40), f.gatherAtPython(20, "gw1", "gw2")}
	checkClients := func() {
		t.Helper()
		for _, c := range crowds {
			c.Check()
		}
	}
	thereAndBack := func() {
		t.Helper()
		for _, gateway := range []string{"gw1", "gw2"} {
			var outcome struct{ Moved int }
			check(t, json.Unmarshal([]byte(f.do("drain", gateway, "--json")), &outcome))
			if f.do("undrain", gateway); gateway == "gw2" && outcome.Moved < 100 {
				t.Errorf("only %d connections moved from gw2, which had all 100", outcome.Moved)
			}
			checkClients()
		}
	}

	for _, build := range []string{thisBuild, lastRelease} {
		t.Log("installing", build)
		f.install(build, append(daemons, workers...)...)
		f.fault("restart-agent", "gw2")
		f.fault("restart-workers", "gw2")
		thereAndBack()
		f.fault("restart-agent", "front1", "gw1", "front2", "store1", "store2", "store3")
		f.fault("restart-workers", "gw1")
		check(t, f.RestartBackbone(t.Context()))
		thereAndBack()
	}

	f.install(thisBuild, daemons...)
	f.fault("restart-agent", "store3", "store2", "front2", "front1", "gw1", "gw2")
	refused(t, f.try("raise-version"), "the store's member at 198.18.2.1 runs an older build")
	f.fault("kill", "store1")
	refused(t, f.try("raise-version"), "the store's member at 198.18.2.1 does not answer")
	f.fault("restart", "store1")
	f.do("raise-version")
	thereAndBack()
	f.install(thisBuild, workers...)
	f.fault("restart-workers", "gw2")
	thereAndBack()
}
