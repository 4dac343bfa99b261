package faults

import (
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

var small = lab.Options{Gateways: 2, Fronts: 2, Workers: 1, Grace: rig.ShortGrace}

// The second fault is the worst that the first could meet: a front that can
// neither report nor learn of the verdict, though it carries packets. New clients
// do not wait for it. Resets do, so they take an operator's word.
func TestAKilledGatewayIsReplacedAndReturns(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: 3, Workers: 1, SteeringSkew: 2 * time.Second})
	lost, kept := r.Split(64, "gw1")
	r.Between("cut", "front1", "store1")

	killed := time.Now()
	r.Do("kill", "gw1")
	outage := r.AwaitService().Sub(killed)
	t.Logf("served again after %v", outage)
	if outage > 15*time.Second {
		t.Errorf("its buckets were unserved for %v; the promise is 15s", outage)
	}
	r.MustRelay("dead", "gw1")
	r.ExpectResets(lost)
	r.ExpectEchoes(kept)
	if state := r.Gateway("gw1").State; state != "down" {
		t.Errorf("gw1 is %s", state)
	}

	restarted := time.Now()
	r.Do("restart", "gw1")
	r.MustRelay("undrain", "gw1")
	if took := time.Since(restarted); took > 45*time.Second {
		t.Errorf("undrain worked only %v after the restart; the promise is 45s", took)
	}
	r.MustRelay("move", "--from", "gw2", "--to", "gw1", "--count", "10")
	r.ExpectEchoes(kept)
}

func TestAGatewayThatRebootsQuicklyKeepsItsBuckets(t *testing.T) {
	r := rig.Start(t, small)
	lost, kept := r.Split(64, "gw1")
	killed := time.Now()
	r.Do("kill", "gw1")
	r.Do("restart", "gw1")
	t.Logf("the reboot took %v", time.Since(killed))
	r.AwaitService()
	r.ExpectResets(lost)
	r.ExpectEchoes(kept)
	if buckets := r.Gateway("gw1").Buckets; buckets != r.Options().Buckets/2 {
		t.Errorf("it has %d of %d buckets", buckets, r.Options().Buckets)
	}
}

func TestADeadGatewaySendsNothingForWhatItLost(t *testing.T) {
	r := rig.Start(t, small)
	tap := r.Tap("gw1")
	lost, kept := r.Split(64, "gw1")
	first := r.Record("gw1")

	// Its workers are left with something to say.
	r.Do("pause", "gw1")
	for _, c := range lost {
		_, err := c.Write([]byte("say this later"))
		r.Check(err)
	}
	r.Do("cut", "gw1")
	r.AwaitDead("gw1")
	declared := time.Now()

	// They say it with the network whole, and the agent none the wiser.
	r.Do("heal", "gw1")
	r.Signal("gw1", "echo", syscall.SIGCONT)
	r.AwaitService()
	r.ExpectResets(lost)
	time.Sleep(time.Second)

	r.Do("resume", "gw1")
	expectRebirth(t, r, first, lost)
	if r.Gateway("gw1").Counters["fenced_no_lease"] == 0 {
		t.Error("it never tried to send, so this proves nothing")
	}
	r.MustRelay("drain", "gw2")
	r.ExpectEchoes(kept)

	r.ExpectNothingSentAfter(tap, declared, lost)
}

// Only gw2's agent remembers the death.
func TestADeadGatewaySendsNothingThoughTheStoreAndTheFrontsForget(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, Grace: time.Hour})
	tap := r.Tap("gw1")
	lost, _ := r.Split(32, "gw1")
	r.Do("kill-agent", "gw1")
	r.Do("cut", "gw1")
	time.Sleep(failover.LeaseOver)
	r.MustRelay("dead", "gw1")
	r.ExpectResets(lost[:1])
	declared := time.Now()

	r.Do("kill", "front1", "store1")
	r.Do("restart-wiped", "store1")
	r.BootUnready("front1", 5*time.Second)
	r.Do("heal", "gw1")
	r.AwaitService() // so gw2 has adopted the buckets, and sends gw1 copies
	rig.Unanswered(lost[1:], time.Second)
	r.ExpectNothingSentAfter(tap, declared, lost)
}

func TestAnAgentFinishesARebirthThatWasInterrupted(t *testing.T) {
	r := rig.Start(t, small)
	lost, kept := r.Split(64, "gw1")
	first := r.Record("gw1")
	layout, err := r.Store.Layout(t.Context())
	r.Check(err)

	r.Do("kill-agent", "gw1")
	r.Check(r.Enter("gw1", func() error {
		gate, err := datapath.OpenGate(datapath.Config{Link: "eth0", Addr: first.Addr, Layout: layout, PinDir: r.Pin("gw1", "")})
		if err != nil {
			return err
		}
		gate.Retire()
		return gate.Close()
	}))
	r.Do("restart-agent", "gw1")
	expectRebirth(t, r, first, lost)
	r.AwaitService()
	r.ExpectResets(lost)
	r.ExpectEchoes(kept)
}

func expectRebirth(t *testing.T, r *rig.Rig, was fleet.Gateway, lost []net.Conn) {
	t.Helper()
	r.Eventually("it served as a new incarnation", func() bool {
		now := r.Record(was.Name)
		return now.Peer != was.Peer && now.Life == fleet.Alive && r.Gateway(was.Name).Listeners > 0
	})
	left := r.Clients(was.Name)
	for _, c := range lost {
		if slices.Contains(left, rig.ClientAddr(c)) {
			t.Errorf("it still has a socket for %v", c.LocalAddr())
		}
	}
}
