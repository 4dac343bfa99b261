package e2e

import (
	"net"
	"testing"
	"time"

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
