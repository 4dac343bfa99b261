package e2e

import (
	"net"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// A cut that no gateway can see has lost the last ACKs of clients that say nothing, and has healed.
// The kernel repeats a SYN-ACK at 15 s, and then not before 31 s.
func TestADrainAsksAgainBeforeItGivesUpAHandshake(t *testing.T) {
	f := startOnOne(t)
	f.run("client1", dropFinalAcks, "nft", "-f", "-")
	var conns []net.Conn
	for i := range 6 {
		conns = append(conns, crowd.Dial(t, f.Fleet, crowd.EchoAddrs(f.Fleet)[i%2]))
	}
	time.Sleep(16500 * time.Millisecond)
	f.run("client1", "", "nft", "delete", "table", "inet", "stall")
	f.MustRelay("drain", "gw1")
	f.powerOff("gw1")
	for i, c := range conns {
		check(t, crowd.Echo(c, crowd.Random(uint64(i)), 100))
	}
}

// The same, but the gateway was unheard meanwhile, so its gate does not know that no other has those clients.
func TestADrainAsksAgainAfterItsGatewayWasCutOff(t *testing.T) {
	t.Parallel()
	for name, awaitsBuckets := range map[string]bool{"with its buckets back": true, "at once": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fleet{labtest.Start(t, lab.Options{Gateways: 2, Fronts: 2, Workers: 2}), t} // it must not die of the cut
			f.MustRelay("drain", "gw2")
			f.MustRelay("undrain", "gw2")
			f.run("client1", dropFinalAcks, "nft", "-f", "-")
			echo := f.dialMany(6)
			repeated := time.Now().Add(16500 * time.Millisecond)
			time.Sleep(time.Second) // or the SYNs might have been what woke it
			f.MustRelay("lab", "fault", "freeze", "gw1")
			eventually(t, "gw2 took over", func() bool { return f.gateway("gw2").Buckets > 0 })
			if !awaitsBuckets {
				time.Sleep(time.Until(repeated))
			}
			f.MustRelay("lab", "fault", "thaw", "gw1")
			eventually(t, "gw1 was back", func() bool {
				return f.gateway("gw1").State == "serving" && (!awaitsBuckets || f.gateway("gw2").Buckets == 0)
			})
			time.Sleep(time.Until(repeated))
			f.run("client1", "", "nft", "delete", "table", "inet", "stall")
			f.MustRelay("drain", "gw1")
			f.powerOff("gw1")
			echo()
		})
	}
}
