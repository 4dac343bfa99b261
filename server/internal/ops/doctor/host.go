package doctor

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/vishvananda/netlink"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/firewall"
	"github.com/tidewater/relay/server/internal/kernel/nic"
)

// The checks of what other software may have done to a host.

func (e *exam) checkPrograms() Finding {
	overtaken, err := datapath.Overtaken(e.PinDir)
	switch {
	case err != nil:
		return fail(err.Error(), "give the doctor and the daemon the pin-dir that the running programs have")
	case len(overtaken) > 0:
		return fail("another eBPF program runs before Relay's "+strings.Join(overtaken, " and ")+", and could keep packets from it",
			"start the daemon, which puts its own first; and have the other software attach last")
	}
	return ok("no other eBPF program runs before Relay's")
}

func (e *exam) linkIndex() int {
	link, err := net.InterfaceByName(e.Link)
	if err != nil {
		return 0
	}
	return link.Index
}

func (e *exam) checkLRO() Finding {
	names, err := nic.WithLRO(e.linkIndex())
	switch {
	case err != nil:
		return fail(err.Error(), "run the doctor with sudo")
	case len(names) > 0:
		return fail("LRO is on for "+strings.Join(names, ", ")+", so clients' uploads would crawl",
			"ethtool -K "+names[len(names)-1]+" lro off, or start the front, which does that")
	}
	return ok("LRO is off")
}

func (e *exam) checkQueue() Finding {
	fifos, err := nic.FIFOs(e.linkIndex())
	switch {
	case err != nil:
		return fail(err.Error(), "run the doctor with sudo")
	case len(fifos) > 0:
		device, class := fifos[0].Device.Attrs().Name, netlink.HandleStr(fifos[0].Class)
		return warn(fmt.Sprintf("class %s of %s limits the rate and ignores priorities, so a drain may fail while it is full", class, device),
			fmt.Sprintf("tc qdisc replace dev %s parent %s pfifo_fast, or fq_codel", device, class))
	}
	return ok("Relay's own traffic need not wait behind the clients'")
}

func (e *exam) checkFirewall() Finding {
	installed, err := firewall.Installed()
	if err != nil {
		return warn(err.Error()+"; so a stateful firewall, if there is one, will stop connections from moving here", "modprobe -a nf_tables nft_ct")
	}
	if running, _ := datapath.IsPinned(e.PinDir, "gate"); running && !installed {
		return fail("the table inet "+firewall.Table+" has gone, so a stateful firewall will stop connections from moving here",
			"start the agent, which puts it back; if it runs, its log says why it cannot")
	}
	// Asking the kernel for a legacy table would make one.
	if _, err := os.Stat("/proc/net/ip_tables_names"); err != nil {
		if units, _ := filepath.Glob("/*/systemd/system/relay-agent.socket"); len(units) == 0 {
			return fail("the agent will not start with neither legacy iptables nor relay-agent.socket", "modprobe -a ip_tables ip6_tables, or install the package")
		}
	}
	strict, err := firewall.Strict()
	switch {
	case err != nil:
		return warn(err.Error(), "check by hand that the firewall accepts untracked packets")
	case len(strict) > 0:
		return warn("the firewall's table "+strings.Join(strict, ", ")+" drops by default and has no rule for untracked packets, which the VIPs' are",
			"add 'ct state untracked accept' to its input and output chains; with iptables, '-m conntrack --ctstate UNTRACKED -j ACCEPT'")
	}
	return ok("connection tracking is not in the way")
}

// checkReplies asks which way a packet from each VIP would go, to an address that no special route should cover.
func (e *exam) checkReplies() Finding {
	for _, prefix := range e.layout.Prefixes() {
		vip := prefix.Addr()
		stranger := net.ParseIP("203.0.113.1")
		if vip.Is6() {
			stranger = net.ParseIP("3fff::1")
		}
		routes, _ := netlink.RouteGetWithOptions(stranger, &netlink.RouteGetOptions{SrcAddr: vip.AsSlice(), FIBMatch: true}) // there may be no default route
		for _, route := range routes {
			for _, hop := range append(route.MultiPath, &netlink.NexthopInfo{LinkIndex: route.LinkIndex}) {
				if other, err := net.InterfaceByIndex(hop.LinkIndex); err == nil && other.Name != e.Link {
					return warn(fmt.Sprintf("replies from %v can leave by %s, where there is no fence, so a move could corrupt a stream", vip, other.Name),
						fmt.Sprintf("give the VIPs a routing table whose default route is on %s: ip rule add from %v table 100, and so on", e.Link, vip))
				}
			}
		}
	}
	return ok("no default route takes replies past %s", e.Link)
}
