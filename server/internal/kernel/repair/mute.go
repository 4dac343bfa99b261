package repair

import (
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Another program can get ahead of the caller's fence at any moment. A socket that hears nothing can then only
// repeat itself, unless it has something unsent. The peer would acknowledge that to the connection's other
// socket, which ignores an ACK for more than it has sent. So such a socket is muted: it gets
// an IPsec policy of its own, which denies it a route. It still receives.

var (
	ipPolicy   = sockopt{unix.SOL_IP, unix.IP_XFRM_POLICY, "IP_XFRM_POLICY"}
	ipv6Policy = sockopt{unix.SOL_IPV6, unix.IPV6_XFRM_POLICY, "IPV6_XFRM_POLICY"}
)

func (s *socket) mute(local netip.Addr) {
	policy := nl.XfrmUserpolicyInfo{
		Sel: nl.XfrmSelector{Family: uint16(domainOf(local))},
		Dir: uint8(netlink.XFRM_DIR_OUT), Action: uint8(netlink.XFRM_POLICY_BLOCK),
	}
	option := ipPolicy
	if s.get(soDomain) == unix.AF_INET6 {
		option = ipv6Policy
	}
	s.write(option, policy.Serialize())
}

// unmute works on a socket of either family, muted or not.
func (s *socket) unmute() { s.write(ipPolicy, nil) }

func (s *socket) probeMute() error {
	// Opening this makes the kernel load the module.
	if handle, err := netlink.NewHandle(unix.NETLINK_XFRM); err == nil {
		handle.Close()
	}
	if s.mute(netip.IPv4Unspecified()); s.err != nil {
		return fmt.Errorf("moving sockets needs the module xfrm_user: %w", s.err)
	}
	return nil
}

// hasUnsent reports whether data or a FIN has yet to be sent for the first time.
func (s *Snapshot) hasUnsent() bool {
	return int(s.Send.Flight) < len(s.Send.Data) || s.State.writeClosed() && !s.Send.FinSent
}
