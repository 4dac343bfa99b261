package nic

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// A segment whose next hop has no known address never reaches the gate. TCP counts it as lost, or hears that its client is
// unreachable, so a pulled cable would end idle and half-open connections. But Linux uses an old address for as long as it is asking again.

// resolicits are a second apart, and broadcast, so a new address is still found. They last as long as TCP retransmits.
const resolicits = "1000"

// Neighbours has a device keep its neighbours' addresses while it cannot reach them.
type Neighbours struct {
	Link int

	routers        map[family][]net.IP // the default ones on this link
	listed         time.Time
	carrierChanges uint32
	wasCutOff      bool
}

type family struct {
	number        int
	ip, discovery string // as in its sysctls
}

var families = []family{{netlink.FAMILY_V4, "ipv4", "arp"}, {netlink.FAMILY_V6, "ipv6", "ndisc"}}

// listRoutesEvery is long, since a host may have very many.
const listRoutesEvery = time.Minute

// Tend should be called every second. cutOff says that the host has heard nothing from the fleet lately.
func (n *Neighbours) Tend(cutOff bool) error {
	device, changes, err := readCarrier(n.Link)
	if err != nil {
		return fmt.Errorf("link %d: %w", n.Link, err)
	}
	if err := n.listRouters(); err != nil {
		return fmt.Errorf("list routes: %w", err)
	}
	if changes != n.carrierChanges { // the cable may now lead to another router
		n.carrierChanges, err = changes, doubtNeighbours(n.Link)
	}
	for _, f := range families {
		patient, asking := n.mayWaitFor(n.routers[f], cutOff)
		was, now := "0", resolicits
		if !patient {
			was, now = now, was
		}
		err = errors.Join(err, asking,
			swapSysctl(f.ip+"/conf/"+device+"/"+f.discovery+"_evict_nocarrier", "1", "0"),
			swapSysctl(f.ip+"/neigh/"+device+"/mcast_resolicit", was, now))
	}
	n.wasCutOff = cutOff
	return err
}

// mayWaitFor is true of several routers only while none answers, since Linux turns to another when it gives up on one.
func (n *Neighbours) mayWaitFor(routers []net.IP, cutOff bool) (bool, error) {
	if len(routers) < 2 || !cutOff {
		return len(routers) < 2, nil
	}
	known, err := listNeighbours(n.Link)
	if err != nil {
		return false, err
	}
	answered := false
	for _, r := range routers {
		entry := netlink.Neigh{LinkIndex: n.Link, IP: r}
		if at := slices.IndexFunc(known, func(k netlink.Neigh) bool { return k.IP.Equal(r) }); at >= 0 {
			entry = known[at]
		}
		// One that is reachable has answered since the last call asked it. A permanent one cannot be asked.
		answered = answered || n.wasCutOff && entry.State == netlink.NUD_REACHABLE || entry.State&(netlink.NUD_PERMANENT|netlink.NUD_NOARP) != 0
		err = errors.Join(err, ask(entry))
	}
	return !answered, err
}

func listNeighbours(link int) ([]netlink.Neigh, error) {
	return Whole(func() ([]netlink.Neigh, error) { return netlink.NeighList(link, netlink.FAMILY_ALL) })
}

func doubtNeighbours(link int) error {
	known, err := listNeighbours(link)
	for _, entry := range known {
		if entry.State == netlink.NUD_REACHABLE { // Linux doubts the others by itself
			err = errors.Join(err, ask(entry))
		}
	}
	return err
}

// ask has Linux ask for a neighbour now, and keep whatever address it has meanwhile.
func ask(entry netlink.Neigh) error {
	request := netlink.Neigh{LinkIndex: entry.LinkIndex, IP: entry.IP, Flags: entry.Flags}
	if entry.Flags&^netlink.NTF_ROUTER != 0 || entry.FlagsExt != 0 {
		return nil // other software looks after it
	}
	switch entry.State {
	case netlink.NUD_REACHABLE, netlink.NUD_STALE, netlink.NUD_DELAY:
		request.State = netlink.NUD_PROBE
	case netlink.NUD_NONE, netlink.NUD_FAILED:
		request.Flags = netlink.NTF_USE
	default:
		return nil
	}
	if err := netlink.NeighSet(&request); err != nil {
		return fmt.Errorf("ask for the neighbour %v: %w", entry.IP, err)
	}
	return nil
}

// readCarrier also returns the device's name. Package netlink does not give the count.
func readCarrier(link int) (device string, changes uint32, _ error) {
	request, which := nl.NewNetlinkRequest(unix.RTM_GETLINK, unix.NLM_F_ACK), nl.NewIfInfomsg(unix.AF_UNSPEC)
	which.Index = int32(link)
	request.AddData(which)
	replies, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
	if len(replies) == 0 {
		return "", 0, cmp.Or(err, error(unix.ENODEV))
	}
	attributes, err := nl.ParseRouteAttr(replies[0][unix.SizeofIfInfomsg:])
	for _, a := range attributes {
		switch a.Attr.Type {
		case unix.IFLA_IFNAME:
			device = unix.ByteSliceToString(a.Value)
		case unix.IFLA_CARRIER_CHANGES:
			changes = binary.NativeEndian.Uint32(a.Value)
		}
	}
	return device, changes, err
}

func (n *Neighbours) listRouters() (err error) {
	if n.routers != nil && time.Since(n.listed) < listRoutesEvery {
		return nil
	}
	routers := map[family][]net.IP{}
	for _, f := range families {
		if routers[f], err = Whole(func() ([]net.IP, error) { return defaultRouters(n.Link, f.number) }); err != nil {
			return err
		}
	}
	n.routers, n.listed = routers, time.Now()
	return nil
}

func defaultRouters(link, family int) (routers []net.IP, err error) {
	err = netlink.RouteListFilteredIter(family, &netlink.Route{}, netlink.RT_FILTER_DST, func(r netlink.Route) bool {
		for _, hop := range append(r.MultiPath, &netlink.NexthopInfo{LinkIndex: r.LinkIndex, Gw: r.Gw, Via: r.Via}) {
			addr := hop.Gw
			if via, ok := hop.Via.(*netlink.Via); ok {
				addr = via.Addr
			}
			if hop.LinkIndex == link && addr != nil && !slices.ContainsFunc(routers, addr.Equal) {
				routers = append(routers, addr)
			}
		}
		return true
	})
	return routers, err
}

// swapSysctl leaves any other value, which is an operator's. A host may have no IPv6.
func swapSysctl(name, was, now string) error {
	path := "/proc/sys/net/" + name
	value, err := os.ReadFile(path)
	if err == nil && strings.TrimSpace(string(value)) == was {
		err = os.WriteFile(path, []byte(now), 0)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
