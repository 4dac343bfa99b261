package failstatic

import (
	"net"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestAPulledCableEndsNoConnection(t *testing.T) {
	s := newScene(t, lab.Options{Gateways: 1, Fronts: 1, EchoOnly: true, Keepalived: true, Grace: time.Hour})
	for _, ip := range []string{"ipv4", "ipv6"} { // so that a short cut stands for a long one
		s.MustRelay("lab", "exec", "gw1", "--", "sysctl", "-w", "net."+ip+".neigh.eth0.base_reachable_time_ms=500", "net."+ip+".neigh.eth0.delay_first_probe_time=1",
			"net."+ip+".neigh.eth0.retrans_time_ms=200")
	}
	s.MustRelay("lab", "exec", "gw1", "--", "ip", "neigh", "flush", "dev", "eth0")
	var conns []net.Conn
	dial := func() {
		for i := range 8 {
			conns = append(conns, crowd.Dial(t, s.Fleet, crowd.EchoAddrs(s.Fleet)[i%2]))
		}
	}
	dial()
	s.ExpectEchoes(conns)
	s.filterClient(loseFinalAcks)
	dial()

	s.Do("unplug", "gw1")
	s.filterClient("delete table inet lossy")
	time.Sleep(12 * time.Second) // in which SYN-ACKs are repeated, and ARP would give up
	s.Do("plug", "gw1")
	s.ExpectEchoes(conns)
}
