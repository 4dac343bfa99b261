// Package crowd keeps clients talking to a lab for the length of a test,
// and fails the test on any reset, FIN or wrong byte.
package crowd

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/load/client"
)

// EchoPort is that of the lab's echo service.
const EchoPort = 7000

// A Crowd is a set of clients, half of them on IPv6.
type Crowd struct {
	t       testing.TB
	clients []*member
	stopped atomic.Bool
	talking sync.WaitGroup
}

type member struct {
	conn   net.Conn
	speak  func(random io.Reader, size int) error // one checked exchange
	echoes atomic.Int64
	failed atomic.Bool
}

// Gather connects n clients, and returns when each has had an echo.
func Gather(t testing.TB, f *labtest.Fleet, n int) *Crowd {
	t.Helper()
	addr := EchoAddrs(f)
	return Of(t, n, func(i int) (net.Conn, func(io.Reader, int) error) {
		conn := Dial(t, f, addr[i%2])
		return conn, func(random io.Reader, size int) error { return Echo(conn, random, size) }
	})
}

// Of is like Gather for any protocol. Join connects one client, and returns what makes one checked exchange.
func Of(t testing.TB, n int, join func(i int) (net.Conn, func(random io.Reader, size int) error)) *Crowd {
	t.Helper()
	c := &Crowd{t: t}
	for i := range n {
		conn, speak := join(i)
		c.clients = append(c.clients, &member{conn: conn, speak: speak})
	}
	t.Cleanup(c.Disperse) // after the Dials', so that it runs before them
	for i, cl := range c.clients {
		c.talking.Go(func() { c.talk(cl, uint64(i)) })
	}
	c.Check()
	return c
}

// EchoAddrs returns the echo service's IPv4 and IPv6 addresses.
func EchoAddrs(f *labtest.Fleet) []netip.AddrPort {
	status := f.MustStatus()
	return []netip.AddrPort{netip.AddrPortFrom(status.VIP4, EchoPort), netip.AddrPortFrom(status.VIP6, EchoPort)}
}

// Dial connects from client1, until the test ends. It sends no keepalives, which
// would keep an idle fleet busy, and give up on a gateway that is only away.
func Dial(t testing.TB, f *labtest.Fleet, addr netip.AddrPort) *net.TCPConn {
	t.Helper()
	conn, err := f.DialFrom(t.Context(), "client1", addr.String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	tcp := conn.(*net.TCPConn)
	if err := tcp.SetKeepAlive(false); err != nil {
		t.Fatal(err)
	}
	return tcp
}

// Reset ends a connection with a reset, and frees its port. To close it would do neither
// while a child of this process, started by any test, has yet to exec.
func Reset(conn net.Conn) error {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) {
		nobody := syscall.RawSockaddr{Family: syscall.AF_UNSPEC}
		if _, _, errno := syscall.Syscall(syscall.SYS_CONNECT, fd, uintptr(unsafe.Pointer(&nobody)), unsafe.Sizeof(nobody)); errno != 0 {
			err = errno
		}
	})
	return errors.Join(closed, err, conn.Close())
}

// Echo sends size bytes from random, and checks that they come back.
func Echo(conn net.Conn, random io.Reader, size int) error { return client.Echo(conn, random, size) }

// Random returns an endless stream of bytes that depends on seed.
func Random(seed uint64) *rand.ChaCha8 {
	return rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)})
}

func (c *Crowd) talk(cl *member, seed uint64) {
	random := Random(seed)
	choose := rand.New(random)
	for {
		err := cl.speak(random, 1+choose.IntN(1<<choose.IntN(14)))
		if c.stopped.Load() {
			return
		}
		if err != nil {
			c.t.Errorf("client %v: %v", cl.conn.LocalAddr(), err)
			cl.failed.Store(true)
			return
		}
		cl.echoes.Add(1)
		time.Sleep(time.Duration(choose.IntN(100)) * time.Millisecond)
	}
}

// Check returns once every client has had an echo of something sent after the
// call, and stops the test if any has failed.
func (c *Crowd) Check() {
	c.t.Helper()
	want := make([]int64, len(c.clients))
	for i, cl := range c.clients {
		want[i] = cl.echoes.Load() + 2
	}
	for i, cl := range c.clients {
		for cl.echoes.Load() < want[i] {
			if cl.failed.Load() {
				c.t.FailNow()
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
}

// Disperse closes the clients before the test ends.
func (c *Crowd) Disperse() {
	c.stopped.Store(true)
	for _, cl := range c.clients {
		cl.conn.Close()
	}
	c.talking.Wait()
}
