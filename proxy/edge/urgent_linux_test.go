package edge

import (
	"crypto/tls"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// An urgentConn sends the last byte of each write as urgent.
type urgentConn struct{ *net.TCPConn }

func (c urgentConn) Write(p []byte) (n int, err error) {
	raw, _ := c.SyscallConn() // this and Control fail only once it is closed
	_ = raw.Control(func(fd uintptr) { n, err = unix.SendmsgN(int(fd), p, nil, nil, unix.MSG_OOB) })
	return n, err
}

func TestAnUrgentBytePassesAsAnOrdinaryOne(t *testing.T) {
	for _, k := range []kind{{}, {tls.VersionTLS13, tls.VersionTLS13}} {
		w := newWorld(t, k).start()
		urgently := func(wrap func(net.Conn, *tls.Config) *tls.Conn) func(net.Conn, *tls.Config) *tls.Conn {
			return func(c net.Conn, config *tls.Config) *tls.Conn { return wrap(urgentConn{c.(*net.TCPConn)}, config) }
		}
		client := w.greet(w.fleet.Dial(w.here), k.client != 0, urgently(tls.Client), w.cert.Client)
		tcp, err := w.backend.AcceptTCP()
		check(t, err)
		if k.backend != 0 { // the fake agent dials with no options, so the edge must have the leg before the first urgent byte
			awaitInput(t, tcp)
		}
		backend := w.greet(tcp, k.backend != 0, urgently(tls.Server), w.cert.Server)
		if k == (kind{}) {
			client.stream, backend.stream = urgentConn{client.tcp}, urgentConn{backend.tcp}
		}
		for range 2 {
			carries(t, client, backend)
			carries(t, backend, client)
			w.move()
		}
	}
}

// Linux drops an urgent byte that is next to be read when another comes, so the option cannot wait for the pair.
func TestUrgentBytesThatComeBeforeThePairIsMadePass(t *testing.T) {
	w := newWorld(t, kind{})
	w.route.Listen = "127.0.0.1:0"
	e := aloneEdge(t)
	check(t, e.Apply([]Route{w.route}))
	for range 50 {
		client := w.dialAt(e.listeners[w.route.Listen].Addr())
		send(t, urgentConn{client.tcp}, []byte("1"))
		send(t, urgentConn{client.tcp}, []byte("2"))
		backend := w.accept()
		send(t, urgentConn{backend.tcp}, []byte("3"))
		send(t, urgentConn{backend.tcp}, []byte("4"))
		expect(t, backend, []byte("12"))
		expect(t, client, []byte("34"))
		client.reset()
		backend.reset()
	}
}

func awaitInput(t testing.TB, c *net.TCPConn) {
	raw, err := c.SyscallConn()
	check(t, err)
	check(t, raw.Read(func(fd uintptr) bool {
		queued, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
		return queued > 0
	}))
}
