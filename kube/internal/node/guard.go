package node

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
)

// Guard keeps its node serving until ctx ends. If the pod was not deleted, the node is then shutting down, and it drains that within the deadline.
// A deleted guard's drain is the controller's, which can wait for as long as it takes.
func (p Pod) Guard(ctx context.Context, certs string, deadline time.Duration) error {
	refilled := false
	p.awaitUncordon(ctx)
	wait.UntilWithContext(ctx, func(ctx context.Context) {
		// It looks again, since a drain that the controller was giving up may land after the undrain.
		if orders, answered := p.orders(ctx, certs); answered && (!refilled || orders.Has(fleet.ByShutdown, fleet.ByLastShutdown)) && p.isOnDuty(ctx) {
			refilled = relay(ctx, "host", "undrain") == nil
		}
	}, time.Second)
	ctx = context.WithoutCancel(ctx)
	if _, err := pki.Load(certs); err != nil || p.isDeleted(ctx) {
		return nil //nolint:nilerr // with no certificate, it has never joined
	}
	slog.Info("draining, since the node is shutting down")
	return relay(ctx, "host", "drain", "--deadline", deadline.String())
}

// awaitUncordon holds back a guard that the scheduler bound after a cordon. "kubectl drain" may have returned without seeing that one,
// so it must not bring clients. Any drain that begins after an uncordon does see it.
func (p Pod) awaitUncordon(ctx context.Context) {
	_ = wait.PollUntilContextCancel(ctx, time.Second, true, func(ctx context.Context) (bool, error) {
		node, err := p.API.CoreV1().Nodes().Get(ctx, p.Node, meta.GetOptions{})
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot tell whether the node is cordoned", "error", err)
		}
		return err == nil && !node.Spec.Unschedulable, nil
	}) // it fails only when ctx ends
}

func (p Pod) orders(ctx context.Context, certs string) (_ fleet.Orders, answered bool) {
	id, err := pki.Load(certs)
	if err != nil {
		return nil, false
	}
	client, err := admin.Connect(nil, id, nil) // the daemons are asked, and not the store
	if err != nil {
		return nil, false
	}
	defer client.Close()
	host, err := client.Describe(ctx, admin.Roles{Gateway: true, Front: true, Addr: p.Addr, FrontAddr: p.Addr})
	return host.Orders, err == nil
}

// isDeleted says no if it cannot tell, since a needless drain harms nobody.
func (p Pod) isDeleted(ctx context.Context) bool {
	pod, err := p.self(ctx)
	return err == nil && pod.DeletionTimestamp != nil
}

// isOnDuty says no if it cannot tell. A kubelet that is silent signals no guard that has been evicted, and an undrain would then undo the controller's drain.
func (p Pod) isOnDuty(ctx context.Context) bool {
	pod, err := p.self(ctx)
	return err == nil && pod.DeletionTimestamp == nil
}

func (p Pod) self(ctx context.Context) (*core.Pod, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return p.API.CoreV1().Pods(p.Namespace).Get(ctx, p.Name, meta.GetOptions{})
}

func relay(ctx context.Context, args ...string) error {
	cmd := exec.CommandContext(ctx, "relay", args...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}
