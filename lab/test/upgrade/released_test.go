package upgrade

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// These are the steps of docs/guides/upgrading.md.
func TestAFleetOfTheLastReleaseIsUpgradedUnderLoad(t *testing.T) {
	t.Parallel()
	f := startReleased(t, lastRelease, lab.Options{Gateways: 3, Fronts: 2, Stores: 3, Workers: 1, Proxy: true, GRO: true})
	stores, operator := f.Access()
	released := func(args ...string) labtest.Result {
		return labtest.Run(t, f.Command("gw1", append([]string{f.dir + "/" + lastRelease + "/relay", "--store", stores[0].String(), "--certs", operator}, args...)...))
	}
	if r := released("rekey"); r.Code != 0 { // its key must not be taken for one that seals the tunnel
		t.Fatal(r.Stderr)
	}
	crowds := []*crowd.Crowd{crowd.Gather(t, f.Fleet, 60), crowd.GatherFans(t, f.Fleet, 30), gatherReaders(t, f.Fleet, 30)}
	checkClients := func() {
		t.Helper()
		for _, c := range crowds {
			c.Check()
		}
	}
	wantState := func(node, want string) {
		t.Helper()
		if got := f.states()[node]; got != want {
			t.Fatalf("%s is %s, want %s", node, got, want)
		}
		checkClients()
	}
	moveAll := func(from, to string) {
		t.Helper()
		var outcome struct{ Moved int }
		check(t, json.Unmarshal([]byte(f.do("drain", from, "--to", to, "--json")), &outcome))
		if f.do("undrain", from); outcome.Moved == 0 {
			t.Errorf("nothing moved from %s to %s", from, to)
		}
		checkClients()
	}

	// This build takes over from the running daemons, and gives way to them again.
	for _, node := range []string{"gw1", "front1"} {
		pins, err := f.PinDir(node)
		check(t, err)
		f.do("version", "--can-replace", pins)
	}
	for _, build := range []string{thisBuild, lastRelease} {
		f.install(build, "relay")
		f.fault("restart-agent", "gw1", "front1")
		moveAll("gw2", "gw1")
		moveAll("gw1", "gw2")
		f.do("rekey")
		checkClients()
	}

	f.install(thisBuild, daemons...)
	f.fault("restart-agent", "store1", "store2", "store3")
	f.roll("--only", "fronts")
	checkClients()

	// An operator drains gw1, which keeps its old workers. Nobody but its shutdown drains gw2.
	f.do("drain", "gw1")
	f.rebootUnderUnits("gw1")
	wantState("gw1", "drained")
	f.do("undrain", "gw1")
	f.install(thisBuild, workers...)
	f.rebootUnderUnits("gw2")
	wantState("gw2", "serving")
	for _, pair := range [][2]string{{"gw3", "gw2"}, {"gw2", "gw1"}, {"gw1", "gw3"}, {"gw3", "gw1"}, {"gw1", "gw2"}, {"gw2", "gw3"}} {
		moveAll(pair[0], pair[1])
	}

	check(t, f.RestartBackbone(t.Context()))
	checkClients()
	moveAll("gw3", "gw1")
	f.fault("restart-workers", "gw1", "gw3") // which leaves new workers under an old agent
	moveAll("gw1", "gw3")
	f.roll("gw3")
	merges := func() bool { return f.Command("gw1", "ip", "link", "show", datapath.MergeLink).Run() == nil }
	if merges() {
		t.Error("gw1 was changed for the new tunnel while the fleet could still go back")
	}
	f.do("raise-version")
	checkClients()
	for deadline := time.Now().Add(time.Minute); !merges(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gw1 does not merge the tunnel's packets")
		}
	}
	refused(t, released("drain", "gw3"), "the fleet has version 5 of the wire protocol", "upgrade Relay here")
	moveAll("gw1", "gw3")
}
