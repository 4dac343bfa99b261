package repair

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The queue that a socket in repair mode reads, writes and numbers.
const (
	noQueue = iota
	receiveQueue
	sendQueue
)

// A socket makes system calls on a descriptor until one fails. From then on
// its methods do nothing and return zeros, so a long sequence of calls needs
// one check, at the end.
type socket struct {
	fd  int
	err error
	// unshared says that no other process has had the socket, so none can keep its lock.
	unshared bool
}

func (s *socket) check(doing string, err error) {
	if err != nil && s.err == nil {
		s.err = fmt.Errorf("%s: %w", doing, err)
	}
}

// A sockopt names a socket option.
type sockopt struct {
	level, name int
	label       string
}

var (
	tcpRepair        = sockopt{unix.SOL_TCP, unix.TCP_REPAIR, "TCP_REPAIR"}
	tcpRepairQueue   = sockopt{unix.SOL_TCP, unix.TCP_REPAIR_QUEUE, "TCP_REPAIR_QUEUE"}
	tcpRepairOptions = sockopt{unix.SOL_TCP, unix.TCP_REPAIR_OPTIONS, "TCP_REPAIR_OPTIONS"}
	tcpRepairWindow  = sockopt{unix.SOL_TCP, unix.TCP_REPAIR_WINDOW, "TCP_REPAIR_WINDOW"}
	tcpQueueSeq      = sockopt{unix.SOL_TCP, unix.TCP_QUEUE_SEQ, "TCP_QUEUE_SEQ"}
	tcpTimestamp     = sockopt{unix.SOL_TCP, unix.TCP_TIMESTAMP, "TCP_TIMESTAMP"}
	tcpInfo          = sockopt{unix.SOL_TCP, unix.TCP_INFO, "TCP_INFO"}
	tcpMaxSeg        = sockopt{unix.SOL_TCP, unix.TCP_MAXSEG, "TCP_MAXSEG"}
	tcpWindowClamp   = sockopt{unix.SOL_TCP, unix.TCP_WINDOW_CLAMP, "TCP_WINDOW_CLAMP"}
	tcpCongestion    = sockopt{unix.SOL_TCP, unix.TCP_CONGESTION, "TCP_CONGESTION"}
	tcpCCInfo        = sockopt{unix.SOL_TCP, unix.TCP_CC_INFO, "TCP_CC_INFO"}
	tcpULP           = sockopt{unix.SOL_TCP, unix.TCP_ULP, "TCP_ULP"}
	tcpCork          = sockopt{unix.SOL_TCP, unix.TCP_CORK, "TCP_CORK"}
	tcpNotSentLowat  = sockopt{unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT, "TCP_NOTSENT_LOWAT"}
	tcpUserTimeout   = sockopt{unix.SOL_TCP, unix.TCP_USER_TIMEOUT, "TCP_USER_TIMEOUT"}
	soKeepAlive      = sockopt{unix.SOL_SOCKET, unix.SO_KEEPALIVE, "SO_KEEPALIVE"}
	soProtocol       = sockopt{unix.SOL_SOCKET, unix.SO_PROTOCOL, "SO_PROTOCOL"}
	soDomain         = sockopt{unix.SOL_SOCKET, unix.SO_DOMAIN, "SO_DOMAIN"}
	soCookie         = sockopt{unix.SOL_SOCKET, unix.SO_COOKIE, "SO_COOKIE"}
	soMemInfo        = sockopt{unix.SOL_SOCKET, unix.SO_MEMINFO, "SO_MEMINFO"}
	soReuseAddr      = sockopt{unix.SOL_SOCKET, unix.SO_REUSEADDR, "SO_REUSEADDR"}
	soLinger         = sockopt{unix.SOL_SOCKET, unix.SO_LINGER, "SO_LINGER"}
	soPeekOff        = sockopt{unix.SOL_SOCKET, unix.SO_PEEK_OFF, "SO_PEEK_OFF"}
	soOOBInline      = sockopt{unix.SOL_SOCKET, unix.SO_OOBINLINE, "SO_OOBINLINE"}
	soBoundDevice    = sockopt{unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, "SO_BINDTOIFINDEX"}
	soMaxPacingRate  = sockopt{unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, "SO_MAX_PACING_RATE"}
	soBufLock        = sockopt{unix.SOL_SOCKET, unix.SO_BUF_LOCK, "SO_BUF_LOCK"}
	soSndBuf         = sockopt{unix.SOL_SOCKET, unix.SO_SNDBUF, "SO_SNDBUF"}
	soRcvBuf         = sockopt{unix.SOL_SOCKET, unix.SO_RCVBUF, "SO_RCVBUF"}
	soSndBufForce    = sockopt{unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, "SO_SNDBUFFORCE"}
	soRcvBufForce    = sockopt{unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, "SO_RCVBUFFORCE"}
)

