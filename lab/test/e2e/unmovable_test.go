package e2e

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab/test/crowd"
)

// The library never makes these sockets, so the test is its own worker.
func TestADrainNamesWhatCannotMove(t *testing.T) {
	const port = 7100
	f := startOnOne(t, port, port+1)
	ln := f.listenAs(alice, "gw1", fmt.Sprint(":", port))
	for _, node := range []string{"gw1", "client1"} { // some kernels start a namespace with it off
		check(t, f.Enter(node, func() error { return os.WriteFile("/proc/sys/net/mptcp/enabled", []byte("1"), 0) }))
	}
	mpLn := f.listenWith(unix.IPPROTO_MPTCP, alice, "gw1", fmt.Sprint(":", port+1))

	plain, mp := lender{}, lender{}
	var clients []net.Conn
	for _, vip := range crowd.EchoAddrs(f.Fleet) {
		client := crowd.Dial(t, f.Fleet, netip.AddrPortFrom(vip.Addr(), port))
		server := f.acceptAs(alice, ln)
		sign(t, client)
		sign(t, server)
		plain.add(server, server)

		// Its worker will pass off another of its sockets as this one.
		other := crowd.Dial(t, f.Fleet, netip.AddrPortFrom(vip.Addr(), port))
		plain.add(f.acceptAs(alice, ln), crowd.Dial(t, f.Fleet, vip))

		var dialer net.Dialer
		dialer.SetMultipathTCP(true)
		check(t, f.Enter("client1", func() error {
			conn, err := dialer.Dial("tcp", netip.AddrPortFrom(vip.Addr(), port+1).String())
			clients = append(clients, client, other, conn)
			return err
		}))
		server = f.acceptAs(alice, mpLn)
		if !must(server.MultipathTCP()) {
			t.Fatal("the connection fell back to TCP")
		}
		mp.add(server, server)
	}
	plain.link(f, port, ln)
	mp.link(f, port+1, mpLn)
	eventually(t, "all were reported", func() bool { return f.gateway("gw1").Connections == 8 })

	f.expectBlockers("2 connections cannot move: socket cannot move: it uses TCP MD5", "2 connections cannot move: socket cannot move: it uses kTLS, MPTCP")
	f.fails(1, words("drain gw1 --within 4s"),
		"2 stragglers remain (socket cannot move: it uses MPTCP)",
		"2 stragglers remain (socket cannot move: it uses TCP MD5 signatures)",
		"2 stragglers remain (the descriptor is not a socket of the agent's network namespace)")
	for i, client := range clients {
		check(t, crowd.Echo(client, crowd.Random(uint64(i)), 1000))
		client.Close()
	}
}

// A lender is a worker that echoes even what it has lent, which would go wrong
// if that were frozen. It maps each of its sockets to what it lends for it.
type lender map[*net.TCPConn]*net.TCPConn

func (l lender) add(conn, lends *net.TCPConn) {
	l[conn] = lends
	go func() { _, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}) }()
}

func (l lender) link(f fleet, port int, ln *net.TCPListener) {
	target := f.intrudeOn("gw2", alice).hello(port, f.listenAs(alice, "gw2", fmt.Sprint(":", port)))
	target.say(nil, "ready {}")
	go func() { // it answers polls, or it would be taken for hung and given no bucket
		for m, _, err := target.Receive(); err == nil; m, _, err = target.Receive() {
			if y := m.GetYield(); y != nil {
				target.say(nil, "declined {handoff: %d}", y.Handoff)
			}
		}
	}()
	w, byCookie := f.intrude(alice).hello(port, ln), map[uint64]*net.TCPConn{}
	for conn, lends := range l {
		byCookie[cookie(conn)] = lends
		w.say(nil, "opened {socket: %d, client: '%v', service: '%v'}", cookie(conn), conn.RemoteAddr(), conn.LocalAddr())
	}
	w.say(nil, "ready {}")
	go func() {
		for m, _, err := w.Receive(); err == nil; m, _, err = w.Receive() {
			if y := m.GetYield(); y != nil && y.Socket == 0 { // a poll
				w.say(nil, "declined {handoff: %d}", y.Handoff)
			} else if y != nil {
				w.say(byCookie[y.Socket], "yielded {handoff: %d, socket: %d}", y.Handoff, y.Socket)
			}
		}
	}()
}

func sign(t *testing.T, c *net.TCPConn) {
	peer := c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().As16()
	sig := unix.TCPMD5Sig{Keylen: 3, Key: [80]byte{'k', 'e', 'y'}}
	if must(unix.GetsockoptInt(descriptor(c), unix.SOL_SOCKET, unix.SO_DOMAIN)) == unix.AF_INET6 {
		*(*unix.RawSockaddrInet6)(unsafe.Pointer(&sig.Addr)) = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: peer}
	} else {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&sig.Addr)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: [4]byte(peer[12:])}
	}
	check(t, unix.SetsockoptTCPMD5Sig(descriptor(c), unix.SOL_TCP, unix.TCP_MD5SIG, &sig))
}
