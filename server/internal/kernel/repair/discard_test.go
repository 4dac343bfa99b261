package repair

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"
)

// keep returns a descriptor such as a worker has, which outlives the agent's.
func (c *conn) keep() int {
	kept, err := unix.FcntlInt(uintptr(c.server.fd), unix.F_DUPFD_CLOEXEC, 0)
	c.must(err)
	c.Cleanup(func() { unix.Close(kept) })
	return kept
}

func TestADiscardedSocketIsOfNoMoreUseThanANewOne(t *testing.T) {
	t.Parallel()
	f := newFleet(t, ipv4)
	theirs := netip.AddrPortFrom(f.vip, 7100)
	f.listenOn(f.source.node, unix.IPPROTO_TCP, theirs.Port())
	c := f.dial()
	kept := c.keep()
	c.move()
	c.expect("it is in repair mode", Frozen(kept), false)
	c.expect("it is discarded", Discarded(kept), true)
	c.expect("binding it to another service's port", unix.Bind(kept, toSockaddr(theirs)), unix.EADDRINUSE)
}

// None of the thief's calls needs a capability, while the socket is in repair mode.
func TestASocketThatWasReshapedInItsFreezeIsHarmlessOnceDiscarded(t *testing.T) {
	t.Parallel()
	f := newFleet(t, ipv4)
	theirs, client := netip.AddrPortFrom(f.vip, 7100), netip.AddrPortFrom(f.addressing.client, 4000)
	honest := f.listenOn(f.source.node, unix.IPPROTO_TCP, theirs.Port())
	for i, shape := range []func(fd int){
		func(fd int) { _ = unix.Listen(fd, 16) }, // which only some kernels allow
		func(fd int) { _ = unix.Connect(fd, toSockaddr(client)) },
	} {
		f.reset()
		c := f.dial()
		kept := c.keep()
		c.dump()
		(&socket{fd: kept}).disconnect()
		c.must(unix.Bind(kept, toSockaddr(theirs)))
		shape(kept)
		local, remote, _ := Ends(kept)
		c.expect("its ends are as they were", local == c.upward.to && remote == c.upward.from, false)
		c.must(Discard(c.server.fd))
		shape(kept)

		f.reset()
		victim := f.openSocket(f.clientNode, unix.AF_INET, 0)
		if i == 1 {
			f.must(unix.Bind(victim, toSockaddr(client)))
		}
		f.expect("connect", unix.Connect(victim, toSockaddr(theirs)), unix.EINPROGRESS)
		f.eventually("the service to get its client", func() bool {
			fd, _, err := unix.Accept4(honest, unix.SOCK_CLOEXEC)
			return err == nil && unix.Close(fd) == nil
		})
	}
}

func TestEndsOutliveAConnection(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		(&socket{fd: c.client.fd}).disconnect()
		c.server.reaches(unix.BPF_TCP_CLOSE)
		local, remote, err := Ends(c.server.fd)
		c.must(err)
		c.expect("its ends", way{remote, local}, c.upward)
		_, err = unix.Read(c.server.fd, make([]byte, 1))
		c.expect("its error", err, unix.ECONNRESET)
	})
}
