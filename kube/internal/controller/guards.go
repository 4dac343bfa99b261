package controller

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/client-go/kubernetes"

	"github.com/tidewater/relay/server/kube/internal/names"
)

// "kubectl drain" skips DaemonSets, so each edge node has a Deployment of one pod that it does evict. It then waits for that pod
// to be gone, which a finalizer prevents whatever the grace period. The next guard stays pending for as long as the node is cordoned.

const templateHash = names.Prefix + "template"

func isWanted(node *core.Node) bool {
	_, is := node.Labels[names.Edge]
	return is
}

func (c *controller) syncGuardSets(ctx context.Context, s *cluster) (failures error) {
	if s.guardTemplate == nil {
		return fmt.Errorf("the chart's PodTemplate %s is missing", names.GuardTemplate)
	}
	sets := c.api.AppsV1().Deployments(c.Namespace)
	stray := map[string]*apps.Deployment{}
	for _, set := range s.guardSets {
		stray[set.Name] = set
	}
	for _, node := range s.Nodes {
		if !isWanted(node) {
			continue
		}
		var err error
		want := guardSet(s.guardTemplate, node)
		if has := stray[want.Name]; has == nil {
			_, err = sets.Create(ctx, want, meta.CreateOptions{})
		} else if has.Annotations[templateHash] != want.Annotations[templateHash] {
			has = has.DeepCopy()
			has.Annotations, has.Spec = labels.Merge(has.Annotations, want.Annotations), want.Spec
			_, err = sets.Update(ctx, has, meta.UpdateOptions{})
		}
		if delete(stray, want.Name); !apierrors.IsAlreadyExists(err) {
			failures = errors.Join(failures, err)
		}
	}
	for name := range stray {
		failures = errors.Join(failures, unlessGone(sets.Delete(ctx, name, meta.DeleteOptions{})))
	}
	return failures
}

func guardSet(from *core.PodTemplate, node *core.Node) *apps.Deployment {
	own := map[string]string{names.GuardOf: string(node.UID), names.Component: names.GuardPod}
	template := *from.Template.DeepCopy()
	template.Labels, template.Finalizers = labels.Merge(template.Labels, own), []string{names.Finalizer}
	template.Spec.Affinity = &core.Affinity{NodeAffinity: &core.NodeAffinity{RequiredDuringSchedulingIgnoredDuringExecution: &core.NodeSelector{
		NodeSelectorTerms: []core.NodeSelectorTerm{{MatchFields: []core.NodeSelectorRequirement{
			{Key: meta.ObjectNameField, Operator: core.NodeSelectorOpIn, Values: []string{node.Name}},
		}}},
	}}}
	text, _ := json.Marshal(template) // it came as such
	uid := sha256.Sum256([]byte(node.UID))
	return &apps.Deployment{
		ObjectMeta: meta.ObjectMeta{
			Name: fmt.Sprintf("relay-guard-%x", uid[:5]), Labels: template.Labels,
			Annotations: map[string]string{templateHash: fmt.Sprintf("%x", sha256.Sum256(text))},
		},
		Spec: apps.DeploymentSpec{
			Replicas: new(int32(1)), RevisionHistoryLimit: new(int32(0)), Selector: &meta.LabelSelector{MatchLabels: own}, Template: template,
			// The new guard comes first, so that a rollout drains nothing.
			Strategy: apps.DeploymentStrategy{RollingUpdate: &apps.RollingUpdateDeployment{MaxSurge: new(intstr.FromInt32(1)), MaxUnavailable: new(intstr.FromInt32(0))}},
		},
	}
}

// guards are those that are bound to one node.
type guards struct {
	onDuty   []*core.Pod // they run, or will, and undrain the node
	evicted  []*core.Pod // they wait for the finalizer to go
	finished []*core.Pod // they have ended, as in a shutdown, and nobody has deleted them
}

func guardsOn(node string, pods []*core.Pod) (g guards) {
	for _, p := range pods {
		switch {
		case p.Spec.NodeName != node || p.Labels[names.Component] != names.GuardPod:
		case p.DeletionTimestamp != nil:
			if slices.Contains(p.Finalizers, names.Finalizer) {
				g.evicted = append(g.evicted, p)
			}
		case hasEnded(p):
			g.finished = append(g.finished, p)
		default:
			g.onDuty = append(g.onDuty, p)
		}
	}
	return g
}

func hasEnded(p *core.Pod) bool {
	return p.Status.Phase == core.PodSucceeded || p.Status.Phase == core.PodFailed
}

func isReady(p *core.Pod) bool {
	return slices.ContainsFunc(p.Status.Conditions, func(c core.PodCondition) bool { return c.Type == core.PodReady && c.Status == core.ConditionTrue })
}

// release lets pods go, and with them whoever waits for their eviction.
func release(ctx context.Context, api kubernetes.Interface, pods []*core.Pod) (failures error) {
	patch := fmt.Appendf(nil, `{"metadata": {"$deleteFromPrimitiveList/finalizers": [%q]}}`, names.Finalizer)
	for _, p := range pods {
		_, err := api.CoreV1().Pods(p.Namespace).Patch(ctx, p.Name, types.StrategicMergePatchType, patch, meta.PatchOptions{})
		failures = errors.Join(failures, unlessGone(err))
	}
	return failures
}

func unlessGone(err error) error {
	if apierrors.IsNotFound(err) {
		return nil
	}
	return err
}
