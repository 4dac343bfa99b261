package crowd

import (
	"io"
	"net"
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/load/client"
)

const tidewaterPort = 7001

// GatherFans is like Gather, but for Tidewater. Each client publishes to itself,
// and checks that its session, subscription, byte count and CRC stay right.
func GatherFans(t testing.TB, f *labtest.Fleet, n int) *Crowd {
	t.Helper()
	addr := EchoAddrs(f)
	return Of(t, n, func(i int) (net.Conn, func(io.Reader, int) error) {
		conn := Dial(t, f, netip.AddrPortFrom(addr[i%2].Addr(), tidewaterPort))
		fan := client.NewCaller(conn, i)
		return conn, func(io.Reader, int) error { return fan.Talk() }
	})
}
