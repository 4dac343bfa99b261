package controller

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/kube/internal/names"
)

const (
	// gaveUp is on an evicted guard whose drain cut clients off. Another try would succeed, and hide that.
	gaveUp = names.Prefix + "drain-failed"
	// awaited is on a guard that was deleted under a cordon, as by "kubectl drain --disable-eviction".
	awaited = names.Prefix + "awaited"
)

// mayBeAwaited reports whether a "kubectl drain" may be waiting for p to go. That exits 0 when it does, even after an uncordon.
func mayBeAwaited(p *core.Pod) bool {
	return p.Annotations[awaited] != "" || slices.ContainsFunc(p.Status.Conditions, func(c core.PodCondition) bool {
		return c.Type == core.DisruptionTarget && c.Reason == "EvictionByEvictionAPI"
	})
}

// drain empties a node that has no guard on duty, and only then lets its evicted guards go.
func (c *controller) drain(ctx context.Context, name string) error {
	node, g, err := c.awaitEnd(ctx, name)
	if err != nil {
		return err
	}
	warn := func(err error) {
		c.events.Event(node, core.EventTypeWarning, "RelayDrainFailed", err.Error())
		for _, p := range g.evicted {
			c.events.Event(p, core.EventTypeWarning, "RelayDrainFailed", err.Error())
		}
	}
	summary, inFleet, err := c.empty(ctx, node, warn)
	if ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		if warn(err); reason.CutOff.In(err) {
			err = errors.Join(err, c.annotate(ctx, g.evicted, gaveUp, err.Error()))
		}
		return err
	}
	if node, _, err = c.lookAt(ctx, name); err != nil {
		return err
	}
	if !inFleet || !isWanted(node) { // one that joined later would have no guard
		if err := setMember(ctx, c.api, name, false); err != nil {
			return err
		}
	}
	c.events.Event(node, core.EventTypeNormal, "RelayDrained", summary)
	return release(ctx, c.api, g.evicted)
}

var errGuarded = errors.New("it has a guard again, which undrains it")

// lookAt asks the API server, since a stale answer could let a node with clients be powered off.
func (c *controller) lookAt(ctx context.Context, name string) (*core.Node, guards, error) {
	node, err := c.api.CoreV1().Nodes().Get(ctx, name, meta.GetOptions{})
	if err != nil {
		return nil, guards{}, err
	}
	list, err := c.api.CoreV1().Pods(c.Namespace).List(ctx, meta.ListOptions{LabelSelector: names.Component + "=" + names.GuardPod, FieldSelector: "spec.nodeName=" + name})
	if err != nil {
		return nil, guards{}, err
	}
	var pods []*core.Pod
	for i := range list.Items {
		pods = append(pods, &list.Items[i])
	}
	g := guardsOn(name, pods)
	if len(g.onDuty) > 0 {
		return nil, g, errGuarded
	}
	return node, g, nil
}

// awaitEnd waits for the evicted guards, for one that has yet to hear of it would undo the drain.
func (c *controller) awaitEnd(ctx context.Context, name string) (*core.Node, guards, error) {
	for {
		node, g, err := c.lookAt(ctx, name)
		if err != nil || isOff(node) || !slices.ContainsFunc(g.evicted, func(p *core.Pod) bool { return !hasEnded(p) }) {
			return node, g, err
		}
		select {
		case <-ctx.Done():
			return nil, g, ctx.Err()
		case <-time.After(200 * time.Millisecond):
		}
	}
}

// isOff reports whether a node's kubelet is silent.
func isOff(node *core.Node) bool {
	return slices.ContainsFunc(node.Status.Conditions, func(c core.NodeCondition) bool { return c.Type == core.NodeReady && c.Status == core.ConditionUnknown })
}

