package lab

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/kernel/netns"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/machine"
	"github.com/tidewater/relay/server/lab/wan"
)

// Status is what a client or a script needs to know about a lab.
type Status struct {
	Name          string       `json:"name"`
	Dir           string       `json:"dir"`
	VIP4          netip.Addr   `json:"vip4"`
	VIP6          netip.Addr   `json:"vip6"`
	ServerName    string       `json:"server_name"`
	CAFile        string       `json:"ca_file"`
	LogSecretFile string       `json:"log_secret_file"`
	Buckets       int          `json:"buckets"`
	Logins        int          `json:"logins"`
	Proxy         *ProxyStatus `json:"proxy,omitempty"`
	Nodes         []NodeStatus `json:"nodes"`
	BackbonePIDs  []int        `json:"backbone_pids"`
	RouterNetns   string       `json:"router_netns"`
}

// A NodeStatus describes one node.
type NodeStatus struct {
	Name      string            `json:"name"`
	Role      Role              `json:"role"`
	Zone      string            `json:"zone,omitempty"`
	State     string            `json:"state"` // running, paused or killed
	Netns     string            `json:"netns"`
	Link      string            `json:"link"`
	Addrs     []netip.Addr      `json:"addrs"`
	PIDs      []int             `json:"pids"`          // of its daemon and workers
	Processes []machine.Process `json:"processes"`     // the same, with their roles
	WAN       *wan.Report       `json:"wan,omitempty"` // of a client that has had one
}

// Node returns the node of that name, or the zero value.
func (s Status) Node(name string) NodeStatus {
	for _, n := range s.Nodes {
		if n.Name == name {
			return n
		}
	}
	return NodeStatus{}
}

// Role returns the nodes that have a role, in order.
func (s Status) Role(role Role) []NodeStatus {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n NodeStatus) bool { return n.Role != role })
}

// Enter is [Lab.Enter], for a lab that is known only by its status.
func (n NodeStatus) Enter(fn func() error) error {
	return netns.OnOwnThread(func() error { return netns.EnterPath(filepath.Join("/run/netns", n.Netns), fn) })
}

// Status looks at the lab as it is now.
func (l *Lab) Status(ctx context.Context) (Status, error) {
	logins, err := l.logins(ctx)
	if err != nil {
		return Status{}, fmt.Errorf("ask the auth service of lab %s: %w", l.options.Name, err)
	}
	s := Status{
		Name: l.options.Name, Dir: l.Dir(), VIP4: fabric.VIP4, VIP6: fabric.VIP6,
		ServerName: ServerName, LogSecretFile: l.logSecretFile(), CAFile: l.serviceFile(pki.CAFile), Buckets: l.options.Buckets, Logins: int(logins),
		RouterNetns: l.router.Name, Proxy: l.proxyStatus(),
	}
	for _, p := range programsOn(l.backbone.machine) {
		s.BackbonePIDs = append(s.BackbonePIDs, p.PID)
	}
	var machines []machine.Machine
	for _, n := range l.nodes {
		machines = append(machines, n.machine)
	}
	running := map[machine.Machine][]machine.Process{}
	for _, p := range programsOn(machines...) {
		running[p.Machine] = append(running[p.Machine], p)
	}
	for _, n := range l.nodes {
		status := nodeStatus(n, running[n.machine])
		if status.WAN, err = l.wanReport(ctx, n); err != nil {
			return Status{}, err
		}
		s.Nodes = append(s.Nodes, status)
	}
	return s, nil
}

func nodeStatus(n node, processes []machine.Process) NodeStatus {
	s := NodeStatus{
		Name: n.name, Role: n.role, Zone: n.zone, State: "running", Netns: n.machine.Name, Link: fabric.NodeLink,
		Addrs: n.port.Addrs(), PIDs: []int{}, Processes: append([]machine.Process{}, processes...),
	}
	slices.SortStableFunc(s.Processes, func(a, b machine.Process) int { return strings.Compare(a.Role, b.Role) })
	for _, p := range s.Processes {
		s.PIDs = append(s.PIDs, p.PID)
	}
	if !n.machine.Running() {
		s.State = "killed"
	} else if slices.ContainsFunc(processes, machine.Process.Stopped) {
		s.State = "paused"
	}
	return s
}

// programsOn lists the processes that the lab itself runs on machines.
func programsOn(machines ...machine.Machine) []machine.Process {
	return slices.DeleteFunc(machine.Processes(machines...), func(p machine.Process) bool { return p.Role == machine.GuestRole })
}

// inRole lists the processes in one role on a machine.
func inRole(m machine.Machine, role string) []machine.Process {
	return slices.DeleteFunc(machine.Processes(m), func(p machine.Process) bool { return p.Role != role })
}
