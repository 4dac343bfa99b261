package firewall

import (
	"errors"
	"fmt"
	"os"

	"github.com/google/nftables"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// dial returns a connection on Lasting, or else on a socket of its own.
func (h *Holder) dial() (c *nftables.Conn, socket *netlink.Conn, err error) {
	c, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(s *netlink.Conn) error { socket = s; return nil }))
	if err != nil || h.Lasting == nil {
		return c, socket, err
	}
	if err := substitute(socket, int(h.Lasting.Fd())); err != nil {
		return nil, nil, errors.Join(err, c.CloseLasting())
	}
	return c, socket, nil
}

// substitute puts another socket behind a connection's descriptor, since package nftables takes none.
// Go's poller does not watch that one, and need not: netfilter has answered by the time a request is sent.
func substitute(socket *netlink.Conn, other int) error {
	for { // answers that an earlier user left unread would be taken for ours
		if _, _, err := unix.Recvfrom(other, make([]byte, 1), unix.MSG_DONTWAIT); errors.Is(err, unix.EAGAIN) {
			break
		} else if err != nil && !errors.Is(err, unix.ENOBUFS) {
			return os.NewSyscallError("recvfrom", err)
		}
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = unix.Dup3(other, int(fd), unix.O_CLOEXEC) })
	return errors.Join(closed, os.NewSyscallError("dup3", err))
}

// freeLasting removes a table that Lasting owns, which an earlier agent may have left.
func (h *Holder) freeLasting() error {
	if h.Lasting == nil || h.free {
		return nil
	}
	c, _, err := h.dial()
	if err != nil {
		return err
	}
	c.DelTable(&nftables.Table{Name: HeldTable, Family: nftables.TableFamilyINet})
	if err = c.Flush(); err != nil && !errors.Is(err, unix.ENOENT) {
		return errors.Join(fmt.Errorf("remove the table inet %s: %w", HeldTable, err), c.CloseLasting())
	}
	h.free = true
	return c.CloseLasting()
}
