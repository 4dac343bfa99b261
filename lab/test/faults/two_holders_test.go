package faults

import (
	"net"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// gw1's buckets all go to gw2, and then to gw3.
func TestEachOfTwoEarlierOwnersServesAsItReturnsWithoutTheStore(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: 1, Workers: 1, EchoOnly: true, Grace: time.Hour})
	r.MustRelay("drain", "gw2", "gw3")
	clients := map[string][]net.Conn{}
	for _, step := range [][2]string{{"gw1", "gw2"}, {"gw2", "gw3"}} {
		clients[step[0]] = r.Connect(32)
		r.MustRelay("undrain", step[1])
		r.Do("freeze", step[0])
		r.AwaitService()
	}
	r.Do("kill", "store1")
	for _, owner := range []string{"gw1", "gw2"} {
		r.Do("thaw", owner)
		r.ExpectEchoes(clients[owner])
	}
	r.ExpectEchoes(clients["gw1"])
}
