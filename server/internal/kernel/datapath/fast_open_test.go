package datapath

import (
	"io"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestNoListenerIsGivenTheBytesInASYN(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	const withNoCookie = "0x607" // for every client and listener
	f.gateway.Sysctl("net.ipv4.tcp_fastopen", withNoCookie)
	f.client.Sysctl("net.ipv4.tcp_fastopen", withNoCookie)
	f.client.cutBatches() // so that the gateway checks the checksum
	f.client.Run("nft", "add table inet once; add chain inet once out { type filter hook output priority 0; };"+
		"add rule inet once out tcp flags syn meta length < 200 drop") // a second SYN, which has no data
	fast := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { must(t, unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_FASTOPEN_CONNECT, 1)) })
	}}
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f.gateway.serveEcho(flow.Service)
		var c net.Conn
		f.client.Do(func() (err error) { c, err = fast.Dial("tcp", flow.Service.String()); return err })
		defer c.Close()
		_, err := c.Write(make([]byte, 301))
		must(t, err)
		_, err = io.ReadFull(c, make([]byte, 301))
		must(t, err)
		onSocket(t, c, func(fd int) error {
			const synDataTaken = 32
			info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
			if err == nil && info.Options&synDataTaken != 0 {
				t.Error("it took them before the handshake had ended")
			}
			return err
		})
	})
}
