package lab

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/machine"
)

// A Role is what a node is for.
type Role = string

// The roles of the nodes that status lists and faults act on.
const (
	Gateway Role = "gateway"
	Front   Role = "front"
	Store   Role = "store"
	Client  Role = "client"
	Router  Role = "router"
)

// The lab's own two nodes. Commands can run on them, but faults spare them.
const (
	backboneName = "backbone"
	routerName   = "router"
)

// A node is a machine and its place on the network.
type node struct {
	name    string
	role    Role   // empty for the backbone
	also    []Role // a gateway may be a front and a store too
	zone    string // of the fleet, unlike the port's
	port    fabric.Port
	machine machine.Machine
}

func (n node) addr() string    { return n.port.Addr().String() }
func (n node) certDir() string { return filepath.Join(n.machine.Dir, "certs") }

// stateSetting gives a node's daemons, and the commands that run on it, a directory on its disk.
func (n node) stateSetting() string { return "RELAY_STATE_DIR=" + filepath.Join(n.diskDir(), "host") }

// zoneSetting is no flag, which an older build would refuse.
func (n node) zoneSetting() string { return "RELAY_ZONE=" + n.zone }

// cgroupSetting is also for an agent that is started by hand, which sees no cgroups in its /sys.
func (n node) cgroupSetting() string { return "RELAY_CGROUP=" + n.machine.Cgroup() }

func (n node) diskDir() string    { return filepath.Join(n.machine.Dir, "disk") }
func (n node) socketPath() string { return filepath.Join(n.machine.RunDir(), "agent.sock") }

func (n node) roles() []Role     { return append([]Role{n.role}, n.also...) }
func (n node) plays(r Role) bool { return slices.Contains(n.roles(), r) }

func addrsOf(nodes []node) (addrs []netip.Addr) {
	for _, n := range nodes {
		addrs = append(addrs, n.port.Addr())
	}
	return addrs
}

// layOut derives the lab's nodes from its options.
func (l *Lab) layOut() {
	add := func(count int, prefix string, role Role, zone fabric.Zone) {
		for number := 1; number <= count; number++ {
			l.nodes = append(l.nodes, l.newNode(prefix+strconv.Itoa(number), role, zone, number))
		}
	}
	add(l.options.Gateways, "gw", Gateway, fabric.Gateways)
	for i := range l.nodes {
		if l.options.Fronts == OnGateways {
			l.nodes[i].also = append(l.nodes[i].also, Front)
		}
		if l.options.Stores == OnGateways && i < 3 {
			l.nodes[i].also = append(l.nodes[i].also, Store)
		}
	}
	add(l.options.Fronts, "front", Front, fabric.Fronts)
	add(l.options.Stores, "store", Store, fabric.Stores)
	add(l.options.Clients, "client", Client, fabric.Clients)
	add(l.options.Routers, "router", Router, fabric.Routers)
	l.backbone = l.newNode(backboneName, "", fabric.Services, 1)
	l.router = fabric.Router{Machine: l.newMachine(routerName), Flat: l.options.Routers > 0 || l.options.Keepalived, GRO: l.options.GRO}
}

func (l *Lab) newNode(name string, role Role, zone fabric.Zone, number int) node {
	n := node{name: name, role: role, port: fabric.Port{Name: name, Zone: zone, Number: number, MTU: l.options.MTU}, machine: l.newMachine(name)}
	if l.options.Zones > 0 && slices.Contains([]Role{Gateway, Front, Store}, role) {
		n.zone = fmt.Sprint("zone", (number-1)%l.options.Zones+1)
	}
	return n
}

// Nodes' names have no hyphen, so two labs cannot name the same namespace.
func (l *Lab) newMachine(name string) machine.Machine {
	return machine.Machine{Name: l.options.Name + "-" + name, Dir: filepath.Join(l.nodesDir(), name)}
}

func (l *Lab) withRole(role Role) []node {
	var nodes []node
	for _, n := range l.nodes {
		if n.plays(role) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (l *Lab) node(name string) (node, error) {
	for _, n := range l.nodes {
		if n.name == name {
			return n, nil
		}
	}
	return node{}, fmt.Errorf("lab %s has no node %q; 'relay lab status' lists them", l.options.Name, name)
}

// machine finds any node's machine, the lab's own included.
func (l *Lab) machine(name string) (machine.Machine, error) {
	switch name {
	case routerName:
		return l.router.Machine, nil
	case backboneName:
		return l.backbone.machine, nil
	}
	n, err := l.node(name)
	return n.machine, err
}
