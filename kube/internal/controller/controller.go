// Package controller keeps a fleet in step with its cluster. Nothing that it does is on a client's path.
//
//	controller.go  the election, and a loop for each of the next three
//	signer.go      answers signing requests, with the key of authority.go
//	services.go    publishes the edges' plan, and each Service's VIP
//	nodes.go       admits nodes, and decides which to drain and remove; drains.go does those, as jobs.go runs them
//	guards.go      keeps one guard on each edge node
//	uninstall.go   removes what the others have made
package controller

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/leaderelection"
	"k8s.io/client-go/tools/leaderelection/resourcelock"
	"k8s.io/client-go/tools/record"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/kube/internal/names"
	"github.com/tidewater/relay/server/kube/internal/plan"
)

const (
	// retryEvery is also how soon a loop notices what only the fleet, or the clock, has changed.
	retryEvery = 2 * time.Second
	// settleFor lets a burst of changes cost one look.
	settleFor = 50 * time.Millisecond
)

// Config is the chart's.
type Config struct {
	Namespace, Pod string
	Rules          plan.Rules
	Egress         netip.Prefix
}

type controller struct {
	Config
	api       kubernetes.Interface
	events    record.EventRecorder
	authority *pki.Authority
	store     map[string]netip.Addr // by pod
	fleet     operator
	members   atomic.Pointer[fleet.Members] // as last read
	jobs      jobs
}

// Run returns nil when ctx ends, and an error if it loses the election.
func Run(ctx context.Context, api kubernetes.Interface, events record.EventRecorder, config Config) (err error) {
	c := &controller{Config: config, api: api, events: events}
	c.Rules.Check = new(edgeChecker).check
	client, err := c.enrolSelf(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	c.fleet = relay{client}
	lease := &resourcelock.LeaseLock{
		LeaseMeta: meta.ObjectMeta{Namespace: c.Namespace, Name: names.Lease}, Client: api.CoordinationV1(),
		LockConfig: resourcelock.ResourceLockConfig{Identity: c.Pod},
	}
	leaderelection.RunOrDie(ctx, leaderelection.LeaderElectionConfig{
		Lock: lease, LeaseDuration: 15 * time.Second, RenewDeadline: 10 * time.Second, RetryPeriod: time.Second, ReleaseOnCancel: true,
		Callbacks: leaderelection.LeaderCallbacks{OnStartedLeading: c.lead, OnStoppedLeading: func() {}},
	})
	if ctx.Err() == nil {
		return errors.New("this controller no longer leads")
	}
	return nil
}

func (c *controller) lead(ctx context.Context) {
	w := watch(ctx, c.api, c.Namespace)
	if w == nil {
		return
	}
	var loops sync.WaitGroup
	for _, step := range []func(context.Context, *cluster) error{c.syncRequests, c.syncServices, c.syncNodes} {
		changed := w.subscribe()
		loops.Go(func() { repeat(ctx, changed, func() error { return step(ctx, w.snapshot()) }) })
	}
	loops.Go(func() { repeat(ctx, nil, func() error { return c.readMembers(ctx) }) })
	loops.Go(func() { repeat(ctx, nil, func() error { return c.finishRemovals(ctx) }) })
	loops.Wait()
}

// self is what an Event is about if it is about the whole fleet.
func (c *controller) self() *core.ObjectReference {
	return &core.ObjectReference{Kind: "Pod", Namespace: c.Namespace, Name: c.Pod}
}

func (c *controller) readMembers(ctx context.Context) error {
	m, err := c.fleet.Members(ctx)
	if err == nil {
		c.members.Store(&m)
	}
	return err
}

// repeat runs step until ctx ends, and logs each new failure.
func repeat(ctx context.Context, changed <-chan struct{}, step func() error) {
	for said := ""; ctx.Err() == nil; time.Sleep(settleFor) {
		if err := step(); err == nil {
			said = ""
		} else if err.Error() != said && ctx.Err() == nil {
			said = err.Error()
			slog.Warn("trying again", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(retryEvery):
		}
	}
}
