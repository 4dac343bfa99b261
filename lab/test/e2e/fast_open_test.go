package e2e

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestNoWorkerTakesTheBytesInASYN(t *testing.T) {
	f := startOnOne(t)
	const withNoCookie = "net.ipv4.tcp_fastopen=0x607" // for every client and listener
	f.run("gw1", "", "sysctl", "-w", withNoCookie)
	f.run("client1", "", "sysctl", "-w", withNoCookie)
	f.MustRelay("lab", "fault", "restart-workers", "gw1")

	fast := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { check(t, unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_FASTOPEN_CONNECT, 1)) })
	}}
	for i, addr := range crowd.EchoAddrs(f.Fleet) {
		var c net.Conn
		check(t, f.Enter("client1", func() (err error) { c, err = fast.Dial("tcp", addr.String()); return err }))
		t.Cleanup(func() { c.Close() })
		check(t, crowd.Echo(c, crowd.Random(uint64(i)), 100))
		check(t, must(c.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
			const synDataTaken = 32
			if must(unix.GetsockoptTCPInfo(int(fd), unix.SOL_TCP, unix.TCP_INFO)).Options&synDataTaken != 0 {
				t.Errorf("%v took them before the handshake had ended", addr)
			}
		}))
	}
}
