package controller

import (
	"context"
	"slices"
	"sync"

	apps "k8s.io/api/apps/v1"
	certificates "k8s.io/api/certificates/v1"
	core "k8s.io/api/core/v1"
	discovery "k8s.io/api/discovery/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/informers"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"

	"github.com/tidewater/relay/server/kube/internal/names"
	"github.com/tidewater/relay/server/kube/internal/plan"
)

// A cluster is what the informers have at one moment. Its objects must not be changed.
type cluster struct {
	plan.Cluster
	requests []*certificates.CertificateSigningRequest

	// These are of Relay's namespace.
	pods          []*core.Pod
	guardSets     []*apps.Deployment
	guardTemplate *core.PodTemplate
	planSecret    *core.Secret
	founded       bool
}

func newCluster(namespace string, objects []any) *cluster {
	c := &cluster{Cluster: plan.Cluster{
		Now: meta.Now().Time, Nodes: map[string]*core.Node{}, Secrets: map[string]*core.Secret{}, Slices: map[string][]*discovery.EndpointSlice{},
	}}
	c.OldestEdge = c.Now
	for _, object := range objects {
		c.add(namespace, object)
	}
	return c
}

func (c *cluster) add(namespace string, object any) {
	switch o := object.(type) {
	case *core.Node:
		c.Nodes[o.Name] = o
	case *core.Service:
		if plan.IsOurs(o) {
			c.Services = append(c.Services, o)
		}
	case *discovery.EndpointSlice:
		service := o.Namespace + "/" + o.Labels[discovery.LabelServiceName]
		c.Slices[service] = append(c.Slices[service], o)
	case *core.Secret:
		if o.Type == core.SecretTypeTLS {
			c.Secrets[o.Namespace+"/"+o.Name] = o
		} else if o.Namespace == namespace && o.Name == names.PlanSecret {
			c.planSecret = o
		}
	case *certificates.CertificateSigningRequest:
		c.requests = append(c.requests, o)
	case *core.Pod:
		if c.pods = append(c.pods, o); o.Labels[names.Component] == names.EdgePod && o.CreationTimestamp.Time.Before(c.OldestEdge) {
			c.OldestEdge = o.CreationTimestamp.Time
		}
	case *apps.Deployment:
		if o.Labels[names.GuardOf] != "" {
			c.guardSets = append(c.guardSets, o)
		}
	case *core.PodTemplate:
		if o.Name == names.GuardTemplate {
			c.guardTemplate = o
		}
	case *core.ConfigMap:
		c.founded = c.founded || o.Name == names.FleetConfigMap
	}
}

func (c *cluster) podsOf(component string) []*core.Pod {
	return slices.DeleteFunc(slices.Clone(c.pods), func(p *core.Pod) bool { return p.Labels[names.Component] != component })
}

type watcher struct {
	namespace string
	informers []cache.SharedIndexInformer

	mu          sync.Mutex
	subscribers []chan struct{}
}

// watch returns once it has seen everything, or nil if ctx ends first.
func watch(ctx context.Context, api kubernetes.Interface, namespace string) *watcher {
	where := func(namespace, fields string) informers.SharedInformerFactory {
		return informers.NewSharedInformerFactoryWithOptions(api, 0, informers.WithNamespace(namespace),
			informers.WithTweakListOptions(func(o *meta.ListOptions) { o.FieldSelector = fields }))
	}
	all, own := where("", ""), where(namespace, "")
	w := &watcher{namespace: namespace, informers: []cache.SharedIndexInformer{
		all.Core().V1().Nodes().Informer(),
		all.Core().V1().Services().Informer(),
		all.Discovery().V1().EndpointSlices().Informer(),
		where("", "type="+string(core.SecretTypeTLS)).Core().V1().Secrets().Informer(),
		where("", "spec.signerName="+names.Signer).Certificates().V1().CertificateSigningRequests().Informer(),
		where(namespace, "metadata.name="+names.PlanSecret).Core().V1().Secrets().Informer(),
		own.Core().V1().Pods().Informer(),
		own.Core().V1().PodTemplates().Informer(),
		own.Core().V1().ConfigMaps().Informer(),
		own.Apps().V1().Deployments().Informer(),
	}}
	var synced []cache.InformerSynced
	for _, informer := range w.informers {
		_, _ = informer.AddEventHandler(cache.ResourceEventHandlerFuncs{ // it fails only once stopped
			AddFunc: w.tell, UpdateFunc: func(_, object any) { w.tell(object) }, DeleteFunc: w.tell,
		})
		go informer.RunWithContext(ctx)
		synced = append(synced, informer.HasSynced)
	}
	if !cache.WaitForCacheSync(ctx.Done(), synced...) {
		return nil
	}
	return w
}

func (w *watcher) subscribe() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	changed := make(chan struct{}, 1)
	w.subscribers = append(w.subscribers, changed)
	return changed
}

func (w *watcher) tell(any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, changed := range w.subscribers {
		select {
		case changed <- struct{}{}:
		default:
		}
	}
}

func (w *watcher) snapshot() *cluster {
	var objects []any
	for _, informer := range w.informers {
		objects = append(objects, informer.GetStore().List()...)
	}
	return newCluster(w.namespace, objects)
}
