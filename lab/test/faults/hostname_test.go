package faults

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// With no --name a daemon has this machine's, of which the fleet has never heard.
func TestDaemonsThatRestartOnARenamedHostKeepTheirNames(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 2, Fronts: 1})
	clients := r.Connect(40)
	for node, daemon := range map[string]string{"gw1": "agent", "front1": "front"} {
		argv := r.CommandOf(node, daemon)
		name := slices.Index(argv, "--name")
		r.Do("kill-agent", node)
		r.Background(node, slices.Delete(argv, name, name+2)...)
	}
	r.Eventually("both had started", func() bool {
		var o admin.Overview
		r.RelayJSON(&o, "status")
		return o.Gateways[0].State == "serving" && o.Fronts[0].State == "serving"
	})
	r.MustRelay("drain", "gw1") // which needs both
	r.Do("kill", "gw1")
	r.ExpectEchoes(clients)
}
