package faults

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// putOff is more than a short grace period is prolonged by, for a successor to look.
const putOff = 5 * time.Second

// pastAVerdict is longer than it takes to mark a gateway as dying, which cannot be undone.
const pastAVerdict = 13 * time.Second

// expectSameLives allows a gateway to have been unheard, which can be undone.
func expectSameLives(t *testing.T, r *rig.Rig, before ...fleet.Gateway) {
	t.Helper()
	for _, was := range before {
		if now := r.Record(was.Name); now.Peer != was.Peer || now.Life != was.Life || now.Mode != was.Mode {
			t.Fatalf("%+v has become %+v", was, now)
		}
	}
}

// gw4 is there so that the fronts hear somebody who has an agent.
func TestHalfTheSignsOfDeathAreNotEnough(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 4, Fronts: 2, Workers: 1, Grace: rig.ShortGrace})
	clients := crowd.Gather(t, r.Fleet, 64)
	before := []fleet.Gateway{r.Record("gw1"), r.Record("gw2"), r.Record("gw3")}

	r.Do("pause", "gw1")
	r.Do("kill-agent", "gw2")
	r.Between("cut", "gw3", "front1", "front2")
	time.Sleep(pastAVerdict)
	expectSameLives(t, r, before...)
	if moved := r.Relay("move", "--from", "gw4", "--to", "gw3", "--count", "5"); moved.Code == 0 || !strings.Contains(moved.Stderr, "gw3: it is down") {
		t.Errorf("a gateway that no front hears should be given no buckets, but: %+v", moved)
	}

	r.Do("resume", "gw1")
	r.Do("restart-agent", "gw2")
	r.Do("heal", "gw3")
	clients.Check()
	r.MustRelay("move", "--from", "gw4", "--to", "gw3", "--count", "5")
	clients.Check()
	expectSameLives(t, r, before...)
}

func TestLeasesOutliveEveryDaemon(t *testing.T) {
	r := rig.Start(t, small)
	clients := crowd.Gather(t, r.Fleet, 64)
	before := []fleet.Gateway{r.Record("gw1"), r.Record("gw2")}
	daemons := []string{"store1", "front1", "front2", "gw1", "gw2"}

	r.Do("kill-agent", daemons...)
	time.Sleep(failover.Lease + time.Second)
	clients.Check()

	r.Do("restart-agent", daemons...)
	clients.Check()
	expectSameLives(t, r, before...)
	for _, g := range before {
		if fenced := r.Gateway(g.Name).Counters["fenced_no_lease"]; fenced > 0 {
			t.Errorf("%s fenced %d segments for want of a lease", g.Name, fenced)
		}
	}
}

func TestAGatewayIsNotReadyWithoutALease(t *testing.T) {
	r := rig.Start(t, small)
	r.MustRelay("drain", "gw1")
	r.Do("kill", "gw1")
	r.Between("cut", "gw1", "front1", "front2")
	r.BootUnready("gw1", 3*time.Second)

	r.Do("heal", "gw1")
	r.Eventually("it was ready", func() bool { return r.Gateway("gw1").State != "down" })
	r.MustRelay("undrain", "gw1")
	r.MustRelay("drain", "gw2")
	r.AwaitService()
}
