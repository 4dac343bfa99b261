//go:build linux

package worker

import (
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// An eviction tells a client by a reset that its stream was cut. One that has ended its stream may
// have left, so nothing can tell it. Its pair is spared until the backend has acknowledged every byte.

// evict makes all of a pair fail, so that neither the edge nor a Close waits for a peer to take its last bytes. It takes mu.
func (s *socket) evict() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.usable() || s.isDelivering() {
		return
	}
	for _, m := range s.members() {
		m.broken = cmp.Or[error](m.broken, unix.ECONNABORTED)
		m.setResetOnClose(true)
		m.interrupt()
	}
}

// IsDelivering is for relay-edge, which must spare such a pair too.
func (c *Conn) IsDelivering() (is bool) {
	_ = c.do("read", func(s *socket) { is = s.isDelivering() })
	return is
}

// listsAsDelivering asks the kernel only about the few pairs that have begun to end.
func (s *socket) listsAsDelivering() bool {
	return s.listener.pairs && s.usable() && s == s.first() && (s.irregular || s.closed) && s.isDelivering()
}

// isDelivering reports whether the client has ended its stream, and a backend that may yet take the rest has not.
func (s *socket) isDelivering() bool {
	client := s.first() // or a leg, if that is all that is left. Then it is closed
	return slices.ContainsFunc(s.members(), func(leg *socket) bool {
		switch {
		case !leg.isLeg() || leg.isOver():
			return false
		case leg.finSent:
			return leg.undelivered() > 1
		case leg.writeClosed:
			return leg.undelivered() > 0
		}
		return (client.hasUnread() || leg.undelivered() > 0) && client.hasFIN()
	})
}

// hasFIN reports whether the peer's FIN has come, though a reset may have followed, which TCP's state would hide.
// TCP_INQ counts a FIN as input, and SIOCINQ does not.
func (s *socket) hasFIN() bool {
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_INQ, 1)
	defer func() { _ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_INQ, 0) }()
	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := unix.Recvmsg(s.fd, make([]byte, 1), control, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		s.broken = cmp.Or(s.broken, os.NewSyscallError("read", err)) // the kernel reports a reset once
	}
	if err != nil || n < unix.CmsgLen(4) {
		return false
	}
	queued, _ := unix.IoctlGetInt(s.fd, unix.SIOCINQ)
	return int(binary.NativeEndian.Uint32(control[unix.CmsgLen(0):])) > queued
}
