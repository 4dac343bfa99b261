package e2e

import (
	"net"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab/test/crowd"
)

// loseLastAcks connects clients that say nothing, and whose ACKs are lost until release.
func (f fleet) loseLastAcks(clients int) (release, echo func()) {
	f.run("client1", dropFinalAcks, "nft", "-f", "-")
	var conns []net.Conn
	for i := range clients {
		conns = append(conns, crowd.Dial(f.t, f.Fleet, crowd.EchoAddrs(f.Fleet)[i%2]))
	}
	return func() { f.run("client1", "", "nft", "delete", "table", "inet", "stall") }, func() {
		for i, c := range conns {
			check(f.t, crowd.Echo(c, crowd.Random(uint64(i)), 100))
		}
	}
}

// A cut that no gateway can see has healed. The kernel repeats a SYN-ACK at 15 s, and then not before 31 s.
func TestADrainAsksAgainBeforeItGivesUpAHandshake(t *testing.T) {
	f := startOnOne(t)
	release, echo := f.loseLastAcks(6)
	time.Sleep(16500 * time.Millisecond)
	release()
	f.MustRelay("drain", "gw1")
	f.powerOff("gw1")
	echo()
}

func TestACutFromOneFrontInADrainCostsNoHandshake(t *testing.T) {
	const clients = 10
	f := startOnOne(t)
	release, echo := f.loseLastAcks(clients)
	drained := f.drainInBackground(clients)
	f.MustRelay("lab", "fault", "cut", "front1", "gw2")
	release()
	time.Sleep(pastTCPGrace)
	f.MustRelay("lab", "fault", "heal", "front1", "gw2")
	drained()
	f.powerOff("gw1")
	echo()
}
