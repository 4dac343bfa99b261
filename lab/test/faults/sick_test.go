package faults

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func echoFleet(gateways int) lab.Options {
	return lab.Options{Gateways: gateways, Fronts: 2, Workers: 1, EchoOnly: true}
}

func TestADrainGoesRoundAGatewayWithNoWorker(t *testing.T) {
	r := rig.Start(t, echoFleet(3))
	r.MustRelay("drain", "gw3")
	r.Signal("gw3", "echo", syscall.SIGKILL)
	r.Eventually("gw3 had no worker", func() bool { return r.Gateway("gw3").Listeners == 0 })
	r.MustRelay("undrain", "gw3")
	conns := r.Connect(200)
	drain := r.Relay("drain", "gw1")
	r.ExpectEchoes(conns)
	if given := r.Gateway("gw3").Buckets; drain.Code != 0 || given > 0 {
		t.Errorf("gw2 had room, but the drain exited %d, and gave gw3 %d buckets", drain.Code, given)
	}
}

func TestTheBalancerGivesAHungGatewayNothing(t *testing.T) {
	r := rig.Start(t, echoFleet(3))
	r.MustRelay("drain", "gw2")
	r.MustRelay("drain", "gw3")
	conns := r.Connect(300)
	r.Signal("gw3", "echo", syscall.SIGSTOP)
	r.MustRelay("undrain", "gw2")
	r.MustRelay("undrain", "gw3")
	r.MustRelay("balance", "on")
	r.Eventually("the healthy gw2 was given connections", func() bool { return r.Gateway("gw2").Connections > 50 })
	time.Sleep(2 * time.Second) // for the rest of that move
	if given := r.Gateway("gw3").Buckets; given > 0 {
		t.Errorf("gw3 was given %d buckets", given)
	}
	r.ExpectEchoes(conns)
}

func TestNoNewClientIsRefusedWhenAGatewaysLastWorkerCrashes(t *testing.T) {
	r := rig.Start(t, echoFleet(2))
	r.AwaitService()
	r.Signal("gw1", "echo", syscall.SIGKILL)
	r.Eventually("gw1 had no worker", func() bool { return r.Gateway("gw1").Listeners == 0 })
	if n := r.Unserved(100, 5*time.Second); n > 0 {
		t.Errorf("%d of 100 new clients were not served", n)
	}
}

func TestAServiceThatIsDownEverywhereRefusesItsClients(t *testing.T) {
	r := rig.Start(t, echoFleet(2))
	r.AwaitService()
	for _, g := range []string{"gw1", "gw2"} {
		r.Signal(g, "echo", syscall.SIGKILL)
	}
	// Well before the ports close. The first to lose its worker may have counted on the other for a while.
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	for range 20 {
		if _, err := r.DialFrom(ctx, "client1", crowd.EchoAddrs(r.Fleet)[0].String()); ctx.Err() != nil {
			t.Fatal(err)
		}
	}
}

func TestNewClientsAvoidAGatewayWithNoWorker(t *testing.T) {
	r := rig.Start(t, echoFleet(3))
	r.AwaitService()
	had := r.Gateway("gw1").Buckets
	r.Signal("gw1", "echo", syscall.SIGKILL)
	time.Sleep(15 * time.Second) // as long as a dead gateway's new clients may have to wait
	if n := r.Unserved(100, 5*time.Second); n > 0 {
		t.Errorf("%d of 100 new clients were not served", n)
	}

	conns := r.Connect(100)
	r.Do("restart-workers", "gw1")
	r.Eventually("gw1 had its buckets back", func() bool { return r.Gateway("gw1").Buckets == had })
	r.ExpectEchoes(conns)
}

func TestNewClientsAvoidAGatewayWhoseWorkersHang(t *testing.T) {
	r := rig.Start(t, echoFleet(3))
	its, others := r.Split(100, "gw1")
	had := r.Gateway("gw1").Buckets
	r.Signal("gw1", "echo", syscall.SIGSTOP)
	r.Eventually("gw1 had lent its buckets", func() bool { return r.Gateway("gw1").Buckets == 0 })
	newcomers := r.Connect(100)
	r.Signal("gw1", "echo", syscall.SIGCONT)
	r.ExpectEchoes(its)
	r.Eventually("gw1 had its buckets back", func() bool { return r.Gateway("gw1").Buckets == had })
	r.ExpectEchoes(slices.Concat(its, others, newcomers))
}

func TestNewClientsAvoidAGatewayThatHasLostOneServiceOfSeveral(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1})
	r.AwaitService()
	had := r.Gateway("gw1").Buckets
	r.Signal("gw1", "echo", syscall.SIGKILL)
	r.Eventually("gw1 had lent its buckets", func() bool { return r.Gateway("gw1").Buckets == 0 })
	conns := r.Connect(100)
	r.Do("restart-workers", "gw1")
	r.Eventually("gw1 had its buckets back", func() bool { return r.Gateway("gw1").Buckets == had })
	r.ExpectEchoes(conns)
}
