package lab

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/kernel/announce"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/ops/setup"
	"github.com/tidewater/relay/server/lab/balancer"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/machine"
)

// A lab finds its fronts in one of three ways: by their health checks, by BGP (bgp.go), or by VRRP (keepalived.go).

// startEdge has the lab's own router follow the fronts.
func (l *Lab) startEdge() error {
	if l.options.Routers > 0 {
		return startBIRD(l.router.Machine, l.edgeConf())
	} else if l.options.Keepalived {
		return l.router.ExpectVIPsOnSubnet()
	}
	args := []string{"balance"}
	for _, n := range l.withRole(Front) {
		args = append(args, n.addr())
	}
	_, err := l.router.Start(machine.Program{Role: "balancer", Path: l.bin("relay-lab"), Args: args, Env: []string{maxProcs(2)}})
	return err
}

func (l *Lab) network(n node) setup.Network {
	return setup.Network{
		Addr: n.port.Addr(), Link: fabric.NodeLink, VIPs: []netip.Addr{fabric.VIP4, fabric.VIP6}, Egress: l.options.egress(),
		Routers: addrsOf(l.withRole(Router)), AS: frontsAS, RoutersAS: routersAS, VRID: 74,
	}
}

// startRouting starts a node's stock routing daemon, if it has one. A front's is configured as "relay setup" would.
func (l *Lab) startRouting(n node) error {
	switch {
	case n.plays(Router):
		return startBIRD(n.machine, l.routerConf(n))
	case n.plays(Front) && l.options.Routers > 0:
		return startBIRD(n.machine, l.network(n).BIRD())
	case n.plays(Front) && l.options.Keepalived:
		return startKeepalived(n.machine, l.network(n).Keepalived())
	}
	return nil
}

// AwaitRoutes returns once every BGP router is in use, and uses every front.
func (l *Lab) AwaitRoutes(ctx context.Context) error {
	if l.options.Routers == 0 {
		return nil
	}
	return poll(ctx, l.checkConverged)
}

// RoutedFronts returns the names of the fronts that get the VIPs' traffic.
func (l *Lab) RoutedFronts() (names []string, err error) {
	var routed []netip.Addr
	switch {
	case l.options.Routers > 0:
		var fronts []node
		fronts, err = l.routedByBGP()
		routed = addrsOf(fronts)
	case l.options.Keepalived:
		routed = addrsOf(l.masters())
	default:
		err = l.router.Enter(func() (err error) { routed, err = balancer.Fronts(); return err })
	}
	for _, n := range l.withRole(Front) {
		if slices.Contains(routed, n.port.Addr()) {
			names = append(names, n.name)
		}
	}
	return names, err
}

// isRouted excuses a front that has a reason not to be.
func (l *Lab) isRouted(front node) error {
	var memo struct{ Members fleet.Members }
	if err := datapath.ReadFrontMemo(front.machine.PinDir(), &memo); err != nil {
		return err
	}
	if self, known := memo.Members.FrontNamed(front.name); known && self.Mode != fleet.Serving {
		return nil
	}
	var announced, preferred bool
	_ = front.machine.Enter(func() error {
		announced, preferred = announce.IsUp(announce.AnnouncedLink), announce.IsUp(announce.PreferredLink)
		return nil
	})
	if announced && (!preferred || l.options.Keepalived) {
		return nil
	}
	names, err := l.RoutedFronts()
	if err == nil && !slices.Contains(names, front.name) {
		return errors.New("it gets no traffic")
	}
	return err
}
