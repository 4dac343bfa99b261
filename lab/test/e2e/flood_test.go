package e2e

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestADrainKeepsConnectionsWhoseHandshakesWereForgotten(t *testing.T) {
	const clients = 20
	f := startOnOne(t)
	f.setCookies("2")
	f.run("client1", dropFinalAcks, "nft", "-f", "-")
	var conns []net.Conn
	for i := range clients {
		conns = append(conns, crowd.Dial(t, f.Fleet, crowd.EchoAddrs(f.Fleet)[i%2]))
	}
	eventually(t, "the cookies were forgotten", func() bool { return f.gateway("gw1").Counters["drop_cookies"] == clients })

	f.signalEcho("gw1", syscall.SIGSTOP)
	f.run("client1", "", "nft", "delete", "table", "inet", "stall")
	for _, c := range conns {
		_, err := c.Write([]byte{1})
		check(t, err)
	}
	eventually(t, "all were queued", func() bool { return f.sockets("gw1", "established") == clients })
	drained := f.drainInBackground(clients)
	f.signalEcho("gw1", syscall.SIGCONT)
	drained()
	if got := f.sockets("gw2", "established"); got != clients {
		t.Errorf("%d of %d reached gw2", got, clients)
	}
	f.powerOff("gw1")
	for i, c := range conns {
		_, err := io.ReadFull(c, make([]byte, 1))
		check(t, err)
		check(t, crowd.Echo(c, crowd.Random(uint64(i)), 100))
	}
}
