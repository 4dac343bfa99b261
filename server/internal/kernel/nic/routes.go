package nic

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"sync"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// ErrOtherRoute marks a connection whose segments would not meet a link's programs as they are.
var ErrOtherRoute = errors.New("it would bypass the gate")

// Routes checks that connections leave by one link. The kernel answers without RTNL, so it is quick enough for a freeze.
// It is safe for concurrent use.
type Routes struct {
	link *unix.Ifreq

	mu               sync.Mutex
	fd               int
	requests, answer []byte
}

// OpenRoutes takes that link's name.
func OpenRoutes(link string) (*Routes, error) {
	request, err := unix.NewIfreq(link)
	if err != nil {
		return nil, fmt.Errorf("link %q: %w", link, err)
	}
	r := &Routes{link: request, answer: make([]byte, 16<<10)}
	if r.fd, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE); err != nil {
		return nil, fmt.Errorf("open a socket to look routes up with: %w", err)
	}
	if err := unix.IoctlIfreq(r.fd, unix.SIOCGIFINDEX, r.link); err != nil {
		return nil, errors.Join(fmt.Errorf("link %q: %w", link, err), r.Close())
	}
	return r, nil
}

// Close makes later checks fail.
func (r *Routes) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	fd := r.fd
	r.fd = -1
	return unix.Close(fd)
}

// Check returns an [ErrOtherRoute] if that user's TCP connection can leave by another link, or inside a tunnel
// that the route adds. With no route at all nothing leaves, and that is no error.
func (r *Routes) Check(local, remote netip.AddrPort, uid uint32) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	// The first answer is the path of the moment, and the second the whole route, whose other paths may be taken later.
	r.requests = appendRouteRequest(r.requests[:0], local, remote, uid, 0)
	r.requests = appendRouteRequest(r.requests, local, remote, uid, unix.RTM_F_FIB_MATCH)
	_, err := unix.Write(r.fd, r.requests) // the kernel has answered both when this returns
	var way string
	for range 2 { // even after a failure, or the next check would read this one's answer
		attrs, unread := r.readRoute()
		err, way = cmp.Or(err, unread), cmp.Or(way, r.otherWay(attrs))
	}
	if err != nil {
		return fmt.Errorf("look up the route from %v to %v: %w", local.Addr(), remote.Addr(), err)
	}
	if way != "" {
		return fmt.Errorf("%w: the route from %v to %v leads %s, and the gate is on %s", ErrOtherRoute, local.Addr(), remote.Addr(), way, r.link.Name())
	}
	return nil
}

// appendRouteRequest gives all that a policy rule or a choice of path goes by, for a socket with no mark.
// Package nl would allocate for each attribute, which took as long as the kernel does, for every leg that moved.
func appendRouteRequest(b []byte, local, remote netip.AddrPort, uid, flags uint32) []byte {
	native, start := binary.NativeEndian, len(b)
	family, bits := uint8(unix.AF_INET6), uint8(remote.Addr().BitLen())
	if remote.Addr().Is4() {
		family = unix.AF_INET
	}
	b = append(b, make([]byte, unix.SizeofNlMsghdr+unix.SizeofRtMsg)...)
	native.PutUint16(b[start+4:], unix.RTM_GETROUTE)
	native.PutUint16(b[start+6:], unix.NLM_F_REQUEST)
	copy(b[start+unix.SizeofNlMsghdr:], []byte{family, bits, bits})
	native.PutUint32(b[len(b)-4:], flags)

	add := func(kind uint16, value []byte) {
		b = native.AppendUint16(native.AppendUint16(b, uint16(unix.SizeofRtAttr+len(value))), kind)
		b = append(append(b, value...), make([]byte, -len(value)&3)...)
	}
	var room [4]byte
	add(unix.RTA_SRC, local.Addr().AsSlice())
	add(unix.RTA_DST, remote.Addr().AsSlice())
	add(unix.RTA_IP_PROTO, []byte{unix.IPPROTO_TCP})
	add(unix.RTA_SPORT, binary.BigEndian.AppendUint16(room[:0], local.Port()))
	add(unix.RTA_DPORT, binary.BigEndian.AppendUint16(room[:0], remote.Port()))
	add(unix.RTA_UID, native.AppendUint32(room[:0], uid))
	native.PutUint32(b[start:], uint32(len(b)-start))
	return b
}

// readRoute returns a route's attributes, or none if there is no route.
func (r *Routes) readRoute() (attrs []byte, _ error) {
	n, err := unix.Read(r.fd, r.answer)
	if err != nil {
		return nil, err
	}
	body := r.answer[unix.SizeofNlMsghdr:n]
	if binary.NativeEndian.Uint16(r.answer[4:]) != unix.NLMSG_ERROR {
		return body[unix.SizeofRtMsg:], nil
	}
	switch errno := unix.Errno(-int32(binary.NativeEndian.Uint32(body))); errno {
	case unix.ENETUNREACH, unix.EHOSTUNREACH, unix.EACCES, unix.EINVAL: // the last two are for "prohibit" and "blackhole"
		return nil, nil
	default:
		return nil, errno
	}
}

// otherWay describes the first path of a route that is not plainly by the link, if it has one.
func (r *Routes) otherWay(attrs []byte) (way string) {
	for way == "" && len(attrs) >= unix.SizeofRtAttr { // they are the kernel's
		size, kind := int(binary.NativeEndian.Uint16(attrs)), binary.NativeEndian.Uint16(attrs[2:])
		value := attrs[unix.SizeofRtAttr:size]
		switch attrs = attrs[min((size+3)&^3, len(attrs)):]; kind {
		case unix.RTA_OIF:
			way = r.otherLink(binary.NativeEndian.Uint32(value))
		case unix.RTA_ENCAP_TYPE:
			way = "into a tunnel"
		case unix.RTA_MULTIPATH:
			for hops := value; way == "" && len(hops) >= unix.SizeofRtNexthop; {
				hop := nl.DeserializeRtNexthop(hops)
				if way = r.otherLink(uint32(hop.Ifindex)); way == "" {
					way = r.otherWay(hops[unix.SizeofRtNexthop:hop.RtNexthop.Len])
				}
				hops = hops[hop.RtNexthop.Len:]
			}
		}
	}
	return way
}

func (r *Routes) otherLink(index uint32) string {
	if index == r.link.Uint32() {
		return ""
	}
	other, _ := unix.NewIfreq("") // which is not too long
	if other.SetUint32(index); unix.IoctlIfreq(r.fd, unix.SIOCGIFNAME, other) != nil {
		return fmt.Sprint("by link ", index)
	}
	return "by " + other.Name()
}
