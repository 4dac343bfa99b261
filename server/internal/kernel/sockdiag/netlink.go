package sockdiag

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// A Conn sees the network namespace in which it was opened. It is safe for
// concurrent use, and serves one call at a time.
type Conn struct {
	sockets map[int]*nl.SocketHandle // just the one, as package nl wants it
	device  uint32

	listing sync.Mutex
	listers [len(datagramSizes)]*os.File
}

// Open connects to the kernel.
func Open() (*Conn, error) {
	c, err := OpenForLookups()
	if err != nil {
		return nil, err
	}
	for i := range c.listers {
		fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("opening sock_diag: %w", err), c.Close())
		}
		c.listers[i] = os.NewFile(uintptr(fd), "sock_diag")
	}
	return c, nil
}

// OpenForLookups returns a Conn that takes one descriptor where [Open] takes five. It cannot [Conn.List], which needs the rest.
func OpenForLookups() (*Conn, error) {
	socket, err := nl.Subscribe(unix.NETLINK_SOCK_DIAG) // to no group
	if err != nil {
		return nil, fmt.Errorf("opening sock_diag (the kernel needs CONFIG_INET_DIAG): %w", err)
	}
	return &Conn{sockets: map[int]*nl.SocketHandle{unix.NETLINK_SOCK_DIAG: {Socket: socket}}}, nil
}

// SetDevice has it find, by their addresses, the sockets that are bound to one
// device as well as those that are bound to none. No other call may be under way.
func (c *Conn) SetDevice(index uint32) { c.device = index }

// Close releases the connection.
func (c *Conn) Close() error {
	c.sockets[unix.NETLINK_SOCK_DIAG].Socket.Close()
	for _, l := range c.listers {
		_ = l.Close() // it may be nil
	}
	return nil
}

// exchange sends one request and passes each socket in the answer to visit.
func (c *Conn) exchange(kind, flags int, req request, visit func(reply)) error {
	var short error
	err := c.exchangeRaw(kind, flags, req.marshal(), func(data []byte) bool {
		var r reply
		if r, short = parseReply(data); short == nil {
			visit(r)
		}
		return short == nil
	})
	return cmp.Or(err, short)
}

func (c *Conn) exchangeRaw(kind, flags int, body []byte, visit func(reply []byte) (more bool)) error {
	req := nl.NewNetlinkRequest(kind, flags)
	req.Sockets = c.sockets
	req.AddRawData(body)
	return req.ExecuteIter(unix.NETLINK_SOCK_DIAG, 0, visit)
}

// readDump is exchange for a dump, through one buffer, so visit must not keep a reply's attributes. Package nl
// leaves 500 bytes of garbage for each socket, and a full gateway would collect twice as its drain began.
func (c *Conn) readDump(req request, visit func(reply)) error {
	handle := c.sockets[unix.NETLINK_SOCK_DIAG]
	ask := nl.NewNetlinkRequest(unix.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
	ask.AddRawData(req.marshal())
	ask.Seq = atomic.AddUint32(&handle.Seq, 1)
	handle.Socket.Lock()
	defer handle.Socket.Unlock()
	if err := handle.Socket.Send(ask); err != nil {
		return err
	}
	var short error
	for buf := make([]byte, nl.RECEIVE_BUFFER_SIZE); ; {
		n, err := unix.Read(handle.Socket.GetFd(), buf) // the kernel makes each datagram as the last is read
		if err != nil {
			return err
		}
		for m := range messagesIn(buf[:n]) {
			if m.Header.Seq != ask.Seq {
				continue
			} else if m.Header.Type == unix.NLMSG_DONE || m.Header.Type == unix.NLMSG_ERROR {
				return cmp.Or(errorIn(m), short)
			}
			r, err := parseReply(m.Data)
			if short = cmp.Or(short, err); short == nil {
				visit(r)
			}
		}
	}
}

// messagesIn takes a datagram of the kernel's.
func messagesIn(datagram []byte) iter.Seq[syscall.NetlinkMessage] {
	return func(visit func(syscall.NetlinkMessage) bool) {
		for rest := datagram; len(rest) >= unix.NLMSG_HDRLEN; {
			header := *(*syscall.NlMsghdr)(unsafe.Pointer(&rest[0]))
			length := min(max(int(header.Len), unix.NLMSG_HDRLEN), len(rest))
			if !visit(syscall.NetlinkMessage{Header: header, Data: rest[unix.NLMSG_HDRLEN:length]}) {
				return
			}
			rest = after(rest, length)
		}
	}
}

// after skips a message or an attribute, and its padding.
func after(data []byte, length int) []byte {
	return data[min((length+unix.NLMSG_ALIGNTO-1)&^(unix.NLMSG_ALIGNTO-1), len(data)):]
}