// read fills buf with an option's value and returns the part used. Whoever shares a socket can keep its
// lock, so every call on a shared one tells the scheduler. One that did not would stop the whole process
// at its next garbage collection.
func (s *socket) read(o sockopt, buf []byte) []byte {
	if s.err != nil {
		return nil
	}
	size := uint32(len(buf))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), uintptr(o.level), uintptr(o.name),
		uintptr(unsafe.Pointer(unsafe.SliceData(buf))), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		s.check("reading "+o.label, errno)
		return nil
	}
	return buf[:size]
}

func (s *socket) write(o sockopt, value []byte) {
	if s.err != nil {
		return
	}
	var errno unix.Errno
	if at := unsafe.Pointer(unsafe.SliceData(value)); s.unshared {
		_, _, errno = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(s.fd), uintptr(o.level), uintptr(o.name), uintptr(at), uintptr(len(value)), 0)
	} else {
		_, _, errno = unix.Syscall6(unix.SYS_SETSOCKOPT, uintptr(s.fd), uintptr(o.level), uintptr(o.name), uintptr(at), uintptr(len(value)), 0)
	}
	if errno != 0 {
		s.check("setting "+o.label, errno)
	}
}

func bytesOf[T any](v *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }

func (s *socket) get(o sockopt) (value uint32) {
	s.read(o, bytesOf(&value))
	return value
}

func (s *socket) set(o sockopt, value uint32) { s.write(o, bytesOf(&value)) }

// tryWrite reports whether the kernel took a value. If not, that is no failure.
func (s *socket) tryWrite(o sockopt, value []byte) bool {
	trial := socket{fd: s.fd, err: s.err} // it may wait for a module
	trial.write(o, value)
	return trial.err == nil
}

// putBack sets an option even after a failure.
func (s *socket) putBack(o sockopt, value uint32) {
	fresh := socket{fd: s.fd}
	fresh.set(o, value)
	s.check("putting an option back", fresh.err)
}

// has reports whether the kernel has an option for this socket.
func (s *socket) has(o sockopt) bool {
	trial := socket{fd: s.fd}
	trial.get(o)
	return !unsupported(trial.err)
}

func unsupported(err error) bool {
	return errors.Is(err, unix.ENOPROTOOPT) || errors.Is(err, unix.EOPNOTSUPP)
}

func (s *socket) getString(o sockopt) string {
	var name [16]byte
	return unix.ByteSliceToString(s.read(o, name[:]))
}

func (s *socket) ioctl(request uint) uint32 {
	if s.err != nil {
		return 0
	}
	var n uint32
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(s.fd), uintptr(request), uintptr(unsafe.Pointer(&n))); errno != 0 {
		s.check("measuring a queue", errno)
	}
	return n
}

func (s *socket) enterRepair() { s.set(tcpRepair, unix.TCP_REPAIR_ON) }

// leaveRepair sends nothing. The kernel clears SO_REUSEADDR here, which would
// keep a new listener off the port.
func (s *socket) leaveRepair() {
	off := int32(unix.TCP_REPAIR_OFF_NO_WP)
	s.write(tcpRepair, bytesOf(&off))
	s.set(soReuseAddr, 1)
}

// queueEnd selects a queue and returns the sequence number just past it.
func (s *socket) queueEnd(queue uint32) uint32 {
	s.set(tcpRepairQueue, queue)
	return s.get(tcpQueueSeq)
}

func (s *socket) ends() (local, remote netip.AddrPort) {
	own, peer := s.address(unix.SYS_GETSOCKNAME, "reading the local address"), s.address(unix.SYS_GETPEERNAME, "reading the peer's address")
	return fromSockaddr(&own), fromSockaddr(&peer)
}

// address makes one system call where package unix would make two.
func (s *socket) address(call uintptr, doing string) (sa unix.RawSockaddrInet6) {
	if s.err != nil {
		return sa
	}
	size := uint32(unix.SizeofSockaddrInet6)
	switch _, _, errno := unix.Syscall(call, uintptr(s.fd), uintptr(unsafe.Pointer(&sa)), uintptr(unsafe.Pointer(&size))); errno {
	case 0:
	case unix.ENOTCONN:
		s.check(doing, ErrClosed)
	default:
		s.check(doing, errno)
	}
	return sa
}

// fromSockaddr reads either family's.
func fromSockaddr(sa *unix.RawSockaddrInet6) netip.AddrPort {
	port := binary.BigEndian.Uint16(bytesOf(&sa.Port))
	switch sa.Family {
	case unix.AF_INET:
		return netip.AddrPortFrom(netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(sa)).Addr), port)
	case unix.AF_INET6:
		return netip.AddrPortFrom(netip.AddrFrom16(sa.Addr).Unmap(), port)
	}
	return netip.AddrPort{}
}

func toSockaddr(a netip.AddrPort) unix.Sockaddr {
	if a.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
	}
	return &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
}

func domainOf(a netip.Addr) int {
	if a.Is4() {
		return unix.AF_INET
	}
	return unix.AF_INET6
}

func newSocket(domain int) *socket {
	fd, err := unix.Socket(domain, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	s := &socket{fd: fd}
	s.check("opening a socket", err)
	return s
}
