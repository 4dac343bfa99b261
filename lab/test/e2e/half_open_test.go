package e2e

import (
	"net"
	"net/netip"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// Such a listener keeps a client half-open until it speaks.
func TestADrainResetsNoClientOfAListenerThatDefers(t *testing.T) {
	f := startOnOne(t)
	deferring := relay.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { check(t, unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, 120)) })
	}}
	f.echoWith("gw1", deferring, nil)
	f.echoWith("gw2", deferring, nil)
	var clients []net.Conn
	for i := range 10 {
		clients = append(clients, crowd.Dial(t, f.Fleet, netip.AddrPortFrom(crowd.EchoAddrs(f.Fleet)[i%2].Addr(), appPort)))
	}
	if got := f.sockets("gw1", "established"); got != 0 {
		t.Fatalf("gw1 has %d connections", got)
	}
	f.MustRelay("drain", "gw1")
	f.powerOff("gw1")
	for i, c := range clients {
		check(t, crowd.Echo(c, crowd.Random(uint64(i)), 100))
	}
}

// To a gateway, a SYN whose sender never hears the answer is the same as a forged one.
func TestAForgedSYNKeepsNoClientFromItsPort(t *testing.T) {
	f := startOnOne(t)
	dial := func(port int, patience time.Duration) (c net.Conn, err error) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{Port: port}, Timeout: patience}
		check(t, f.Enter("client1", func() error { c, err = dialer.Dial("tcp", crowd.EchoAddrs(f.Fleet)[0].String()); return nil }))
		return c, err
	}
	const before, after = 20001, 20002 // its bucket moves
	f.run("client1", "table inet deaf { chain in { type filter hook input priority 0; tcp sport 7000 drop; }; }", "nft", "-f", "-")
	for i, port := range []int{before, after} {
		eventually(t, "gw1 had a half-open socket", func() bool {
			_, err := dial(port, 200*time.Millisecond)
			return err != nil && f.sockets("gw1", "syn-recv") > i
		})
	}
	connect := func(port int) {
		f.run("client1", "", "nft", "insert", "rule", "inet", "deaf", "in", "tcp", "dport", strconv.Itoa(port), "accept")
		c, err := dial(port, time.Minute)
		check(t, err)
		defer c.Close()
		check(t, crowd.Echo(c, crowd.Random(1), 100))
	}
	connect(before)
	f.MustRelay("drain", "gw1")
	connect(after)
}
