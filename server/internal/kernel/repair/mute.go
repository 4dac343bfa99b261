package repair

import (
	"fmt"
	"math"
	"net/netip"
	"sync"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// Another program can get ahead of the caller's fence at any moment. A socket that hears nothing can then only
// repeat itself, unless it has something unsent. The peer would acknowledge that to the connection's other
// socket, which ignores an ACK for more than it has sent. So such a socket is muted: it gets
// an IPsec policy of its own, which denies it a route. It still receives.
//
// But with nothing in flight, or no window, TCP counts each try as a probe, and soon gives up. Only the caller's fence can
// answer those, so they must reach it. Such a socket is not muted. It gets a shut window, which lets nothing new out either.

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

var loadingXFRM sync.Mutex

// loadXFRM opens a socket that makes the kernel load the module. Only the first to do so waits
// for that: the module offers such sockets before it takes policies. So callers take turns.
func loadXFRM() {
	loadingXFRM.Lock()
	defer loadingXFRM.Unlock()
	if handle, err := netlink.NewHandle(unix.NETLINK_XFRM); err == nil {
		handle.Close()
	}
}

func (s *socket) probeMute() error {
	loadXFRM()
	if s.mute(netip.IPv4Unspecified()); s.err != nil {
		return fmt.Errorf("moving sockets needs the module xfrm_user: %w", s.err)
	}
	return nil
}

// hasUnsent reports whether data or a FIN has yet to be sent for the first time.
func (s *Snapshot) hasUnsent() bool {
	return int(s.Send.Flight) < len(s.Send.Data) || s.State.writeClosed() && !s.Send.FinSent
}

// WaitsShut reports whether the socket's window is shut while it is frozen or dormant. The caller must then answer its probes.
func (s *Snapshot) WaitsShut() bool {
	return !s.Ended && (s.Send.Window == 0 || s.Send.Flight == 0 && s.hasUnsent())
}

// waitingWindows are those of a frozen or dormant socket.
func (s *Snapshot) waitingWindows() windows {
	w := windows{sendSeq: s.windowSeq(), maxSend: s.Send.MaxWindow, receive: s.Receive.Window, receiveStart: s.Receive.WindowStart}
	if !s.WaitsShut() {
		w.send = s.Send.Window
	}
	return w
}

// reopen repeats the peer's last announcement of its window. A socket that has had a later one ignores it.
func (h *Host) reopen(snap *Snapshot) {
	local, remote := snap.Ends()
	window := uint16(min(snap.Send.Window>>snap.Negotiated.SendScale, math.MaxUint16))
	h.sendHint(segment{from: remote, to: local, seq: snap.receiveNext(), ack: snap.Send.Seq, flags: flagACK, window: window})
}
