//go:build linux

package worker

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ResetSilent ends, as TCP's own timeout would, each connection whose peer has answered nothing for limit. It returns their number.
func (l *Listener) ResetSilent(limit time.Duration) (n int) {
	for _, s := range l.held() {
		if s.resetIfSilent(limit) {
			l.config.Logger.Warn("relay: reset a connection whose peer has stopped answering", "client", s.client)
			n++
		}
	}
	return n
}

// resetIfSilent takes mu. A peer whose window is shut is probed only every two minutes, so one probe may be on its way, or lost.
func (s *socket) resetIfSilent(limit time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.usable() || !s.closed && s.hasUnread() { // that input would be lost
		return false
	}
	info := s.tcpInfo()
	if info.State == unix.BPF_TCP_CLOSE || max(info.Retransmits, info.Probes) < 3 || time.Duration(info.Last_ack_recv)*time.Millisecond < limit {
		return false
	}
	nowhere := unix.RawSockaddr{Family: unix.AF_UNSPEC}
	_, _, errno := unix.Syscall(unix.SYS_CONNECT, uintptr(s.fd), uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere))
	return errno == 0
}
