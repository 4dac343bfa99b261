package plan

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	core "k8s.io/api/core/v1"
	discovery "k8s.io/api/discovery/v1"
	"k8s.io/utils/ptr"

	"github.com/tidewater/relay/server/kube/internal/names"
)

const maxWeight = 1000 // the edge's

// backendsOf returns the ready endpoints of a Service's port, and one reason if it leaves any out.
func (m maker) backendsOf(s *core.Service, port uint16) (backends []Backend, unused error) {
	i := slices.IndexFunc(s.Spec.Ports, func(p core.ServicePort) bool { return p.Port == int32(port) && p.Protocol == core.ProtocolTCP })
	if i < 0 {
		return nil, nil
	}
	pods := readyPods(m.Slices[NameOf(s)], s.Spec.Ports[i].Name)
	weights := map[netip.AddrPort]int{}
	for _, pod := range slices.SortedFunc(maps.Keys(pods), netip.AddrPort.Compare) {
		if addr, err := m.wayTo(pod, m.Nodes[pods[pod]], s.Spec.Ports[i]); err != nil {
			unused = fmt.Errorf("the endpoint %v gets no clients: %w", pod, err)
		} else {
			weights[addr]++
		}
	}
	for _, addr := range slices.SortedFunc(maps.Keys(weights), netip.AddrPort.Compare) {
		backends = append(backends, Backend{addr, min(weights[addr], maxWeight)})
	}
	return backends, unused
}

// readyPods returns the node of each. Two slices may have the same pod for a while.
func readyPods(all []*discovery.EndpointSlice, portName string) map[netip.AddrPort]string {
	pods := map[netip.AddrPort]string{}
	for _, slice := range all {
		i := slices.IndexFunc(slice.Ports, func(p discovery.EndpointPort) bool { return ptr.Deref(p.Name, "") == portName && p.Port != nil })
		if i < 0 || slice.AddressType != discovery.AddressTypeIPv4 {
			continue
		}
		for _, e := range slice.Endpoints {
			if addr, err := netip.ParseAddr(e.Addresses[0]); err == nil && ptr.Deref(e.Conditions.Ready, true) {
				pods[netip.AddrPortFrom(addr, uint16(*slice.Ports[i].Port))] = ptr.Deref(e.NodeName, "")
			}
		}
	}
	return pods
}

// wayTo returns what a leg dials to reach a pod.
func (m maker) wayTo(addr netip.AddrPort, node *core.Node, port core.ServicePort) (netip.AddrPort, error) {
	if node != nil && IsMember(node) {
		return addr, fmt.Errorf("it runs on the edge node %s, which takes the egress addresses for its own; taint the edge nodes, and evict it", node.Name)
	}
	if m.NodePorts {
		if node == nil || port.NodePort == 0 {
			return addr, fmt.Errorf("no node port leads to it")
		}
		addr = netip.AddrPortFrom(AddrOf(node), uint16(port.NodePort))
	}
	if !slices.ContainsFunc(m.Networks, func(p netip.Prefix) bool { return p.Contains(addr.Addr()) }) {
		return addr, fmt.Errorf("%v is not in the chart's backends.networks, %v", addr.Addr(), m.Networks)
	}
	return addr, nil
}

// IsMember reports whether Relay's daemons run on a node.
func IsMember(node *core.Node) bool {
	_, is := node.Labels[names.Member]
	return is
}

// AddrOf returns the node's internal IPv4 address, or the zero one.
func AddrOf(node *core.Node) netip.Addr {
	for _, a := range node.Status.Addresses {
		if addr, _ := netip.ParseAddr(a.Address); a.Type == core.NodeInternalIP && addr.Is4() {
			return addr
		}
	}
	return netip.Addr{}
}
