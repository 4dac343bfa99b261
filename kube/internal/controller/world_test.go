package controller

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	apps "k8s.io/api/apps/v1"
	certificates "k8s.io/api/certificates/v1"
	core "k8s.io/api/core/v1"
	discovery "k8s.io/api/discovery/v1"
	apimeta "k8s.io/apimachinery/pkg/api/meta"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes/fake"
	"k8s.io/client-go/tools/record"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/kube/internal/names"
	"github.com/tidewater/relay/server/kube/internal/plan"
)

const namespace = "relay"

// A fakeFleet notes what it is asked to do.
type fakeFleet struct {
	sync.Mutex
	members fleet.Members
	away    error
	drain   func(context.Context) error
	again   func(error) // the last drain's
	asked   []string
}

func (f *fakeFleet) note(format string, args ...any) {
	f.Lock()
	defer f.Unlock()
	f.asked = append(f.asked, fmt.Sprintf(format, args...))
}

func (f *fakeFleet) Members(context.Context) (fleet.Members, error) {
	f.Lock()
	defer f.Unlock()
	if f.away == nil && len(f.members.Gateways) == 0 {
		return f.members, store.ErrNoFleet
	}
	return f.members, f.away
}

func (f *fakeFleet) Found(_ context.Context, _ []netip.Addr, _ netip.Prefix, gateways []host) error {
	f.note("found with %s", gateways[0].name)
	return nil
}

func (f *fakeFleet) Drain(ctx context.Context, h host, again func(error)) (string, error) {
	f.Lock()
	f.again = again
	f.Unlock()
	if f.note("drain %s", h.name); f.drain != nil {
		if err := f.drain(ctx); err != nil {
			return "", err
		}
	}
	f.change(h.name, func(g *fleet.Gateway) { g.Mode = fleet.Drained })
	return "drained", nil
}

func (f *fakeFleet) Remove(_ context.Context, h host, _ fleet.Members) error {
	f.note("remove %s at %v", h.name, h.addr)
	f.Lock()
	defer f.Unlock()
	f.members.Gateways = slices.DeleteFunc(slices.Clone(f.members.Gateways), func(g fleet.Gateway) bool { return g.Name == h.name })
	return nil
}

func (f *fakeFleet) FinishRemovals(context.Context) error {
	f.note("finish the removals")
	return nil
}

func (f *fakeFleet) change(name string, edit func(*fleet.Gateway)) {
	f.Lock()
	defer f.Unlock()
	f.members.Gateways = slices.Clone(f.members.Gateways)
	edit(&f.members.Gateways[slices.IndexFunc(f.members.Gateways, func(g fleet.Gateway) bool { return g.Name == name })])
}

// A world is a fleet of n1 and n2, each with its guard, on a fake API server and a fake clock.
type world struct {
	*testing.T
	*controller
	server *fake.Clientset
	relay  *fakeFleet
	said   *record.FakeRecorder
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, server: fake.NewSimpleClientset(), relay: new(fakeFleet), said: record.NewFakeRecorder(1000)}
		w.controller = &controller{api: w.server, events: w.said, fleet: w.relay, Config: Config{Namespace: namespace, Rules: plan.Rules{
			VIPs: []netip.Addr{netip.MustParseAddr("192.0.2.1")}, Networks: []netip.Prefix{netip.MustParsePrefix("10.244.0.0/16")}, Check: func([]plan.Listener) error { return nil },
		}}}
		w.store = map[string]netip.Addr{"relay-store-0": netip.MustParseAddr("10.96.0.9")}
		t.Cleanup(w.jobs.done.Wait)
		w.put(&core.PodTemplate{ObjectMeta: own(names.GuardTemplate)}, &core.ConfigMap{ObjectMeta: own(names.FleetConfigMap)})
		for i, name := range []string{"n1", "n2"} {
			node := w.addNode(name, fmt.Sprint("10.0.0.", i+1), names.Edge, names.Member)
			w.addGuard("guard-"+name, name)
			w.relay.members.Gateways = append(w.relay.members.Gateways, fleet.Gateway{
				Name: name, Peer: steering.Peer{Addr: plan.AddrOf(node), Incarnation: 7}, Mode: fleet.Serving, Life: fleet.Alive,
			})
		}
		test(w)
	})
}

func own(name string) meta.ObjectMeta {
	return meta.ObjectMeta{Namespace: namespace, Name: name, UID: types.UID("uid-" + name)}
}

func (w *world) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) put(objects ...runtime.Object) {
	for _, o := range objects {
		w.must(w.server.Tracker().Add(o))
	}
}

