package datapath

import (
	"testing"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// TCP would end a leg that a full queue refused 15 times.
func TestTheSecondTryOfEachLegToOneBackendIsSpared(t *testing.T) {
	t.Parallel()
	g := detachedGate(t, egress4, egress6)
	routeAll(g, local)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		for _, want := range []verdict{pass, redirect} {
			for b := range steering.Bucket(8) {
				leg := g.layout.Leg(b, flow.Client, 0)
				data := segment(leg.Service, leg.Client, layers.TCP{ACK: true, Seq: 1 + uint32(b)}, []byte{1})
				fate{verdict: want, counter: "sent"}.check(t, g, g.objects.GateEgress, leaving(data))
			}
		}
	})
}
