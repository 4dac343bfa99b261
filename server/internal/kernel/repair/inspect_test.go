package repair

import (
	"errors"
	"net/netip"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

func (g *gateway) inspect(fd int) (id Identity, err error) {
	err = g.Enter(func() error {
		id, err = g.Inspect(fd)
		return err
	})
	return id, err
}

func (f *fleet) expectRefusal(err error, name string) {
	f.Helper()
	if !errors.Is(err, ErrUnmovable) || !strings.Contains(err.Error(), name) {
		f.Fatalf("got %v, want a refusal that names %s", err, name)
	}
}

func TestInspect(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		c.leaveUnread(300)
		c.filter(loseDownward)
		c.server.write(20)
		c.takeOptionMemory()

		cookie, err := unix.GetsockoptUint64(c.server.fd, unix.SOL_SOCKET, unix.SO_COOKIE)
		c.must(err)
		client, _ := c.client.socket().ends()
		id, err := c.on.inspect(c.server.fd)
		c.must(err)
		c.expect("identity", id, Identity{Cookie: cookie, Local: f.service(), Remote: client, Queued: 320})
	})
}

func TestMPTCPIsRefused(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		f.source.Sysctl("net.mptcp.enabled", "1") // some kernels start a namespace with it off
		f.clientNode.Sysctl("net.mptcp.enabled", "1")
		f.must(unix.Shutdown(f.source.listener, unix.SHUT_RD))
		listener := f.listenOn(f.source.node, unix.IPPROTO_MPTCP, servicePort)
		_, err := f.source.inspect(f.dialListener(listener, unix.IPPROTO_MPTCP).server.fd)
		f.expectRefusal(err, "MPTCP")

		// Such a listener gives an ordinary client an ordinary socket.
		c := f.dialListener(listener, unix.IPPROTO_TCP)
		_, err = f.source.inspect(c.server.fd)
		f.must(err)
		c.move()
		c.finish()
	})
}

func TestMD5IsRefused(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		sign := func(fd int, peer netip.Addr, domain int) {
			sig := unix.TCPMD5Sig{Keylen: 3, Key: [80]byte{'k', 'e', 'y'}}
			sig.Addr.Family = uint16(domain)
			if addr := peer.As16(); domain == unix.AF_INET6 {
				copy(bytesOf(&sig.Addr)[8:], addr[:])
			} else {
				copy(bytesOf(&sig.Addr)[4:], addr[12:])
			}
			f.must(unix.SetsockoptTCPMD5Sig(fd, unix.SOL_TCP, unix.TCP_MD5SIG, &sig))
		}
		sign(f.source.listener, f.addressing.client, domainOf(f.listen))
		c := f.dial(func(e *end) { sign(e.fd, f.vip, domainOf(f.vip)) })
		_, err := f.source.inspect(c.server.fd)
		f.expectRefusal(err, "MD5")

		for range keptInspectors { // as if sockets' locks held them all up
			_, done, err := f.source.inspectors.borrow()
			f.must(err)
			defer done()
		}
		_, err = f.source.inspect(c.server.fd)
		f.expectRefusal(err, "MD5")
		c.finish()
	})
}

// Many kernels are built without kTLS, so this starts from the name that TCP_ULP gives.
func TestKTLSIsRefused(t *testing.T) {
	var s socket
	s.refuseUpperLayer("tls")
	(&fleet{TB: t}).expectRefusal(s.err, "kTLS")
}

func TestOtherProtocolsAreRefused(t *testing.T) {
	f := &fleet{TB: t}
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	f.must(err)
	defer unix.Close(fd)
	_, err = new(Host).Inspect(fd)
	f.expectRefusal(err, "not TCP")
}

func TestSocketsWithNoConnection(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		closed, reset := f.dial(), f.dial()
		closed.finish()
		reset.clientResets()
		reset.server.reaches(unix.BPF_TCP_CLOSE)
		for name, fd := range map[string]int{
			"closed": closed.server.fd, "reset": reset.server.fd, "listening": f.source.listener,
			"new": f.openSocket(f.source.node, domainOf(f.vip), 0),
		} {
			_, err := f.source.Inspect(fd)
			f.expect("Inspect of "+name, errors.Is(err, ErrClosed), true)
			_, err = f.source.Dump(fd, DumpOptions{})
			f.expect("Dump of "+name, errors.Is(err, ErrClosed), true)
		}
	})
}

func TestOpenNamesAMissingCapability(t *testing.T) {
	for name, capability := range map[string]int{"CAP_NET_ADMIN": unix.CAP_NET_ADMIN, "CAP_NET_RAW": unix.CAP_NET_RAW} {
		ns, result := netnstest.New(t), make(chan error)
		go func() {
			runtime.LockOSThread() // for good, so the weakened thread ends here
			result <- ns.Enter(func() error { return openWithout(capability) })
		}()
		if err := <-result; err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("without %s: got %v", name, err)
		}
	}
}

func openWithout(capability int) error {
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var sets [2]unix.CapUserData
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return err
	}
	sets[0].Effective &^= 1 << capability
	if err := unix.Capset(&header, &sets[0]); err != nil {
		return err
	}
	_, err := Open()
	return err
}

// takeOptionMemory attaches a filter, which is charged as a key is, and as the gate's note of a birth.
func (c *conn) takeOptionMemory() {
	acceptAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20}
	c.must(unix.SetsockoptSockFprog(c.server.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &acceptAll}))
}

// It runs alone, since it counts what the whole process allocates.
func TestLookingForKeysOpensNothing(t *testing.T) {
	const rounds, most = 1000, 8 << 10 // a connection to sock_diag takes 32 KiB
	c := newFleet(t, ipv4).dial()
	c.takeOptionMemory()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range rounds {
		_, err := c.on.inspect(c.server.fd)
		c.must(err)
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / rounds; each > most {
		t.Errorf("each socket took %d bytes", each)
	}
}
