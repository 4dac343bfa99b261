package faults

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// Each connection needs a route on both gateways while its bucket is the successor's. These gates have 128.
func TestAGatewayWithMoreClientsThanRoutesComesBack(t *testing.T) {
	t.Setenv(sabotage.RoutesVariable, "128")
	r := rig.On(t, labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, Buckets: 64, EchoOnly: true, BinDir: labtest.SabotagedBinDir(t)}))
	r.MustRelay("drain", "gw2")
	r.MustRelay("undrain", "gw2")
	clients := r.Connect(200)

	r.Do("cut", "gw1")
	r.Eventually("gw2 has the buckets", func() bool { return r.Gateway("gw2").Buckets == 64 })
	r.AwaitService()
	clients = append(clients, r.Connect(10)...)
	r.Do("heal", "gw1")
	r.ExpectEchoes(clients)
	r.Eventually("gw1 has them back", func() bool {
		return r.Record("gw1").Current() && r.Gateway("gw1").Buckets == 64 && r.Gateway("gw2").Buckets == 0
	})
	r.ExpectEchoes(clients)
}

func TestAGatewayWithMoreClientsThanRoutesOutlivesItsOnlySuccessor(t *testing.T) {
	t.Setenv(sabotage.RoutesVariable, "128")
	r := rig.On(t, labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, Buckets: 64, EchoOnly: true, BinDir: labtest.SabotagedBinDir(t)}))
	r.MustRelay("drain", "gw2")
	r.MustRelay("undrain", "gw2")
	clients := r.Connect(200)

	r.Do("cut", "gw1")
	r.Eventually("gw2 has the buckets", func() bool { return r.Gateway("gw2").Buckets == 64 })
	r.AwaitService() // so the front steers to gw2
	r.Do("kill", "gw2")
	r.Do("heal", "gw1")
	if unserved := r.Unserved(32, 15*time.Second); unserved > 0 {
		t.Fatalf("%d of 32 new clients were not served, though gw1 is well", unserved)
	}
	r.ExpectEchoes(clients)
	r.Eventually("gw1 is back, with every bucket", func() bool { return r.Record("gw1").Current() && r.Gateway("gw1").Buckets == 64 })
}
