package faults

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestNobodyIsDeclaredDeadOnlyBecauseEveryDaemonIsStopped(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: lab.OnGateways, Workers: 1, EchoOnly: true, Grace: time.Hour})
	conns := r.Connect(20)
	for _, daemon := range []string{"gateway", "front"} {
		r.Between("kill-agent", "gw1", daemon)
		r.Between("kill-agent", "gw2", daemon)
	}
	if got := r.Relay("dead", "gw1", "gw2"); got.Code != 1 || !strings.Contains(got.Stderr, "its host answers") {
		t.Fatalf("their kernels serve: %+v", got)
	}
	r.ExpectEchoes(conns)
	r.Do("kill", "gw1", "gw2")
	r.MustRelay("dead", "gw1", "gw2")
}

func TestARemovedGatewayStaysOutThoughItsHostKeepsAMemberOfTheStore(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: 1, Stores: lab.OnGateways, Workers: 1, EchoOnly: true})
	r.MustRelay("drain", "gw3")
	r.Do("kill-agent", "gw3")
	r.MustRelay("remove", "gw3")
	r.Do("kill", "gw3")
	r.BootUnready("gw3", 10*time.Second)
	if status := r.MustRelay("status"); strings.Contains(status, "\ngw3 ") {
		t.Fatalf("it has joined again:\n%s", status)
	}
	r.Do("renew-cert", "gw3")
	r.Eventually("it joined with a new certificate", func() bool { return strings.Contains(r.Relay("status").Stdout, "\ngw3 ") })
}
