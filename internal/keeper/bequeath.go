//go:build linux

package keeper

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"

	wl "github.com/tidewater/relay/internal/workerlink"
)

// bequestPatience matters only if the kernel has no room. It is well within what a stopping agent waits.
const bequestPatience = 2 * time.Second

// bequeath does what the worker did: it sends copies on a link, and ends it.
// Nobody is reading, so the kernel holds them all until the next agent does.
func (l *listener) bequeath() error {
	if l.Next == "" {
		return errors.New("nothing holds them for the next agent")
	}
	table, err := NewTable()
	if err != nil {
		return err
	}
	defer wl.CloseDescriptor(table.fd)
	c, err := net.DialUnix("unix", nil, &net.UnixAddr{Net: "unix", Name: l.Next})
	if err != nil {
		return err
	}
	defer c.Close()
	_ = c.SetWriteDeadline(time.Now().Add(bequestPatience))
	_ = c.SetWriteBuffer(2 * maxBytes)
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 2*maxBytes) })
	}

	if err := wl.SendFirst(c, &wl.Message{Body: &wl.Message_Keep{Keep: l.keep}}, table.fd); err != nil {
		return err
	}
	if l.beacon != wl.NoFD {
		if err := wl.SendFirst(c, &wl.Message{Body: &wl.Message_Lit{Lit: &wl.Lit{}}}, l.beacon); err != nil {
			return err
		}
	}
	row := uint32(0)
	for cookie, s := range l.sockets {
		s.Row, row = row, row+1
		err := table.Write(s.Row, Row{
			Held: true, Suspended: s.suspended, Epoch: s.Opened.GetEpoch(), Handoff: s.Handoff,
			Unflushed: uint32(len(s.Cargo.GetUnflushed())), Failure: s.Cargo.GetFailure(),
		})
		if err == nil {
			err = wl.SendFirst(c, &wl.Message{Body: &wl.Message_Copy{Copy: s.Copy}}, s.fd)
		}
		if err != nil {
			return err
		}
		l.drop(cookie)
	}
	return nil
}
