package nic

import (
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

	mu     sync.Mutex
	fd     int
	answer []byte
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
	for _, flags := range []uint32{0, unix.RTM_F_FIB_MATCH} {
		attrs, err := r.ask(routeRequest(local, remote, uid, flags))
		if err != nil {
			return fmt.Errorf("look up the route from %v to %v: %w", local.Addr(), remote.Addr(), err)
		}
		if way := r.otherWay(attrs); way != "" {
			return fmt.Errorf("%w: the route from %v to %v leads %s, and the gate is on %s", ErrOtherRoute, local.Addr(), remote.Addr(), way, r.link.Name())
		}
	}
	return nil
}

// routeRequest has all that a policy rule or a choice of path goes by, for a socket with no mark.
func routeRequest(local, remote netip.AddrPort, uid, flags uint32) []byte {
	bits := uint8(remote.Addr().BitLen())
	header := &nl.RtMsg{RtMsg: unix.RtMsg{Family: unix.AF_INET6, Dst_len: bits, Src_len: bits, Flags: flags}}
	if remote.Addr().Is4() {
		header.Family = unix.AF_INET
	}
	request := nl.NewNetlinkRequest(unix.RTM_GETROUTE, 0)
	request.AddData(header)
	request.AddData(nl.NewRtAttr(unix.RTA_SRC, local.Addr().AsSlice()))
	request.AddData(nl.NewRtAttr(unix.RTA_DST, remote.Addr().AsSlice()))
	request.AddData(nl.NewRtAttr(unix.RTA_IP_PROTO, []byte{unix.IPPROTO_TCP}))
	request.AddData(nl.NewRtAttr(unix.RTA_SPORT, nl.BEUint16Attr(local.Port())))
	request.AddData(nl.NewRtAttr(unix.RTA_DPORT, nl.BEUint16Attr(remote.Port())))
	request.AddData(nl.NewRtAttr(unix.RTA_UID, nl.Uint32Attr(uid)))
	return request.Serialize()
}

// ask returns a route's attributes, or none if there is no route. The kernel has answered when the write returns.
func (r *Routes) ask(request []byte) (attrs []byte, _ error) {
	if _, err := unix.Write(r.fd, request); err != nil {
		return nil, err
	}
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
	parsed, _ := nl.ParseRouteAttr(attrs) // they are the kernel's
	for i := 0; way == "" && i < len(parsed); i++ {
		switch a := parsed[i]; a.Attr.Type {
		case unix.RTA_OIF:
			way = r.otherLink(binary.NativeEndian.Uint32(a.Value))
		case unix.RTA_ENCAP_TYPE:
			way = "into a tunnel"
		case unix.RTA_MULTIPATH:
			for hops := a.Value; way == "" && len(hops) >= unix.SizeofRtNexthop; {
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