// empty returns no error only if no client would notice the node go off.
func (c *controller) empty(ctx context.Context, node *core.Node, warn func(error)) (summary string, inFleet bool, _ error) {
	m, err := c.fleet.Members(ctx)
	if errors.Is(err, store.ErrNoFleet) {
		if _, absent := c.api.CoreV1().ConfigMaps(c.Namespace).Get(ctx, names.FleetConfigMap, meta.GetOptions{}); apierrors.IsNotFound(absent) {
			err = nil // it has yet to be created
		}
	}
	gateway, _ := m.Named(node.Name)
	switch {
	case err != nil:
		return "", true, err
	case !slices.Contains(hostsIn(&m), hostOf(node)) && len(m.Missing()) == 0:
		return "it is not in the fleet, and has no clients", false, nil
	case gateway.Life == fleet.Dead && isOff(node):
		return "it is off, and has no clients", true, nil
	}
	summary, err = c.fleet.Drain(ctx, hostOf(node), warn)
	return summary, true, err
}

func (c *controller) annotate(ctx context.Context, pods []*core.Pod, key, value string) (failures error) {
	patch, _ := json.Marshal(map[string]any{"metadata": map[string]any{"annotations": map[string]string{key: value}}})
	for _, p := range pods {
		_, err := c.api.CoreV1().Pods(p.Namespace).Patch(ctx, p.Name, types.MergePatchType, patch, meta.PatchOptions{})
		failures = errors.Join(failures, unlessGone(err))
	}
	return failures
}

// remove takes a host out of the fleet. One whose Node was deleted with no drain may still be running, and is drained first.
func (c *controller) remove(ctx context.Context, h host) error {
	node := &core.ObjectReference{Kind: "Node", Name: h.name, UID: types.UID(h.name)}
	warn := func(err error) { c.events.Event(node, core.EventTypeWarning, "RelayNotRemoved", err.Error()) }
	m, err := c.fleet.Members(ctx)
	if err != nil || !slices.Contains(hostsIn(&m), h) {
		return err
	}
	if g, known := m.Named(h.name); known && g.Mode != fleet.Drained && !g.Down() {
		// It may have just lost its power. Its front holds other drains up until it is removed, so this one does not wait out its deadline.
		draining, stop := context.WithCancel(ctx)
		defer stop()
		_, err = c.fleet.Drain(draining, h, func(err error) {
			if g, _ := c.members.Load().Named(h.name); g.Down() {
				stop()
			}
			warn(err)
		})
		if draining.Err() != nil {
			return draining.Err() // the next try removes it
		}
	}
	if err == nil {
		err = c.fleet.Remove(ctx, h, m)
	}
	if err != nil {
		warn(err)
		return err
	}
	c.events.Event(node, core.EventTypeNormal, "RelayRemoved", "it has left the fleet, and its certificates are revoked")
	return c.readMembers(ctx)
}

// finishRemovals is for a node that is no longer listed, and so has no job, though the last controller died or a daemon held the new key up.
func (c *controller) finishRemovals(ctx context.Context) error {
	if c.members.Load() == nil || len(c.jobs.hosts(removing)) > 0 {
		return nil
	}
	return c.fleet.FinishRemovals(ctx)
}

// found creates the fleet, once. A store that is empty later is refilled by the fleet, and a second fleet would be in its way.
func (c *controller) found(ctx context.Context, gateways []host) error {
	if _, err := c.api.CoreV1().ConfigMaps(c.Namespace).Get(ctx, names.FleetConfigMap, meta.GetOptions{}); !apierrors.IsNotFound(err) {
		return err
	}
	if err := c.fleet.Found(ctx, c.Rules.VIPs, c.Egress, gateways); err != nil {
		c.events.Event(c.self(), core.EventTypeWarning, "RelayNoFleet", err.Error())
		return err
	}
	var vips []string
	for _, vip := range c.Rules.VIPs {
		vips = append(vips, vip.String())
	}
	_, err := c.api.CoreV1().ConfigMaps(c.Namespace).Create(ctx, &core.ConfigMap{ // the chart refuses to change these
		ObjectMeta: meta.ObjectMeta{Name: names.FleetConfigMap}, Data: map[string]string{"vips": strings.Join(vips, ","), "egress": c.Egress.String()},
	}, meta.CreateOptions{})
	return err
}
