package node

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/kernel/nic"
)

// leastSysctls are those of deploy/sysctl/gateway.conf, under /proc/sys/net.
var leastSysctls = map[string]int{
	"ipv4/tcp_migrate_req": 1, "ipv4/conf/all/arp_ignore": 1, "ipv4/conf/all/arp_announce": 2, "core/somaxconn": 65535, "ipv4/tcp_max_syn_backlog": 65535,
	"core/wmem_max": 33554432,
}

// Prepare does all that needs a privileged container, so that no daemon's is one. It first refuses a host that Relay cannot serve from.
func Prepare(addr netip.Addr, backends []netip.Prefix, bpfDir string) error {
	link, err := linkOf(addr)
	if err != nil {
		return err
	}
	if err := checkRoutes(link, backends); err != nil {
		return err
	}
	var fs unix.Statfs_t
	if err := unix.Statfs(bpfDir, &fs); err != nil || fs.Type != unix.BPF_FS_MAGIC {
		return errors.New("the host has no BPF file system, so the gate could not outlive its agent: mount one at /sys/fs/bpf")
	}
	if err := loadLegacyTables(); err != nil {
		return err
	}
	for name, least := range leastSysctls {
		err = errors.Join(err, raiseSysctl("/proc/sys/net/"+name, least))
	}
	// The agent would set these itself, but finds /proc/sys read-only.
	return errors.Join(err, (&nic.Neighbours{Link: link.Attrs().Index}).Tend(false))
}

// loadLegacyTables does as relay-agent.service does, with the host's own modprobe. The kernel does not load that module by itself.
func loadLegacyTables() error {
	const loaded = "/proc/net/ip_tables_names"
	if _, err := os.Stat(loaded); err == nil {
		return nil
	}
	modprobe := exec.Command("/sbin/modprobe", "ip_tables")
	modprobe.Dir, modprobe.SysProcAttr = "/", &syscall.SysProcAttr{Chroot: "/proc/1/root"}
	if said, err := modprobe.CombinedOutput(); err != nil {
		return fmt.Errorf("the host needs the module ip_tables, for the rules that outlive a reload of its firewall: modprobe: %w: %s", err, bytes.TrimSpace(said))
	}
	return nil
}

// raiseSysctl leaves one that is not this node's to set, as on a node that is itself a network namespace.
func raiseSysctl(path string, least int) error {
	if info, err := os.Stat(path); errors.Is(err, os.ErrNotExist) || err == nil && info.Mode()&0o200 == 0 {
		return nil
	}
	text, err := os.ReadFile(path)
	if value, _ := strconv.Atoi(strings.TrimSpace(string(text))); err != nil || value >= least {
		return err
	}
	return os.WriteFile(path, []byte(strconv.Itoa(least)), 0)
}

func linkOf(addr netip.Addr) (netlink.Link, error) {
	all, err := nic.Whole(func() ([]netlink.Addr, error) { return netlink.AddrList(nil, netlink.FAMILY_V4) })
	if err != nil {
		return nil, err
	}
	for _, a := range all {
		if a.IP.Equal(addr.AsSlice()) {
			return netlink.LinkByIndex(a.LinkIndex)
		}
	}
	return nil, fmt.Errorf("no link has the node's address, %v, as an IPv4 address", addr)
}

// checkRoutes says at the start what the agent would say at each dial. It passes the routes to this node's own pods, which are no backends.
func checkRoutes(gate netlink.Link, backends []netip.Prefix) error {
	routes, err := nic.Whole(func() ([]netlink.Route, error) { return netlink.RouteList(nil, netlink.FAMILY_V4) })
	if err != nil {
		return err
	}
	for _, r := range routes {
		to, _ := netip.ParsePrefix(r.Dst.String())
		for _, network := range backends {
			if !to.Overlaps(network) || to.Bits() == 0 || r.Type != unix.RTN_UNICAST {
				continue
			}
			if way := otherWay(gate, r); way != "" {
				return fmt.Errorf("the route to the backends in %v leads %s, and a connection can move only if it leaves by %s as it is. "+
					"On an overlay network, set the chart's backends.via to nodePorts, and backends.networks to the nodes' own", to, way, gate.Attrs().Name)
			}
		}
	}
	return nil
}

func otherWay(gate netlink.Link, r netlink.Route) string {
	for _, hop := range append(r.MultiPath, &netlink.NexthopInfo{LinkIndex: r.LinkIndex, Gw: r.Gw, Encap: r.Encap}) {
		link, err := netlink.LinkByIndex(hop.LinkIndex)
		switch {
		case hop.Encap != nil:
			return "into a tunnel"
		case err != nil, hop.LinkIndex == gate.Attrs().Index: // a pod's link may have just gone
		case hop.Gw != nil || link.Type() != "bridge" && link.Type() != "veth":
			return fmt.Sprintf("by %s (%s)", link.Attrs().Name, link.Type())
		}
	}
	return ""
}
