package faults

import (
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestTheClientsOfTheDeadAreResetThoughEverySurvivorIsDrained(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 2, Workers: 1, EchoOnly: true, Grace: shortestGrace})
	conns := r.Connect(32)
	r.MustRelay("drain", "gw2")
	r.Do("kill", "gw1")
	awaitResets(t, conns[1:])
	r.ExpectResets(conns[:1]) // it was idle until now
	if n := r.Gateway("gw2").Buckets; n > 0 {
		t.Errorf("the drained gateway has %d buckets", n)
	}
	r.MustRelay("undrain", "gw2")
	r.AwaitService()
	r.ExpectEchoes(r.Connect(32))
}
