package e2e

import (
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestARefusedOfferLeavesTheSourceServing(t *testing.T) {
	t.Parallel()
	// With no other service, since a target that has only some is made no offer.
	f := fleet{labtest.Start(t, lab.Options{Gateways: 2, Fronts: 2, Workers: 2, EchoOnly: true}), t}
	f.MustRelay("drain", "gw2")
	f.MustRelay("undrain", "gw2")
	clients := crowd.Gather(t, f.Fleet, 200)
	before := f.gateway("gw2").Listeners
	f.signalEcho("gw2", syscall.SIGKILL)
	eventually(t, "gw2 missed its workers", func() bool { return f.gateway("gw2").Listeners == before-2 })

	f.fails(1, words("drain gw1 --within 5s"), "was refused", "no worker for port 7000")
	if g := f.gateway("gw1"); g.Connections != 200 {
		t.Fatalf("after the refusals: %+v", g)
	}
	clients.Check()
}

func TestAFailedPrepareLeavesTheSourceServing(t *testing.T) {
	f := startOnOne(t)
	clients := crowd.Gather(t, f.Fleet, 200)
	// gw2 admits, and restores the sockets, but no worker ever adopts them.
	f.signalEcho("gw2", syscall.SIGSTOP)
	f.fails(1, words("drain gw1 --within 8s"), "aborted")
	if g := f.gateway("gw1"); g.Connections != 200 {
		t.Fatalf("after the aborts: %+v", g)
	}
	clients.Check()

	f.signalEcho("gw2", syscall.SIGCONT)
	if p := f.operate("drain", "gw1"); p.Moved != 200 {
		t.Fatalf("the second drain: %+v", p)
	}
	f.powerOff("gw1")
	clients.Check()
}

func TestAPausedApplicationBlocksOnlyTheEndOfADrain(t *testing.T) {
	f := startOnOne(t)
	clients := crowd.Gather(t, f.Fleet, 100)
	f.signalEcho("gw1", syscall.SIGSTOP)
	f.fails(1, words("drain gw1 --within 8s"), "100 stragglers remain", "did not yield in time")

	f.signalEcho("gw1", syscall.SIGCONT)
	f.MustRelay("drain", "gw1")
	f.powerOff("gw1")
	clients.Check()
}
