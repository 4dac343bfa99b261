package lab

import (
	"errors"
	"fmt"
	"os"

	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/machine"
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
		"net/ipv4/conf/all/arp_ignore":   "1", // the VIPs on lo must not show in ARP
		"net/ipv4/conf/all/arp_announce": "2",
		"net/ipv4/tcp_migrate_req":       "1", // a closing listener passes its queue to the others
	}
)

// powerOn boots a node and puts it on the network, with none of Relay's programs running.
func (l *Lab) powerOn(n node) error {
	if err := l.plugIn(n); err != nil {
		return err
	}
	return errors.Join(l.fixARP(n), l.raiseFirewall(n), l.startRouting(n))
}

func (l *Lab) fixARP(n node) (err error) {
	for _, g := range l.withRole(Gateway) {
		if l.options.FixedARP && n.role != Client && n.name != g.name {
			err = errors.Join(err, n.machine.Enter(g.port.FixAsNeighbour))
		}
	}
	return err
}

func (l *Lab) plugIn(n node) error {
	if err := n.machine.Boot(); err != nil {
		return fmt.Errorf("boot %s: %w", n.name, err)
	}
	var err error
	if n.name == backboneName {
		err = n.keepInMemory()
	}
	err = errors.Join(err, os.MkdirAll(n.diskDir(), 0o700))
	if n.role != Client {
		err = errors.Join(err, n.machine.Sysctl(serverSysctls))
	}
	if n.role == Gateway {
		err = errors.Join(err, n.machine.Sysctl(gatewaySysctls))
		_ = n.machine.AddCgroup() // without one, its agent warns and serves
	}
	if n.role == Router {
		err = errors.Join(err, n.machine.Sysctl(fabric.RouterSysctls))
	}
	if err = errors.Join(err, l.router.Plug(n.port, n.machine)); err != nil {
		return fmt.Errorf("set up %s: %w", n.name, err)
	}
	return nil
}

// powerOff darkens the link first, so that no dying socket is heard from.
func (l *Lab) powerOff(n node) error {
	if err := l.router.Unplug(n.port); err != nil {
		return err
	}
	return machine.Halt(n.machine)
}
