// Package rig is a lab for tests that break it: faults, and a view of what the
// fleet has made of them.
package rig

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

// patience is only there to end a test that has failed.
const patience = time.Minute

// ShortGrace has a gateway declared dead about 9 s after it falls silent. It is for the
// tests of what follows a death, and of what must not be taken for one.
const ShortGrace = time.Second

// A Rig is a running lab. Its methods stop the test when they fail.
type Rig struct {
	*labtest.Fleet
	Store *store.Store
	t     *testing.T
}

// Start makes the test parallel, and brings up a lab for it.
func Start(t *testing.T, o lab.Options) *Rig {
	t.Helper()
	t.Parallel()
	return On(t, labtest.Start(t, o))
}

// On is for a lab that is running already.
func On(t *testing.T, f *labtest.Fleet) *Rig {
	t.Helper()
	r := &Rig{Fleet: f, t: t}
	addrs, certs := r.Access()
	id, err := pki.Load(certs)
	r.Check(err)
	var endpoints []string
	for _, addr := range addrs {
		endpoints = append(endpoints, addr.String())
	}
	r.Store, err = store.Connect(endpoints, id, r.Dial)
	r.Check(err)
	t.Cleanup(func() { r.Store.Close() })
	return r
}

// Check stops the test if there is an error.
func (r *Rig) Check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// Do applies one of the lab's actions to each of nodes.
func (r *Rig) Do(action string, nodes ...string) {
	r.t.Helper()
	if action == "kill" {
		r.Check(r.KillTogether(r.t.Context(), nodes...))
	} else {
		r.DoWith(action, "", nodes...)
	}
}

// DoWith is like Do, for an action that takes an argument.
func (r *Rig) DoWith(action, arg string, nodes ...string) {
	r.t.Helper()
	for _, node := range nodes {
		r.Check(r.Fault(r.t.Context(), action, node, arg))
	}
}

// Named returns the names of the nodes that have a role.
func (r *Rig) Named(role lab.Role) (names []string) {
	for _, n := range r.MustStatus().Nodes {
		if n.Role == role {
			names = append(names, n.Name)
		}
	}
	return names
}

// Between cuts or heals the way between node and each of peers.
func (r *Rig) Between(action, node string, peers ...string) {
	r.t.Helper()
	for _, peer := range peers {
		r.Check(r.Fault(r.t.Context(), action, node, peer))
	}
}

// BootUnready restarts a node that must not become ready, and watches it for that long.
func (r *Rig) BootUnready(node string, watch time.Duration) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), watch)
	defer cancel()
	if err := r.Fault(ctx, "restart", node, ""); !errors.Is(err, context.DeadlineExceeded) {
		r.t.Fatalf("%s should have started and then waited, but: %v", node, err)
	}
}

// Signal signals a node's processes of one role.
func (r *Rig) Signal(node, role string, sig syscall.Signal) {
	r.t.Helper()
	for _, p := range r.MustStatus().Node(node).Processes {
		if p.Role == role {
			r.Check(syscall.Kill(p.PID, sig))
		}
	}
}

// Pin returns the path of something that a node's datapath has pinned, such as "gate/members".
func (r *Rig) Pin(node, name string) string {
	return filepath.Join(r.Dir(), "nodes", node, "run/bpf", name)
}

// Eventually waits for something that must happen.
func (r *Rig) Eventually(what string, holds func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("it never happened that %s", what)
		}
	}
}

// Record returns what the store says of a gateway.
func (r *Rig) Record(name string) (g fleet.Gateway) {
	r.t.Helper()
	r.Eventually("the store answered", func() bool {
		members, err := r.Store.Members(r.t.Context())
		g, _ = members.Named(name)
		return err == nil
	})
	return g
}

// AwaitDead returns once the fleet has declared a gateway dead.
func (r *Rig) AwaitDead(name string) {
	r.t.Helper()
	r.Eventually(name+" was declared dead", func() bool { return r.Record(name).Life == fleet.Dead })
}

// Routed reports whether the router sends the VIPs' traffic to a front.
func (r *Rig) Routed(front string) bool {
	r.t.Helper()
	fronts, err := r.RoutedFronts()
	r.Check(err)
	return slices.Contains(fronts, front)
}