func (w *world) addNode(name, addr string, labels ...string) *core.Node {
	node := &core.Node{
		ObjectMeta: meta.ObjectMeta{Name: name, UID: types.UID("uid-" + name), Labels: map[string]string{}},
		Status:     core.NodeStatus{Addresses: []core.NodeAddress{{Type: core.NodeInternalIP, Address: addr}}},
	}
	for _, label := range labels {
		node.Labels[label] = ""
	}
	w.put(node)
	return node
}

func (w *world) addGuard(name, node string) {
	pod := &core.Pod{ObjectMeta: own(name), Spec: core.PodSpec{NodeName: node}}
	pod.Labels, pod.Finalizers = map[string]string{names.Component: names.GuardPod}, []string{names.Finalizer, "somebody/else"}
	pod.Status = core.PodStatus{Phase: core.PodRunning, Conditions: []core.PodCondition{{Type: core.PodReady, Status: core.ConditionTrue}}}
	w.put(pod)
}

func (w *world) editPod(name string, edit func(*core.Pod)) {
	pod, err := w.api.CoreV1().Pods(namespace).Get(w.Context(), name, meta.GetOptions{})
	w.must(err)
	edit(pod)
	_, err = w.api.CoreV1().Pods(namespace).Update(w.Context(), pod, meta.UpdateOptions{})
	w.must(err)
}

func (w *world) editNode(name string, edit func(*core.Node)) {
	node := w.look().Nodes[name]
	edit(node)
	_, err := w.api.CoreV1().Nodes().Update(w.Context(), node, meta.UpdateOptions{})
	w.must(err)
}

func deleted(p *core.Pod) { p.DeletionTimestamp = new(meta.Now()) }
func ended(p *core.Pod)   { p.Status.Phase = core.PodSucceeded }

// evict does what "kubectl drain" and the kubelet do.
func (w *world) evict(node string) {
	w.editNode(node, func(n *core.Node) { n.Spec.Unschedulable = true })
	w.editPod("guard-"+node, deleted)
	w.editPod("guard-"+node, ended)
}

// look returns what informers that are up to date would have.
func (w *world) look() *cluster {
	var objects []any
	for _, kind := range []schema.GroupVersionKind{
		core.SchemeGroupVersion.WithKind("Node"), core.SchemeGroupVersion.WithKind("Service"), core.SchemeGroupVersion.WithKind("Secret"),
		core.SchemeGroupVersion.WithKind("Pod"), core.SchemeGroupVersion.WithKind("PodTemplate"), core.SchemeGroupVersion.WithKind("ConfigMap"),
		apps.SchemeGroupVersion.WithKind("Deployment"), discovery.SchemeGroupVersion.WithKind("EndpointSlice"),
		certificates.SchemeGroupVersion.WithKind("CertificateSigningRequest"),
	} {
		resource, _ := apimeta.UnsafeGuessKindToResource(kind)
		list, err := w.server.Tracker().List(resource, kind, "")
		w.must(err)
		w.must(apimeta.EachListItem(list, func(o runtime.Object) error { objects = append(objects, o); return nil }))
	}
	return newCluster(namespace, objects)
}

// settle runs the nodes' loop for ten seconds, and checks what the fleet was asked meanwhile. Repeats count once.
func (w *world) settle(asked ...string) {
	w.Helper()
	for range 10 {
		_ = w.readMembers(w.Context()) // the store may be away
		w.must(w.syncNodes(w.Context(), w.look()))
		time.Sleep(time.Second)
		synctest.Wait()
	}
	w.relay.Lock()
	defer w.relay.Unlock()
	if got := slices.Compact(w.relay.asked); !slices.Equal(got, asked) {
		w.Fatalf("the fleet was asked %q, and not %q", got, asked)
	}
	w.relay.asked = nil
}

func (w *world) expectHeld(pod string, want bool) {
	w.Helper()
	w.editPod(pod, func(p *core.Pod) {
		if slices.Contains(p.Finalizers, names.Finalizer) != want || !slices.Contains(p.Finalizers, "somebody/else") {
			w.Fatalf("%s has the finalizers %v; should it be held? %v", pod, p.Finalizers, want)
		}
	})
}

func (w *world) expectMember(node string, want bool) {
	if w.Helper(); plan.IsMember(w.look().Nodes[node]) != want {
		w.Fatalf("should %s be a member? %v", node, want)
	}
}

func (w *world) expectEvent(part string) {
	w.Helper()
	var all []string
	for len(w.said.Events) > 0 {
		all = append(all, <-w.said.Events)
	}
	if !strings.Contains(strings.Join(all, "\n"), part) {
		w.Fatalf("no Event says %q: %q", part, all)
	}
}
