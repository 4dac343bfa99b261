package repair

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/sockets"
)

// ErrTaken is a dial's error if this host or the peer already has a connection with those addresses.
var ErrTaken = errors.New("another socket has these addresses")

// challengePatience lets TCP reset a peer's old connection and try again, which it does after 10 ms.
const challengePatience = 25 * time.Millisecond

var (
	ipFreeBind   = sockopt{unix.SOL_IP, unix.IP_FREEBIND, "IP_FREEBIND"}
	ipv6FreeBind = sockopt{unix.SOL_IPV6, unix.IPV6_FREEBIND, "IPV6_FREEBIND"}
	dialMark     = sockopt{unix.SOL_SOCKET, unix.SO_MARK, "SO_MARK"}
)

// bind is for a socket in repair mode, which no listener and no other connection can keep from its port.
func (h *Host) bind(s *socket, local netip.AddrPort) {
	if h.Routed.Contains(local.Addr()) {
		s.set(ipFreeBind, 1)
		defer s.set(ipFreeBind, 0)
	}
	if s.err == nil {
		s.check("binding", unix.Bind(s.fd, toSockaddr(local)))
	}
}

// Dial makes an ordinary connection from exactly local, if need be over a TIME_WAIT. Its handshake has the mark.
// Each of prepare may set options first.
func (h *Host) Dial(ctx context.Context, local, remote netip.AddrPort, mark uint32, prepare ...func(fd int)) (fd int, err error) {
	s := newSocket(domainOf(local.Addr()))
	if s.err != nil {
		return -1, s.err
	}
	for _, set := range prepare {
		set(s.fd)
	}
	s.set(dialMark, mark)
	s.enterRepair()
	h.bind(s, local)
	s.leaveRepair()
	if err = s.err; err == nil {
		err = h.takeTuple(s.fd, local, remote)
	}
	if errors.Is(err, unix.EINPROGRESS) {
		err = s.awaitHandshake(ctx)
	}
	if s.set(dialMark, 0); err != nil || s.err != nil {
		return -1, errors.Join(cmp.Or(err, s.err), unix.Close(s.fd))
	}
	return s.fd, nil
}

// awaitHandshake returns ErrTaken if the peer answers with a bare ACK, as it does for a tuple that it has in use.
// TCP wakes nobody for that, but it counts the segment.
func (s *socket) awaitHandshake(ctx context.Context) error {
	polled, err := unix.FcntlInt(uintptr(s.fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(polled), "leg")
	defer file.Close()
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = file.Close() })()
	var challenged bool
	over := func(uintptr) (over bool) {
		i, unknown := unix.GetsockoptTCPInfo(s.fd, unix.SOL_TCP, unix.TCP_INFO)
		challenged = unknown == nil && i.Segs_in > 0
		over, err = sockets.Connected(s.fd)
		return over
	}
	for patience := challengePatience; ; patience = min(2*patience, time.Second/4) {
		_ = file.SetWriteDeadline(time.Now().Add(patience)) // it fails only once ctx has ended
		switch {
		case raw.Write(over) == nil || over(0):
			return err
		case challenged:
			return ErrTaken
		case ctx.Err() != nil:
			return ctx.Err()
		}
	}
}

// Provoke sends remote a segment that fits no connection. It answers with an ACK if it has one with local, and otherwise with a reset.
func (h *Host) Provoke(local, remote netip.AddrPort, mark uint32) error {
	control := struct {
		unix.Cmsghdr
		mark uint32
	}{unix.Cmsghdr{Level: unix.SOL_SOCKET, Type: unix.SO_MARK}, mark}
	control.SetLen(unix.CmsgLen(4))
	packet, to := segment{from: local, to: remote, flags: flagACK}.marshal(), remote.Addr()
	return unix.Sendmsg(h.family(domainOf(to)).raw, packet, bytesOf(&control), toSockaddr(netip.AddrPortFrom(to, 0)), 0)
}

// FirewallStops sends a SYN as a dial would, and reports whether this host's firewall has stopped it. TCP never says that.
// The mark must keep it from leaving.
func FirewallStops(local, remote netip.AddrPort, mark uint32) bool {
	fd, err := unix.Socket(domainOf(local.Addr()), unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.IPPROTO_RAW)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	s := &socket{fd: fd}
	s.set(dialMark, mark)
	if local.Addr().Is4() {
		s.set(ipFreeBind, 1)
	} else {
		s.set(ipv6FreeBind, 1)
	}
	if s.err != nil || unix.Bind(fd, toSockaddr(netip.AddrPortFrom(local.Addr(), 0))) != nil { // so that it takes a leg's route
		return false
	}
	err = unix.Sendto(fd, segment{from: local, to: remote, flags: flagSYN}.marshal(), 0, toSockaddr(netip.AddrPortFrom(remote.Addr(), 0)))
	return errors.Is(err, unix.EPERM)
}
