package plan

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	core "k8s.io/api/core/v1"
	discovery "k8s.io/api/discovery/v1"

	"github.com/tidewater/relay/server/kube/internal/names"
)

// linger is how long a listener outlives its Service, with no backends. A new edge needs the port to take the pairs that are left.
const linger = time.Hour

// maxSettings keeps one Service from filling the plan's Secret.
const maxSettings = 64 << 10

// Rules are the fleet's.
type Rules struct {
	VIPs []netip.Addr
	// Networks are the agents' allow-backend.
	Networks []netip.Prefix
	// NodePorts has legs go to the nodes that run the pods, and so works on any pod network.
	NodePorts bool
	// Check returns what relay-edge has against these listeners. It takes all of its settings or none, so no Service may spoil them.
	Check func([]Listener) error
}

// A Cluster is what a plan is made from.
type Cluster struct {
	Now      time.Time
	Services []*core.Service // only Relay's
	// Slices and Secrets are by NAMESPACE/NAME, of their Service and their own.
	Slices  map[string][]*discovery.EndpointSlice
	Secrets map[string]*core.Secret
	Nodes   map[string]*core.Node
	// OldestEdge is when the oldest of the edge's pods was created.
	OldestEdge time.Time
}

// An Outcome is what a Service is told.
type Outcome struct {
	VIP     netip.Addr // zero if it has no listener
	Refused error      // its last good settings serve, if it had any
	Unused  error      // why some of its endpoints are no backends
}

// IsOurs reports whether Relay is to serve s.
func IsOurs(s *core.Service) bool {
	return s.Spec.Type == core.ServiceTypeLoadBalancer && s.Spec.LoadBalancerClass != nil && *s.Spec.LoadBalancerClass == names.Class
}

// NameOf returns NAMESPACE/NAME.
func NameOf(s *core.Service) string { return s.Namespace + "/" + s.Name }

type maker struct {
	Rules
	Cluster
	last   Plan
	owners map[netip.AddrPort]string
}

// Make returns the plan that follows last. A Service keeps the ports that it has, and free ones go to the oldest that asks.
func Make(r Rules, c Cluster, last Plan) (next Plan, outcomes map[string]Outcome) {
	m := maker{r, c, last, map[netip.AddrPort]string{}}
	services := slices.SortedFunc(slices.Values(c.Services), func(a, b *core.Service) int {
		return cmp.Or(a.CreationTimestamp.Compare(b.CreationTimestamp.Time), cmp.Compare(NameOf(a), NameOf(b)))
	})
	for _, s := range services {
		m.reserve(m.lastOf(s))
	}
	outcomes = map[string]Outcome{}
	for _, s := range services {
		var o Outcome
		listeners, err := m.listenersOf(s)
		if o.Refused = err; err != nil {
			listeners = m.lastOf(s)
		}
		for i, l := range listeners {
			var unused error
			listeners[i].Backends, unused = m.backendsOf(s, l.Listen.Port())
			o.VIP, o.Unused = l.Listen.Addr(), cmp.Or(o.Unused, unused)
			if errors.Is(err, errSourceRanges) {
				listeners[i].Backends = nil // the last settings would let everybody in
			}
		}
		m.reserve(listeners)
		next.Listeners, outcomes[NameOf(s)] = append(next.Listeners, listeners...), o
	}
	m.remember(&next)
	return next, outcomes
}

func (m maker) lastOf(s *core.Service) []Listener {
	return slices.DeleteFunc(slices.Clone(m.last.Listeners), func(l Listener) bool { return l.Service != NameOf(s) || !l.Gone.IsZero() })
}

func (m maker) reserve(listeners []Listener) {
	for _, l := range listeners {
		m.owners[l.Listen] = l.Service
	}
}

// remember adds what is left of the listeners that next lacks.
func (m maker) remember(next *Plan) {
	for _, l := range slices.Concat(m.last.Listeners, m.last.Closed) {
		if slices.ContainsFunc(next.Listeners, func(n Listener) bool { return n.Listen == l.Listen }) {
			continue
		}
		if l.Backends = nil; l.Gone.IsZero() {
			l.Gone = m.Now.UTC().Truncate(time.Second)
		}
		if closes := l.Gone.Add(linger); l.Service != "" && m.Now.Before(closes) {
			next.Listeners = append(next.Listeners, l)
		} else if l.Service != "" || m.OldestEdge.Before(closes) {
			next.Closed = append(next.Closed, Listener{Listen: l.Listen, TLS: l.TLS, Gone: l.Gone})
		}
	}
}

func (m maker) listenersOf(s *core.Service) ([]Listener, error) {
	listeners, err := m.read(s)
	if err != nil {
		return nil, err
	}
	if size := len(Plan{Listeners: listeners}.Marshal()); size > maxSettings {
		return nil, fmt.Errorf("its settings and its certificate, counted once for each port, take %d bytes, and may take %d", size, maxSettings)
	}
	vips, err := m.candidates(s)
	if err != nil {
		return nil, err
	}
	for _, vip := range vips {
		for i, l := range listeners {
			listeners[i].Listen = netip.AddrPortFrom(vip, l.Listen.Port())
		}
		if err = m.clash(listeners); err == nil {
			return listeners, m.Check(listeners)
		}
	}
	return nil, err
}

// candidates returns the VIPs that s may have, best first. One that it has does not change unless it asks.
func (m maker) candidates(s *core.Service) ([]netip.Addr, error) {
	if asked := cmp.Or(s.Annotations[vipKey], s.Spec.LoadBalancerIP); asked != "" {
		if vip, _ := netip.ParseAddr(asked); slices.Contains(m.VIPs, vip) {
			return []netip.Addr{vip}, nil
		}
		return nil, fmt.Errorf("%q is not one of the fleet's VIPs, which are %v", asked, m.VIPs)
	}
	if last := m.lastOf(s); len(last) > 0 {
		return []netip.Addr{last[0].Listen.Addr()}, nil
	}
	for _, ingress := range s.Status.LoadBalancer.Ingress { // the plan has been lost
		if vip, _ := netip.ParseAddr(ingress.IP); slices.Contains(m.VIPs, vip) {
			return []netip.Addr{vip}, nil
		}
	}
	used := map[netip.Addr]int{}
	for listen := range m.owners {
		used[listen.Addr()]++
	}
	return slices.SortedStableFunc(slices.Values(m.VIPs), func(a, b netip.Addr) int { return cmp.Compare(used[a], used[b]) }), nil
}

func (m maker) clash(listeners []Listener) error {
	for _, l := range listeners {
		if owner := m.owners[l.Listen]; owner != "" && owner != l.Service {
			return fmt.Errorf("%v belongs to the Service %s", l.Listen, owner)
		}
		if slices.ContainsFunc(slices.Concat(m.last.Listeners, m.last.Closed), func(was Listener) bool { return was.Listen == l.Listen && was.TLS != l.TLS }) {
			return fmt.Errorf("%v cannot begin or cease to end TLS, since its connections could not move between the two kinds; use another port or VIP", l.Listen)
		}
	}
	return nil
}
