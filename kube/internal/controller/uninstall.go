package controller

import (
	"context"
	"errors"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/kubernetes"

	"github.com/tidewater/relay/server/kube/internal/names"
)

// Uninstall removes what the controller has made, once Helm has removed the controller. Nothing else would let the guards go.
func Uninstall(ctx context.Context, api kubernetes.Interface, namespace string) error {
	guards, pods := meta.ListOptions{LabelSelector: names.GuardOf}, api.CoreV1().Pods(namespace)
	err := wait.PollUntilContextCancel(ctx, time.Second, true, func(ctx context.Context) (done bool, _ error) {
		if err := api.AppsV1().Deployments(namespace).DeleteCollection(ctx, meta.DeleteOptions{}, guards); err != nil {
			return false, err
		}
		left, err := pods.List(ctx, guards)
		if err != nil {
			return false, err
		}
		done = true
		for _, p := range left.Items {
			done = done && p.DeletionTimestamp != nil && len(p.Finalizers) == 0
			err = errors.Join(err, release(ctx, api, []*core.Pod{&p}), unlessGone(pods.Delete(ctx, p.Name, *meta.NewDeleteOptions(1))))
		}
		return done, err
	})
	if err != nil {
		return err
	}
	members, err := api.CoreV1().Nodes().List(ctx, meta.ListOptions{LabelSelector: names.Member})
	if err != nil {
		return err
	}
	for _, node := range members.Items {
		err = errors.Join(err, setMember(ctx, api, node.Name, false))
	}
	return errors.Join(err,
		unlessGone(api.CoreV1().ConfigMaps(namespace).Delete(ctx, names.FleetConfigMap, meta.DeleteOptions{})),
		unlessGone(api.CoreV1().Secrets(namespace).Delete(ctx, names.PlanSecret, meta.DeleteOptions{})),
		unlessGone(api.CoreV1().Secrets(namespace).Delete(ctx, names.AuthoritySecret, meta.DeleteOptions{})))
}
