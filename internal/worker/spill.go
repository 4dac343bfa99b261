//go:build linux

package worker

import (
	"math"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/poll"
)

// On net.Listen, what Write has accepted is in the kernel, and outlives the process. So is a backlog. The send buffer
// is widened for one system call and then put back, which leaves the socket overfull: it is not writable until the client
// has taken the excess. See journal/bugs/V13b-the-kernel-keeps-the-backlog.md.

// wideBuffer has room for the largest backlog, even in segments so small that most of it is overhead. Linux doubles it.
const wideBuffer = 4 * poll.MaxBacklog

// unprivileged is set once the process has been refused a buffer beyond widest.
var unprivileged atomic.Bool

// widest is the send buffer that net.core.wmem_max lets a process have without privilege, or zero if it has yet to look.
var widest atomic.Int64

func widestAllowed() int {
	if widest.Load() == 0 {
		if fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0); err == nil {
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, wideBuffer) // the next call shows what it did
			size, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
			widest.Store(int64(size))
			_ = unix.Close(fd)
		}
	}
	return int(widest.Load())
}

// backlog counts the bytes that an ordinary socket would have had no room for.
func (s *socket) backlog() int { return int(s.spilled) + len(s.unflushed) }

// spill gives p to the kernel though the socket is full, and returns what it refuses even so.
func (s *socket) spill(p []byte) []byte {
	rest := p
	if s.spilled > 0 {
		rest = s.writeSome(p) // the last segment takes more, however full the socket is
	}
	if len(rest) > 0 && claimTCPMemory(len(rest)) {
		if narrow := s.widen(); narrow != nil {
			rest = s.writeSome(rest)
			narrow()
			poll.Writable(s.fd) // which asks the kernel for a wake-up, as a send that fails does
		}
	}
	taken := int32(len(p) - len(rest))
	if s.spilled == 0 {
		s.queued = s.kernelQueue()
	} else if s.queued > 0 {
		s.queued += taken
	}
	s.spilled += taken
	return rest
}

// widen lifts both limits on what the socket takes. It returns the way back, or nil if there is none.
func (s *socket) widen() (narrow func()) {
	fd, option := s.fd, unix.SO_SNDBUFFORCE
	size, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
	lock, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK)
	if err != nil || s.narrow {
		return nil // before Linux 5.14, autotuning could not be turned on again
	}
	if unprivileged.Load() || unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, size/2+wideBuffer) != nil {
		unprivileged.Store(true)
		if option = unix.SO_SNDBUF; size > widestAllowed() {
			return nil
		}
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, size/2+wideBuffer)
	}
	unsent, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, math.MaxInt32)
	return func() { // these fail only for a bad descriptor
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsent)
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, size/2)
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, lock)
	}
}

// KeepNarrow is for tests of a host that widens no buffer, which a process of root's cannot otherwise meet.
func KeepNarrow(c net.Conn) { _ = c.(*Conn).do("set", func(s *socket) { s.narrow = true }) }

// lookAtBacklog brings the backlog up to date, since the kernel sends it without a word.
func (s *socket) lookAtBacklog() {
	if s.spilled > 0 {
		s.flush()
	}
}

// noteDelivery takes what the client has acknowledged since the last look off the backlog. Its last byte stays until the socket is
// writable. A full socket still takes bytes into its last segment, so a writer that was let in sooner would fill it without end.
func (s *socket) noteDelivery() {
	if s.spilled == 0 {
		return
	}
	before := s.queued
	s.queued = s.kernelQueue()
	left := max(min(s.spilled-max(before-s.queued, 0), s.queued), 1)
	if poll.Writable(s.fd) {
		left = 0
	}
	if left < s.spilled || s.queued < before {
		// Nothing wakes the library until the end, so it asks when that was.
		s.noteFlushed(int(s.spilled-left), time.Duration(s.tcpInfo().Last_data_sent)*time.Millisecond)
		s.spilled = left
	}
}

// kernelQueue counts the bytes, and the FIN, that the kernel has and the client has not acknowledged.
func (s *socket) kernelQueue() int32 {
	n, _ := unix.IoctlGetInt(s.fd, unix.SIOCOUTQ)
	return int32(n)
}
