package balancer

import (
	"errors"
	"net/netip"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// The netlink library does not know nexthop objects, so these build its requests by hand.

const (
	rtaNexthopID = 30 // RTA_NH_ID
	upsert       = unix.NLM_F_CREATE | unix.NLM_F_REPLACE | unix.NLM_F_ACK
)

// A header is struct nhmsg, of which only the family matters here.
type header [8]byte

func (h header) Len() int          { return len(h) }
func (h header) Serialize() []byte { return h[:] }

func nexthopRequest(verb, flags int, family byte, id uint32) *nl.NetlinkRequest {
	r := nl.NewNetlinkRequest(verb, flags)
	r.AddData(header{family})
	r.AddData(nl.NewRtAttr(unix.NHA_ID, nl.Uint32Attr(id)))
	return r
}

func putNexthop(family byte, id uint32, attrs ...*nl.RtAttr) error {
	r := nexthopRequest(unix.RTM_NEWNEXTHOP, upsert, family, id)
	for _, attr := range attrs {
		r.AddData(attr)
	}
	_, err := r.Execute(unix.NETLINK_ROUTE, 0)
	return err
}

// nexthopAttr returns nil if there is no such nexthop, or it has no such attribute.
func nexthopAttr(id uint32, attr uint16) ([]byte, error) {
	replies, err := nexthopRequest(unix.RTM_GETNEXTHOP, 0, unix.AF_UNSPEC, id).Execute(unix.NETLINK_ROUTE, unix.RTM_NEWNEXTHOP)
	if errors.Is(err, unix.ENOENT) {
		return nil, nil
	} else if err != nil || len(replies) == 0 {
		return nil, err
	}
	attrs, err := nl.ParseRouteAttrAsMap(replies[0][len(header{}):])
	return attrs[attr].Value, err
}

func putRoute(to netip.Prefix, nexthop uint32) error {
	route := nl.NewRtMsg()
	route.Family, route.Dst_len, route.Protocol = unix.AF_INET6, uint8(to.Bits()), unix.RTPROT_STATIC
	if to.Addr().Is4() {
		route.Family = unix.AF_INET
	}
	r := nl.NewNetlinkRequest(unix.RTM_NEWROUTE, upsert)
	r.AddData(route)
	r.AddData(nl.NewRtAttr(unix.RTA_DST, to.Addr().AsSlice()))
	r.AddData(nl.NewRtAttr(rtaNexthopID, nl.Uint32Attr(nexthop)))
	_, err := r.Execute(unix.NETLINK_ROUTE, 0)
	return err
}
