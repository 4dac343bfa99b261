package controller

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/kube/internal/names"
	"github.com/tidewater/relay/server/kube/internal/plan"
)

// syncNodes keeps one rule: a node may have clients only while it has a guard, for only then does "kubectl drain" wait.
func (c *controller) syncNodes(ctx context.Context, s *cluster) error {
	err := c.syncGuardSets(ctx, s)
	wanted := map[jobName]job{}
	members := c.members.Load()
	if members == nil {
		members = new(fleet.Members)
	}
	if gateways := firstGateways(s); !s.founded && len(gateways) > 0 {
		wanted[jobName{kind: founding}] = func(ctx context.Context) error { return c.found(ctx, gateways) }
	}
	for _, h := range strays(s, members) {
		wanted[jobName{removing, h}] = func(ctx context.Context) error { return c.remove(ctx, h) }
	}
	for _, node := range s.Nodes {
		g := guardsOn(node.Name, s.pods)
		if node.Spec.Unschedulable {
			err = errors.Join(err, c.annotate(ctx, slices.DeleteFunc(slices.Clone(g.evicted), mayBeAwaited), awaited, "true"))
		}
		switch {
		case !plan.IsMember(node):
			err = errors.Join(err, c.relieve(ctx, g), c.admit(ctx, s, node, g))
		case len(g.onDuty) > 0:
			// A guard that came after the cordon may be missing from the list that "kubectl drain" waits for.
			if slices.ContainsFunc(g.onDuty, isReady) && !node.Spec.Unschedulable {
				g.evicted = slices.DeleteFunc(g.evicted, mayBeAwaited)
				err = errors.Join(err, c.relieve(ctx, g))
			}
		case needsDrain(node, g, members):
			wanted[jobName{draining, hostOf(node)}] = func(ctx context.Context) error { return c.drain(ctx, node.Name) }
		}
	}
	for _, p := range s.podsOf(names.GuardPod) {
		if s.Nodes[p.Spec.NodeName] == nil { // it was never bound, or its Node has been deleted
			err = errors.Join(err, release(ctx, c.api, guardsOn(p.Spec.NodeName, []*core.Pod{p}).evicted))
		}
	}
	c.jobs.run(ctx, wanted)
	return errors.Join(err, c.sweep(ctx, s.podsOf(names.EdgePod)), c.sweep(ctx, s.podsOf(names.NodePod)))
}

// sweep deletes those of a DaemonSet's pods that have failed, once their node runs another. A node that is shutting down refuses
// several a second. Kubernetes takes up to a quarter of an hour over each, and until then no rollout ends.
func (c *controller) sweep(ctx context.Context, pods []*core.Pod) (err error) {
	for _, p := range pods {
		if p.Status.Phase == core.PodFailed && p.DeletionTimestamp == nil &&
			slices.ContainsFunc(pods, func(next *core.Pod) bool { return next.Spec.NodeName == p.Spec.NodeName && isReady(next) }) {
			err = errors.Join(err, unlessGone(c.api.CoreV1().Pods(p.Namespace).Delete(ctx, p.Name, meta.DeleteOptions{})))
		}
	}
	return err
}

// needsDrain is for a member that has no guard on duty.
func needsDrain(node *core.Node, g guards, members *fleet.Members) bool {
	if len(g.evicted) > 0 {
		return slices.ContainsFunc(g.evicted, func(p *core.Pod) bool { return p.Annotations[gaveUp] == "" })
	}
	gateway, _ := members.Named(node.Name)
	return !isWanted(node) || gateway.Mode == fleet.Serving && !gateway.Down()
}

// relieve lets the guards go that are no longer on duty.
func (c *controller) relieve(ctx context.Context, g guards) error {
	err := release(ctx, c.api, g.evicted)
	for _, p := range g.finished {
		err = errors.Join(err, unlessGone(c.api.CoreV1().Pods(p.Namespace).Delete(ctx, p.Name, meta.DeleteOptions{})))
	}
	return err
}

// A host is a node as the fleet knows it. With a new address, it is another.
type host struct {
	name string
	addr netip.Addr
}

func hostOf(node *core.Node) host { return host{node.Name, plan.AddrOf(node)} }

