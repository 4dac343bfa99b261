package sockdiag

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

// A Victim is a socket that has been picked to be destroyed.
type Victim struct {
	// Cookie is its SO_COOKIE, or zero unless some process has a descriptor for it.
	// Such a process can hold the socket's lock, and Destroy then waits for as long as it likes.
	Cookie uint64
	UID    uint32
	// HasLastInput says that its peer has ended its stream, and that some of that is unread.
	HasLastInput bool
	// Destroy ends this socket, and never a later one that has its addresses. Call it in the socket's network namespace.
	Destroy func() error
}

// Destroy ends a connection's socket, if it has one. A connected socket sends a
// reset as it goes.
func (c *Conn) Destroy(local, remote netip.AddrPort) error {
	req, found, err := c.aim(local, remote)
	if err != nil || found.State == None {
		return err
	}
	return c.destroy(req)
}

// Pick is the half of [Conn.Destroy] that never waits for a socket's lock.
func (c *Conn) Pick(local, remote netip.AddrPort) (Victim, error) {
	req, found, err := c.aim(local, remote)
	switch {
	case err != nil || found.State == None:
		return Victim{Destroy: func() error { return nil }}, err
	case found.inode == 0:
		return Victim{HasLastInput: found.lastInput, Destroy: func() error { return c.destroy(req) }}, nil
	}
	return Victim{Cookie: found.soCookie(), UID: found.UID, HasLastInput: found.lastInput, Destroy: func() error { return c.destroyApart(req) }}, nil
}

// aim returns a request for just this socket. If that ends first, the 4-tuple
// leads to the listener. The cookie makes the kernel spare it.
func (c *Conn) aim(local, remote netip.AddrPort) (req request, found reply, err error) {
	req = c.requestFor(local, remote)
	found, err = c.find(req)
	req.ID.Cookie = found.cookie
	return req, found, err
}

// destroyApart leaves c free for other calls, unless the process has no descriptor to spare.
func (c *Conn) destroyApart(req request) error {
	apart, err := OpenForLookups()
	if err != nil {
		return c.destroy(req)
	}
	defer apart.Close()
	return apart.destroy(req)
}

func (c *Conn) destroy(req request) error {
	err := c.exchange(unix.SOCK_DESTROY, unix.NLM_F_ACK, req, nil)
	if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ESTALE) {
		id := req.ID
		return fmt.Errorf("destroying socket %v-%v: %w",
			addrPort(req.Family, id.Local, id.LocalPort), addrPort(req.Family, id.Remote, id.RemotePort), err)
	}
	return nil
}
