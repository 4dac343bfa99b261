package linux

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/nolinger"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/peek"
	"github.com/tidewater/relay/server/internal/kernel/repair"
	"github.com/tidewater/relay/server/internal/kernel/reuseport"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

type linuxTable struct {
	*sockdiag.Conn
	gate *datapath.Gate
}

// Pick leaves the note that fences the socket, and that [Descriptors.GivenUp] reads.
func (t linuxTable) Pick(local, remote netip.AddrPort) (sockdiag.Victim, error) {
	v, err := t.Conn.Pick(local, remote)
	if err == nil && v.Cookie != 0 {
		err = t.gate.NoteDestroyed(v.Cookie)
	}
	return v, err
}

func (t linuxTable) PickUnfenced(local, remote netip.AddrPort) (sockdiag.Victim, error) {
	return t.Conn.Pick(local, remote)
}

// openTable finds the sockets of a listener that is bound to the link too. No other device delivers a client's packets.
func openTable(link string) (*sockdiag.Conn, error) {
	device, err := net.InterfaceByName(link)
	if err != nil {
		return nil, fmt.Errorf("find link %q: %w", link, err)
	}
	table, err := sockdiag.Open()
	if err == nil {
		table.SetDevice(uint32(device.Index))
	}
	return table, err
}

func (linuxTable) SentCookies() (bool, error) { return sockdiag.SentCookies() }

// choosing keeps an older count of listeners from replacing a newer one. Each port has
// its own, since a worker can hold up a call on its listener.
var choosing [1 << 16]sync.Mutex

// ChooseByBucket counts in the kernel, since a listener with no link must get its share too.
func (t linuxTable) ChooseByBucket(fd int, port uint16) error {
	choosing[port].Lock()
	defer choosing[port].Unlock()
	n, err := t.countSharers(fd)
	if err != nil {
		return err
	}
	return reuseport.ChooseByHash(fd, n) // which the gate has made of the bucket
}

// countSharers counts the listeners that have fd's address. Those at another VIP of its port share other clients.
func (t linuxTable) countSharers(fd int) (n int, _ error) {
	own, _, err := linuxDescriptors{}.ListenerAddr(fd)
	if err != nil {
		return 0, err
	}
	all, err := t.ListenerAddrs()
	for _, addr := range all {
		if addr.Port() == own.Port() && addr.Addr().Unmap() == own.Addr() {
			n++
		}
	}
	return n, err
}

type linuxRepair struct {
	*repair.Host
	gate *datapath.Gate
	legs legRoutes
}

func (linuxRepair) Suspend(fd int) error   { return repair.Suspend(fd) }
func (r linuxRepair) Unsuspend(fd int)     { repair.UnsuspendBeside(fd, r.gate.HasSuspended) }
func (linuxRepair) Endangered(fd int) bool { return repair.Endangered(fd) }
func (linuxRepair) Frozen(fd int) bool     { return repair.Frozen(fd) }
func (linuxRepair) Discard(fd int) error   { return repair.Discard(fd) }

func (linuxRepair) Ends(fd int) (local, remote netip.AddrPort, err error) { return repair.Ends(fd) }

type linuxDescriptors struct {
	namespace uint64 // the cookie of the agent's own
	gate      *datapath.Gate
	peeks     *peek.Reader
}

func (linuxDescriptors) Cookie(fd int) (uint64, error) {
	return unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_COOKIE)
}

func (d linuxDescriptors) CheckNamespace(fd int) error {
	if theirs, err := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE); err != nil || theirs != d.namespace {
		return errors.New("the descriptor is not a socket of the agent's network namespace")
	}
	return nil
}

func (d linuxDescriptors) ForbidBind(fd int) error  { return d.gate.ForbidBind(fd) }
func (d linuxDescriptors) ProveNoBind(fd int) error { return d.gate.ProveNoBind(fd) }

func (linuxDescriptors) ListenerAddr(fd int) (_ netip.AddrPort, dualStack bool, _ error) {
	listening, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
	protocol, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL)
	if listening != 0 && (protocol == unix.IPPROTO_TCP || protocol == unix.IPPROTO_MPTCP) {
		switch name, _ := unix.Getsockname(fd); name := name.(type) {
		case *unix.SockaddrInet4:
			return netip.AddrPortFrom(netip.AddrFrom4(name.Addr), uint16(name.Port)), false, nil
		case *unix.SockaddrInet6:
			only, _ := unix.GetsockoptInt(fd, unix.SOL_IPV6, unix.IPV6_V6ONLY)
			addr := netip.AddrFrom16(name.Addr).Unmap()
			return netip.AddrPortFrom(addr, uint16(name.Port)), addr == netip.IPv6Unspecified() && only == 0, nil
		}
	}
	return netip.AddrPort{}, false, errors.New("the descriptor is not a listening TCP socket")
}

// NoteListener may fail, since the gate learns the same from any SYN-ACK that is not a cookie.
func (d linuxDescriptors) NoteListener(fd int) { _ = d.gate.NoteListener(fd, d.Owner(fd)) }

func (linuxDescriptors) DeclineFastOpen(fd int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_TCP, unix.TCP_FASTOPEN, 0) // which fails only where there is none
}

func (linuxDescriptors) Owner(fd int) uint32 {
	var stat unix.Stat_t
	_ = unix.Fstat(fd, &stat) // root, who trusts the fewest
	return stat.Uid
}

// Chown fails without CAP_CHOWN, and the socket then stays the agent's.
func (linuxDescriptors) Chown(fd int, uid uint32) { _ = unix.Fchown(fd, int(uid), -1) }

func (linuxDescriptors) Close(fds ...int) { nolinger.Close(fds...) }

func ownNamespace() (uint64, error) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	return unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
}