func hostsIn(m *fleet.Members) (hosts []host) {
	for _, g := range m.Gateways {
		hosts = append(hosts, host{g.Name, g.Addr})
	}
	for _, f := range m.Fronts {
		if h := (host{f.Name, f.Addr}); !slices.Contains(hosts, h) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

// strays are in the fleet, and are no longer edge nodes. A Node that shows no address for now may still be the same.
func strays(s *cluster, m *fleet.Members) []host {
	return slices.DeleteFunc(hostsIn(m), func(h host) bool {
		node := s.Nodes[h.name]
		return node != nil && (isWanted(node) || plan.IsMember(node)) && (hostOf(node) == h || !plan.AddrOf(node).IsValid())
	})
}

// firstGateways are those whose agents run, since nobody else may take the first buckets of one that never does.
func firstGateways(s *cluster) (hosts []host) {
	for _, p := range s.podsOf(names.NodePod) {
		running := slices.ContainsFunc(p.Status.ContainerStatuses, func(c core.ContainerStatus) bool { return c.Name == "agent" && c.State.Running != nil })
		if node := s.Nodes[p.Spec.NodeName]; running && node != nil {
			hosts = append(hosts, hostOf(node))
		}
	}
	return hosts
}

func (c *controller) admit(ctx context.Context, s *cluster, node *core.Node, g guards) error {
	if !isWanted(node) {
		return nil
	}
	why := whyNoGuard(s, node)
	if len(g.onDuty) > 0 {
		why = c.whyNotAdmit(s, node)
	}
	if why != nil {
		c.events.Event(node, core.EventTypeWarning, "RelayNotAdmitted", why.Error())
	}
	if why != nil || len(g.onDuty) == 0 {
		return nil //nolint:nilerr // that is the node's trouble
	}
	err := setMember(ctx, c.api, node.Name, true)
	if err == nil {
		c.events.Event(node, core.EventTypeNormal, "RelayAdmitted", "its guard is in place, so Relay's daemons may start")
	}
	return err
}

// whyNoGuard returns nil until the scheduler has said.
func whyNoGuard(s *cluster, node *core.Node) error {
	for _, p := range s.pods {
		for _, c := range p.Status.Conditions {
			if p.Labels[names.GuardOf] == string(node.UID) && c.Type == core.PodScheduled && c.Status == core.ConditionFalse {
				return fmt.Errorf("its guard cannot be scheduled; uncordon it, or add its taints to the chart's guard.tolerations: %s", c.Message)
			}
		}
	}
	return nil
}

func (c *controller) whyNotAdmit(s *cluster, node *core.Node) error {
	self, members := hostOf(node), c.members.Load()
	switch {
	case !self.addr.IsValid():
		return errors.New("it has no internal IPv4 address")
	case node.Spec.Unschedulable: // its guard may have come too late for a "kubectl drain" to wait for it
		return errors.New("it is cordoned")
	case members == nil && s.founded:
		return errors.New("the store has yet to say who is in the fleet")
	case members == nil:
		members = new(fleet.Members)
	case slices.Contains(hostsIn(members), self) && !c.jobs.has(jobName{removing, self}):
		return nil // it has only lost its label
	}
	// A removal revokes every certificate for its address, and would take this node's with them.
	for _, h := range slices.Concat(hostsIn(members), c.jobs.hosts(removing)) {
		if h.addr == self.addr {
			return fmt.Errorf("%s had its address, and is still being removed from the fleet", h.name)
		}
	}
	for _, service := range s.Services {
		for _, slice := range s.Slices[plan.NameOf(service)] {
			for _, e := range slice.Endpoints {
				if e.NodeName != nil && *e.NodeName == node.Name {
					return fmt.Errorf("it runs a backend of %s, whose clients would be cut off; taint the node with %s, and evict that pod", plan.NameOf(service), names.Edge)
				}
			}
		}
	}
	return nil
}

func setMember(ctx context.Context, api kubernetes.Interface, node string, is bool) error {
	value := "null"
	if is {
		value = `""`
	}
	_, err := api.CoreV1().Nodes().Patch(ctx, node, types.MergePatchType, fmt.Appendf(nil, `{"metadata": {"labels": {%q: %s}}}`, names.Member, value), meta.PatchOptions{})
	return unlessGone(err)
}
