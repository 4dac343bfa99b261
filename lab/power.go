package lab

import (
	"context"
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
		_ = n.machine.AddCgroup() // without one, its workers run as root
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

// PowerOff is the fault "kill" for many nodes at once.
func (l *Lab) PowerOff(ctx context.Context, names ...string) error {
	var nodes []node
	var machines []machine.Machine
	for _, name := range names {
		n, err := l.node(name)
		if err != nil {
			return err
		}
		nodes, machines = append(nodes, n), append(machines, n.machine)
	}
	if err := inParallel(ctx, nodes, func(_ context.Context, n node) error { return l.router.Unplug(n.port) }); err != nil {
		return err
	}
	return machine.Halt(machines...)
}

// KillTogether applies "kill" to each node in turn, but they all fall silent first. To unplug one can take seconds on
// a busy host, in which the next would succeed it. Fronts and routers wait their turn, since routes follow their links.
func (l *Lab) KillTogether(ctx context.Context, names ...string) (err error) {
	for _, name := range names {
		f, unknown := l.newFault(name, aPeer, "")
		if unknown != nil {
			return unknown
		}
		if !f.node.plays(Front) && !f.node.plays(Router) {
			undo, failed := l.router.Isolate(f.node.port, f.peers...)
			defer func() { err = errors.Join(err, failed, undo()) }()
		}
	}
	for _, name := range names {
		err = errors.Join(err, l.Fault(ctx, "kill", name, ""))
	}
	return err
}
