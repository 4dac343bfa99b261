package upgrade

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// The old planners and the new must each fence the other, and the agents of both must understand each other's lists.
func TestAFleetThatIsHalfUpgradedFailsOver(t *testing.T) {
	t.Parallel()
	f := startReleased(t, lastRelease, lab.Options{Gateways: 5, Fronts: 2, Workers: 1, EchoOnly: true, Grace: time.Hour})
	f.install(thisBuild, "relay")
	f.fault("restart-agent", "front1", "gw1", "gw2")
	r := rig.On(t, f.Fleet)
	conns := r.Connect(200)
	for _, name := range []string{"gw3", "gw1"} {
		share := r.Gateway(name).Buckets
		r.Do("cut", name)
		r.AwaitService()
		conns = slices.Concat(conns, r.Connect(64))
		r.Do("heal", name)
		r.Eventually(name+" took its buckets back", func() bool { return r.Record(name).Current() && r.Gateway(name).Buckets >= share })
		r.ExpectEchoes(conns)
	}
	lost, kept := r.Partition(conns, "gw4")
	r.Do("kill", "gw4")
	r.AwaitService()
	r.Eventually("the operator's word was taken", func() bool { return f.try("dead", "gw4").Code == 0 })
	r.ExpectResets(lost)
	r.ExpectEchoes(kept)
	buckets := 0
	for _, name := range []string{"gw1", "gw2", "gw3", "gw5"} {
		buckets += r.Gateway(name).Buckets
	}
	if buckets != r.Options().Buckets {
		t.Errorf("the survivors own %d buckets of %d", buckets, r.Options().Buckets)
	}
}
