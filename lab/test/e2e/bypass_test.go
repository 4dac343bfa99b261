package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// A drain promises every bucket to its target, which is therefore the one to inherit them.
func TestNewClientsAreServedThoughAnUnheardSourcesTargetHasNoAgent(t *testing.T) {
	t.Parallel()
	f := fleet{labtest.Start(t, lab.Options{Gateways: 3, Fronts: 2, Workers: 2}), t} // with the whole grace period
	clients := crowd.Gather(t, f.Fleet, 60)
	before, addr := f.gateway("gw1").Buckets, crowd.EchoAddrs(f.Fleet)[0].String()
	drained := make(chan struct{})
	go func() {
		defer close(drained)
		f.Relay("drain", "gw1", "--to", "gw2", "--within", "10m")
	}()
	eventually(t, "the drain was under way", func() bool { return f.gateway("gw1").Buckets < before })
	f.MustRelay("lab", "fault", "cut", "gw1")
	f.MustRelay("lab", "fault", "kill-agent", "gw2")

	// Sooner than the grace period could end the wait. A third of them are in gw1's buckets.
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	began := time.Now()
	for range 60 {
		c, err := f.DialFrom(ctx, "client1", addr)
		check(t, err)
		defer c.Close()
		defer func() { check(t, crowd.Echo(c, crowd.Random(1), 100)) }()
	}
	t.Logf("they were all connected after %v", time.Since(began))

	f.MustRelay("lab", "fault", "heal", "gw1")
	f.MustRelay("lab", "fault", "restart-agent", "gw2")
	eventually(t, "the drain was cancelled", func() bool { return f.Relay("undrain", "gw1").Code == 0 })
	<-drained
	clients.Check()
	eventually(t, "gw2 was drained", func() bool { return f.Relay("drain", "gw2").Code == 0 })
	f.powerOff("gw2")
	clients.Check()
}
