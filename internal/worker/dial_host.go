//go:build linux

package worker

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/sockets"
	"github.com/tidewater/relay/internal/workerlink"
)

// connect opens a socket from the host's own address. Package net would drop what a backend has sent before a prompt reset.
func (l *Listener) connect(ctx context.Context, backend netip.AddrPort) (*socket, error) {
	fd, err := l.connectSocket(ctx, backend)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(backend), Err: err}
	}
	cookie, _ := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_COOKIE) // its client had one
	leg := newSocket(l, fd, cookie, backend, localAddr(fd))
	leg.fromHost = true
	return leg, nil
}

func (l *Listener) connectSocket(ctx context.Context, backend netip.AddrPort) (int, error) {
	domain, to := sockaddr(backend)
	fd, err := unix.Socket(domain, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	if err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	file := os.NewFile(uintptr(fd), "tcp")
	defer file.Close()
	if l.pairs {
		sockets.PrepareForPair(fd)
	}
	if err := unix.Connect(fd, to); err != nil && err != unix.EINPROGRESS { //nolint:errorlint // a bare errno
		return 0, os.NewSyscallError("connect", err)
	}
	if localAddr(fd) == backend { // the kernel has chosen the very port, on which nobody listens
		return 0, os.NewSyscallError("connect", unix.ECONNREFUSED)
	}
	defer context.AfterFunc(ctx, func() { _ = file.SetWriteDeadline(longAgo) })()
	raw, _ := file.SyscallConn() // fails only for a nil file
	waitErr := raw.Write(func(uintptr) (over bool) {
		over, err = sockets.Connected(fd)
		return over
	})
	if waitErr != nil {
		return 0, cmp.Or(ctx.Err(), waitErr)
	} else if err != nil {
		return 0, os.NewSyscallError("connect", err)
	}
	return workerlink.Duplicate(fd)
}

func localAddr(fd int) netip.AddrPort {
	own, _ := unix.Getsockname(fd) // fails only for a bad descriptor
	return addrPort(own)
}

func sockaddr(to netip.AddrPort) (domain int, _ unix.Sockaddr) {
	addr := to.Addr()
	if addr.Is4() {
		return unix.AF_INET, &unix.SockaddrInet4{Addr: addr.As4(), Port: int(to.Port())}
	}
	zone, err := strconv.Atoi(cmp.Or(addr.Zone(), "0"))
	if err != nil {
		if link, err := net.InterfaceByName(addr.Zone()); err == nil { // or connect says that the address is bad
			zone = link.Index
		}
	}
	return unix.AF_INET6, &unix.SockaddrInet6{Addr: addr.As16(), Port: int(to.Port()), ZoneId: uint32(zone)}
}
