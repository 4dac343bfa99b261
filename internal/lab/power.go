package lab

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/lab/fabric"
	"github.com/tidewater/relay/internal/lab/machine"
)

// Clients get none of these: they are stock.
var (
	serverSysctls = map[string]string{
		"net/core/somaxconn":                  "65535",
		"net/ipv4/tcp_max_syn_backlog":        "65535",
		"net/ipv4/conf/all/rp_filter":         "0",
		"net/ipv4/conf/default/rp_filter":     "0",
		"net/ipv4/ip_forward":                 "0",
		"net/ipv6/conf/default/addr_gen_mode": "1",
	}
	gatewaySysctls = map[string]string{
		"net/ipv4/tcp_ecn":         "0", // ECN state cannot be restored
		"net/ipv4/tcp_migrate_req": "1", // a closing listener passes its queue to the others
	}
)

// powerOn boots a node and puts it on the network, with no program running.
func (l *Lab) powerOn(n node) error {
	if err := n.machine.Boot(); err != nil {
		return fmt.Errorf("boot %s: %w", n.name, err)
	}
	err := os.MkdirAll(n.diskDir(), 0o700)
	if n.role != Client {
		err = errors.Join(err, n.machine.Sysctl(serverSysctls))
	}
	var vips []netip.Addr
	if n.role == Gateway {
		err = errors.Join(err, n.machine.Sysctl(gatewaySysctls))
		vips = []netip.Addr{fabric.VIP4, fabric.VIP6}
	}
	if err = errors.Join(err, l.router.Plug(n.port, n.machine, vips...)); err != nil {
		return fmt.Errorf("set up %s: %w", n.name, err)
	}
	return nil
}

// powerOff darkens the link first, so that no dying socket is heard from.
func (l *Lab) powerOff(ctx context.Context, n node) error {
	if n.role == Front {
		// Routes go before the link does: IPv4 would drop every front's with it.
		if err := errors.Join(os.RemoveAll(n.readyFile()), os.RemoveAll(n.wasReady()), l.routeVIPs(ctx)); err != nil {
			return err
		}
	}
	if err := l.router.Unplug(n.port); err != nil {
		return err
	}
	return machine.Halt(n.machine)
}

// routeVIPs is the one place that chooses the fronts that get traffic: those
// that have been ready since they booted. A datapath outlives its daemon.
func (l *Lab) routeVIPs(ctx context.Context) error {
	unlock, err := lockDir(ctx, l.router.Dir, unix.LOCK_EX)
	if err != nil {
		return err
	}
	defer unlock()
	var fronts []fabric.Port
	for _, n := range l.withRole(Front) {
		if exists(n.readyFile()) || exists(n.wasReady()) {
			fronts = append(fronts, n.port)
		}
	}
	return l.router.RouteVIPs(fronts)
}
