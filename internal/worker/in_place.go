//go:build linux

package worker

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/sockets"
	"github.com/tidewater/relay/internal/workerlink"
)

// A quiet socket is lent in place: the agent reads it by its addresses, and gets no descriptor unless it asks.
// So this worker does the two things that would need one. It stops the socket's only timer, and unplugs it once it has left.

// isQuiet only guesses, since input may come until the hold. The agent has the last word.
func (s *socket) isQuiet() bool {
	if s.touched || s.closed || s.writeClosed || s.broken != nil || len(s.unflushed) > 0 || s.ownLinger != nil || s.tooBig() != nil {
		return false
	}
	var state uint8
	var memory [unix.SK_MEMINFO_WMEM_QUEUED + 1]uint32
	return readOption(s.fd, unix.SOL_SOCKET, unix.SO_MEMINFO, &memory) && memory[unix.SK_MEMINFO_RMEM_ALLOC]|memory[unix.SK_MEMINFO_WMEM_QUEUED] == 0 &&
		readOption(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO, &state) && state == unix.BPF_TCP_ESTABLISHED
}

// lendInPlace reports whether the whole group is quiet, and is now to be lent so.
func (s *socket) lendInPlace() bool {
	members := s.members()
	for _, m := range members {
		if !m.isQuiet() {
			return false
		}
	}
	for _, m := range members {
		var on int32 // nobody would answer its probes, and the freeze lasts as long as an agent is away
		m.inPlace = true
		m.hushed = readOption(m.fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, &on) && on != 0 && setOption(m.fd, unix.SO_KEEPALIVE, int32(0))
	}
	return true
}

// leavePlace undoes lendInPlace for one socket.
func (s *socket) leavePlace() {
	if s.hushed {
		setOption(s.fd, unix.SO_KEEPALIVE, int32(1))
	}
	s.inPlace, s.hushed = false, false
}

// lendAfterAll handles a Lend, which makes an ordinary loan of one that is in place. It takes that socket's mu.
func (l *Listener) lendAfterAll(handoff, cookie uint64) {
	reason := reasonUnknown
	if s := l.lookup(cookie); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.state == lent && s.inPlace && s.handoff == handoff && s == s.first() {
			defer s.countLending()()
			fds, err := s.makeLoans(nil)
			if err == nil {
				for _, m := range s.members() {
					m.leavePlace()
				}
				l.give(workerlink.StepLent, s, fds)
				return
			}
			reason = err.Error()
		}
	}
	l.reply(workerlink.StepLent, handoff, cookie, func(e *workerlink.Entry) { e.Declined, e.Reason = true, workerlink.Sendable(reason) })
}

// unplug frees the addresses of a socket that has left, and keeps it from ever sending or hearing anything.
// If this fails, the agent finds the socket and destroys it, and it is closed at once like any other.
func (s *socket) unplug() {
	s.inPlace = setOption(s.fd, unix.SO_BINDTOIFINDEX, int32(sockets.Nowhere)) &&
		setOption(s.fd, unix.SO_LINGER, unix.Linger{Onoff: 1}) // or its close would leave an orphan
}

// confirm answers a Release, once all its sockets are unplugged.
func (l *Listener) confirm(b *workerlink.Batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.link != nil {
		_ = l.link.GiveBatch(&workerlink.Batch{Step: workerlink.StepReleased, Handoff: b.Handoff, Entries: b.Entries})
	}
}

// Neither of these can block, so they do not tell the scheduler.

func readOption[T any](fd, level, name int, value *T) bool {
	size := uint32(unsafe.Sizeof(*value))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), uintptr(level), uintptr(name), uintptr(unsafe.Pointer(value)), uintptr(unsafe.Pointer(&size)), 0)
	return errno == 0
}

func setOption[T any](fd, name int, value T) bool {
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, uintptr(name), uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
	return errno == 0
}
