package faults

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab/machine"
	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func storeRuns(r *rig.Rig, node string) bool {
	return slices.ContainsFunc(r.MustStatus().Node(node).Processes, func(p machine.Process) bool { return p.Role == "store" })
}

func TestTwoStoresOfThreeWaitForTheThirdAndSayHowToGoOn(t *testing.T) {
	r := rig.Start(t, withStores(3))
	clients := crowd.Gather(t, r.Fleet, 32)
	r.StoreRoles()
	first := generation(t, r)
	r.Do("kill", "store1", "store2", "store3")
	r.Do("restart", "store2", "store3")
	r.Eventually("store2 said whom it waits for, how to go on, and what that risks", func() bool {
		log, err := os.ReadFile(filepath.Join(r.Dir(), "nodes/store2/log/store.log"))
		r.Check(err)
		return !slices.ContainsFunc([]string{"level=ERROR", "start store1,", "--wait-for-all=false", "loses acknowledged writes"},
			func(words string) bool { return !strings.Contains(string(log), words) })
	})
	clients.Check()

	// The way on for a disk that is gone for good.
	r.Do("restart-wiped", "store1")
	if last := generation(t, r); last != first {
		t.Errorf("the contents were lost: generation %s became %s", first, last)
	}
	cycle(t, r, "gw1")
	clients.Check()
}

func TestAStoreThatNeverHadAMajorityStopsAndGivesUpItsData(t *testing.T) {
	options := withStores(3)
	options.StoresGoOn = true // so that etcd starts alone
	r := rig.Start(t, options)
	clients := crowd.Gather(t, r.Fleet, 32)
	r.StoreRoles()
	r.Do("kill", "store1", "store2", "store3")
	r.Do("restart", "store3")
	r.Eventually("etcd started", func() bool {
		_, err := os.Stat(filepath.Join(r.Dir(), "nodes/store3/run/store-store3", r.MustStatus().Node("store3").Addrs[0].String()+":2380"))
		return err == nil
	})
	r.Signal("store3", "store", syscall.SIGTERM)
	r.Eventually("store3 stopped", func() bool { return !storeRuns(r, "store3") })

	r.Do("restart-wiped", "store1", "store2")
	r.Do("restart-agent", "store3")
	awaitRestored(t, r)
	cycle(t, r, "gw1")
	clients.Check()
}

func TestOneGoodDiskRestoresAFleetThatHasAllRebooted(t *testing.T) {
	options := small
	options.Gateways, options.Fronts, options.Stores = 1, 1, 3
	r := rig.Start(t, options)
	r.Do("kill", "gw1", "front1", "store1", "store2", "store3")
	r.Do("restart", "store3")
	r.Do("restart-wiped", "store1", "store2")
	r.BootUnready("gw1", 2*time.Second)
	r.BootUnready("front1", 2*time.Second)
	r.Eventually("the store had the fleet again", func() bool {
		_, err := r.Store.Members(t.Context())
		return err == nil
	})
	r.AwaitService()
}
