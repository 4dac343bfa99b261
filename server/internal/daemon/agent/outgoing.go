package agent

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/kernel/repair"
)

// maxUnsent keeps snapshots out of the kernel's buffer, where no other message could pass them.
const maxUnsent = 64 << 10

// outgoing is the agent's connections to its peers. Only their sockets can tell
// a slow link, which is worth waiting for, from a target that has stopped.
type outgoing struct {
	dialer  wire.Dialer
	sockets sync.Map // by address, the latest syscall.RawConn
	link    linkTurns
}

func (o *outgoing) dial(ctx context.Context, addr string) (net.Conn, error) {
	if o.dialer != nil {
		return o.dialer(ctx, addr) // in memory, so never slow
	}
	c, err := (&net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		o.sockets.Store(addr, socket)
		return socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) // it only saves time
		})
	}}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	socket, err := c.(syscall.Conn).SyscallConn()
	return &sharingConn{Conn: c, socket: socket, all: o}, err
}

func (o *outgoing) backlog(to netip.Addr) repair.Backlog {
	if socket, ok := o.sockets.Load(netip.AddrPortFrom(to, wire.Port).String()); ok {
		return backlogOf(socket.(syscall.RawConn))
	}
	return repair.Backlog{}
}

func backlogOf(socket syscall.RawConn) (b repair.Backlog) {
	_ = socket.Control(func(fd uintptr) { b = repair.BacklogOf(int(fd)) }) // one that is closed has none
	return b
}

// watchLink returns a function that says whether, since its last call, the link has been what a peer is waiting for.
func (o *outgoing) watchLink(to netip.Addr) func() bool {
	var last repair.Backlog
	return func() bool {
		before := last
		last = o.backlog(to)
		return linkIsSlow(before, last)
	}
}

// linkIsSlow compares two looks at a socket. What is sent to a dead peer leaves the
// host and is not acknowledged. A stopped one's kernel acknowledges until its buffer
// is full, but its window shrinks by about as much, since nothing is read.
func linkIsSlow(before, after repair.Backlog) bool {
	arrived := int64(after.Acknowledged) - int64(before.Acknowledged)
	unread := int64(before.Window) - int64(after.Window)
	return before.Queued && after.Queued || before.Unsent && arrived > 0 && unread < arrived/2
}
