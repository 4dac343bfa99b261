package lab_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

// patience bounds every wait for something that must happen.
const patience = time.Minute

var small = lab.Options{Gateways: 1, Fronts: 1, Workers: 1}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// inBothFamilies runs test with the first address of each family that a node has.
func inBothFamilies(t *testing.T, s lab.Status, test func(t *testing.T, addr func(node string) netip.Addr)) {
	for name, is := range map[string]func(netip.Addr) bool{"IPv4": netip.Addr.Is4, "IPv6": netip.Addr.Is6} {
		t.Run(name, func(t *testing.T) {
			test(t, func(node string) netip.Addr {
				addrs := append(s.Node(node).Addrs, s.VIP4, s.VIP6) // any other name means the VIP
				return addrs[slices.IndexFunc(addrs, is)]
			})
		})
	}
}

// watch returns a function that reports whether any of these processes still runs. A zombie
// does not, and nor does one whose ID has gone to another, as it soon has on a busy host.
func watch(t testing.TB, pids ...int) (anyAlive func() bool) {
	var pidfds []int
	for _, pid := range pids {
		pidfd := must(unix.PidfdOpen(pid, 0))
		t.Cleanup(func() { unix.Close(pidfd) })
		pidfds = append(pidfds, pidfd)
	}
	return func() bool {
		return slices.ContainsFunc(pidfds, func(pidfd int) bool {
			exited, _ := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 0)
			return exited <= 0
		})
	}
}

func dial(t testing.TB, f *labtest.Fleet, node string, addr netip.Addr, port uint16) net.Conn {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	conn, err := f.DialFrom(ctx, node, netip.AddrPortFrom(addr, port).String())
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// ask sends a line and returns the line that comes back.
func ask(t testing.TB, conn net.Conn, line string) string {
	t.Helper()
	check(t, conn.SetDeadline(time.Now().Add(patience)))
	_, err := io.WriteString(conn, line+"\n")
	check(t, err)
	reply, err := bufio.NewReader(conn).ReadString('\n')
	check(t, err)
	return reply[:len(reply)-1]
}

func mustEcho(t testing.TB, conn net.Conn) {
	t.Helper()
	if got := ask(t, conn, "hello"); got != "hello" {
		t.Fatalf("echo answered %q", got)
	}
}

// A flow carries numbered datagrams one way between two nodes.
type flow struct{ tx, rx *net.UDPConn }

func newFlow(t testing.TB, f *labtest.Fleet, from string, src netip.Addr, to string, dst netip.Addr) flow {
	t.Helper()
	var fl flow
	check(t, f.Enter(to, func() (err error) {
		fl.rx, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(dst, 0)))
		return err
	}))
	t.Cleanup(func() { fl.rx.Close() })
	check(t, fl.rx.SetReadBuffer(4<<20))
	check(t, f.Enter(from, func() (err error) {
		fl.tx, err = net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(src, 0)), fl.rx.LocalAddr().(*net.UDPAddr))
		return err
	}))
	t.Cleanup(func() { fl.tx.Close() })
	return fl
}

func (fl flow) send(number int) {
	must(fl.tx.Write(binary.BigEndian.AppendUint64(nil, uint64(number))))
}

func (fl flow) receive(t testing.TB) int {
	t.Helper()
	check(t, fl.rx.SetReadDeadline(time.Now().Add(patience)))
	var datagram [8]byte
	_, err := fl.rx.Read(datagram[:])
	check(t, err)
	return int(binary.BigEndian.Uint64(datagram[:]))
}
