package nic

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/vishvananda/netlink"
)

// A segment whose next hop has no known address never reaches the gate. TCP counts it as lost, or hears that its client is
// unreachable, so a pulled cable would end idle and half-open connections. But Linux uses an old address for as long as it is asking again.

// resolicits are a second apart, and broadcast, so a new address is still found. They last as long as TCP retransmits.
const resolicits = "1000"

// KeepNeighbours has a device keep its neighbours' addresses while it cannot reach them.
// With several default routers it does so only briefly, since Linux turns to another when it gives up on one.
func KeepNeighbours(index int) error {
	link, err := netlink.LinkByIndex(index)
	if err != nil {
		return fmt.Errorf("link %d: %w", index, err)
	}
	name := link.Attrs().Name
	return errors.Join(keepNeighbours(name, netlink.FAMILY_V4, "ipv4", "arp"), keepNeighbours(name, netlink.FAMILY_V6, "ipv6", "ndisc"))
}

func keepNeighbours(device string, family int, ip, discovery string) error {
	routers, err := defaultRouters(family)
	if err != nil {
		return fmt.Errorf("list routes: %w", err)
	}
	was, now := "0", resolicits
	if routers > 1 {
		was, now = now, was
	}
	return errors.Join(
		swapSysctl(ip+"/conf/"+device+"/"+discovery+"_evict_nocarrier", "1", "0"),
		swapSysctl(ip+"/neigh/"+device+"/mcast_resolicit", was, now))
}

func defaultRouters(family int) (int, error) {
	routers := map[string]bool{}
	err := netlink.RouteListFilteredIter(family, &netlink.Route{}, netlink.RT_FILTER_DST, func(r netlink.Route) bool {
		for _, hop := range append(r.MultiPath, &netlink.NexthopInfo{Gw: r.Gw, Via: r.Via}) {
			if hop.Gw != nil || hop.Via != nil {
				routers[fmt.Sprint(hop.Gw, hop.Via)] = true
			}
		}
		return true
	})
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		err = nil // the next look puts it right
	}
	return len(routers), err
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
