// Package sockdiag asks the kernel which TCP sockets exist, including those
// that no descriptor names: handshakes, orphans and TIME_WAIT.
//
// Addresses are never in their IPv6-mapped form. An IPv4 connection is found
// whichever family its socket has.
package sockdiag

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

// A State says what kind of socket holds a 4-tuple.
type State uint8

const (
	None      State = iota // no socket, or only a listener
	SynRecv                // a handshake that awaits its last ACK, or a dial that awaits its answer
	TimeWait               // both ends have closed
	Spent                  // it has no descriptor and its FIN is acknowledged, but the peer has not closed
	Connected              // any other state, with or without a descriptor
)

func (s State) String() string {
	return [...]string{"none", "syn-recv", "time-wait", "spent", "connected"}[s]
}

// A Socket is one end of a connection.
type Socket struct {
	Local, Remote netip.AddrPort
	State         State
	UID           uint32 // its owner; zero if no process has a descriptor for it
}

// Lookup returns the state of one connection, in constant time.
func (c *Conn) Lookup(local, remote netip.AddrPort) (State, error) {
	found, err := c.find(c.requestFor(local, remote))
	return found.State, err
}

// Observe is Lookup, but also returns how much a connection that has been closed has yet to deliver. That can only fall.
// It is zero if some process has a descriptor, or nobody has accepted it.
func (c *Conn) Observe(local, remote netip.AddrPort) (_ State, undelivered uint32, _ error) {
	found, err := c.find(c.requestFor(local, remote))
	return found.State, found.undelivered, err
}

// SignedWithMD5 reports whether a connection's socket has a TCP MD5 key. The
// kernel tells only callers with CAP_NET_ADMIN.
func (c *Conn) SignedWithMD5(local, remote netip.AddrPort) (bool, error) {
	req := c.requestFor(local, remote)
	req.Extensions = withDetails
	found, err := c.find(req)
	return found.hasAny(md5Attribute), err
}

// Unread returns how many sequence numbers a connection has received in order
// and its application has not read. Unlike SIOCINQ, it counts a FIN and does not
// stop at an urgent byte. device is the one that the socket is bound to, or zero.
func (c *Conn) Unread(local, remote netip.AddrPort, device uint32) (uint32, error) {
	req := c.requestFor(local, remote)
	req.ID.Interface = device
	found, err := c.find(req)
	if err == nil && found.State != Connected {
		err = fmt.Errorf("looking up socket %v-%v: %w", local, remote, unix.ENOENT)
	}
	return found.unread, err
}

// Unanswered returns the connections that wait for their peers to acknowledge data or a probe.
func (c *Conn) Unanswered() (sockets []Socket, err error) {
	err = c.dump(established, func(r reply) {
		if r.State == Connected && r.unanswered {
			sockets = append(sockets, r.Socket)
		}
	})
	return sockets, err
}

// ListExtended visits the connections that have TCP MD5 keys, or an upper-layer protocol such as kTLS.
// The kernel tells only callers with CAP_NET_ADMIN, and takes each socket's lock.
func (c *Conn) ListExtended(visit func(s Socket, md5 bool)) error {
	return c.dumpWith(withDetails, established, func(r reply) {
		if r.hasAny(md5Attribute, ulpAttribute) {
			visit(r.Socket, r.hasAny(md5Attribute))
		}
	})
}

// An AcceptQueue is that of one listener.
type AcceptQueue struct {
	Inode   uint32
	Local   netip.AddrPort
	Clients int
}

// AwaitingAccept returns the accept queues that are not empty.
func (c *Conn) AwaitingAccept() (queues []AcceptQueue, err error) {
	err = c.dump(1<<unix.BPF_TCP_LISTEN, func(r reply) {
		if r.unread > 0 {
			queues = append(queues, AcceptQueue{r.inode, r.Local, int(r.unread)})
		}
	})
	return queues, err
}

// ListenerAddrs returns the address of each listening socket.
func (c *Conn) ListenerAddrs() (addrs []netip.AddrPort, err error) {
	err = c.dump(1<<unix.BPF_TCP_LISTEN, func(r reply) { addrs = append(addrs, r.Local) })
	return addrs, err
}

// Listeners returns the port of each listening socket, by its inode.
func (c *Conn) Listeners() (map[uint32]uint16, error) {
	ports := map[uint32]uint16{}
	return ports, c.dump(1<<unix.BPF_TCP_LISTEN, func(r reply) { ports[r.inode] = r.Local.Port() })
}

func (c *Conn) dump(states uint32, visit func(reply)) error { return c.dumpWith(0, states, visit) }

func (c *Conn) dumpWith(extensions uint8, states uint32, visit func(reply)) error {
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		req := newRequest(family)
		req.States, req.Extensions = states, extensions
		if err := c.readDump(req, visit); err != nil {
			return fmt.Errorf("listing sockets: %w", err)
		}
	}
	return nil
}

// ProbeDestroy checks that the kernel would destroy a socket, by asking it for one that cannot exist.
func (c *Conn) ProbeDestroy() error {
	nowhere := netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
	if err := c.exchange(unix.SOCK_DESTROY, unix.NLM_F_ACK, c.requestFor(nowhere, nowhere), nil); !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("destroying sockets: %w", err)
	}
	return nil
}

func (c *Conn) find(req request) (found reply, err error) {
	err = c.exchange(unix.SOCK_DIAG_BY_FAMILY, 0, req, func(r reply) { found = r })
	if err != nil && !errors.Is(err, unix.ENOENT) {
		id := req.ID
		return reply{}, fmt.Errorf("looking up socket %v-%v: %w",
			addrPort(req.Family, id.Local, id.LocalPort), addrPort(req.Family, id.Remote, id.RemotePort), err)
	}
	return found, nil
}
