package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestAGatewayThatGoesWithTheStoreGetsASuccessorBesideAStoppedAgent(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: 1, Workers: 1, EchoOnly: true, Grace: time.Hour})
	its, others := r.Split(96, "gw1")
	r.Do("kill-agent", "gw2")
	r.Do("kill", "store1")
	r.Do("freeze", "gw1")
	r.Do("restart-wiped", "store1")
	r.AwaitService()
	newcomers := r.Connect(64)
	r.ExpectEchoes(others)

	r.Do("thaw", "gw1")
	r.ExpectEchoes(its)
	r.Do("restart-agent", "gw2")
	r.Eventually("both had returned", func() bool { return r.Record("gw1").Current() && r.Record("gw2").Current() })
	r.MustRelay("drain", "gw3")
	r.ExpectEchoes(slices.Concat(its, others, newcomers))
}
