package plan

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	core "k8s.io/api/core/v1"
	discovery "k8s.io/api/discovery/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/tidewater/relay/server/kube/internal/names"
)

// A world has an edge node, and two others.
type world struct {
	*testing.T
	Rules
	Cluster
	plan     Plan
	outcomes map[string]Outcome
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, Rules: Rules{
		VIPs:     []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")},
		Networks: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")},
		Check: func(all []Listener) error {
			if all[0].Settings["balance"] == "fastest" {
				return errors.New("no such policy")
			}
			return nil
		},
	}, Cluster: Cluster{
		Now: time.Unix(1e9, 0), OldestEdge: time.Unix(1e9, 0), Slices: map[string][]*discovery.EndpointSlice{}, Nodes: map[string]*core.Node{},
		Secrets: map[string]*core.Secret{"ns/site": {Data: map[string][]byte{core.TLSCertKey: []byte("chain"), core.TLSPrivateKeyKey: []byte("key")}}, "other/theirs": {}},
	}}
	for i, name := range []string{"edge", "a", "b"} {
		w.Nodes[name] = &core.Node{ObjectMeta: meta.ObjectMeta{Name: name}, Status: core.NodeStatus{
			Addresses: []core.NodeAddress{{Type: core.NodeInternalIP, Address: "fd00::1"}, {Type: core.NodeInternalIP, Address: fmt.Sprint("10.0.0.", i)}},
		}}
	}
	w.Nodes["edge"].Labels = map[string]string{names.Member: ""}
	return w
}

// add makes a Service that is younger than the others.
func (w *world) add(name string, ports ...int32) *core.Service {
	s := &core.Service{ObjectMeta: meta.ObjectMeta{Namespace: "ns", Name: name, Annotations: map[string]string{}, CreationTimestamp: meta.Unix(int64(len(w.Services)), 0)}}
	for _, port := range ports {
		s.Spec.Ports = append(s.Spec.Ports, core.ServicePort{Name: fmt.Sprint("p", port), Port: port, Protocol: core.ProtocolTCP, NodePort: 30000 + port})
	}
	w.Services = append(w.Services, s)
	return s
}

// run gives s a pod, in a slice of its own, which listens 8000 above each port.
func (w *world) run(s *core.Service, addr, node string, ready bool) {
	slice := &discovery.EndpointSlice{AddressType: discovery.AddressTypeIPv4, Endpoints: []discovery.Endpoint{
		{Addresses: []string{addr}, NodeName: &node, Conditions: discovery.EndpointConditions{Ready: &ready}},
	}}
	for _, p := range s.Spec.Ports {
		slice.Ports = append(slice.Ports, discovery.EndpointPort{Name: &p.Name, Port: new(8000 + p.Port)})
	}
	w.Slices[NameOf(s)] = append(w.Slices[NameOf(s)], slice)
}

// expect makes the next plan, from the last as it was stored.
func (w *world) expect(want ...string) {
	w.Helper()
	last, err := Parse(w.plan.Marshal())
	if err != nil {
		w.Fatal(err)
	}
	w.plan, w.outcomes = Make(w.Rules, w.Cluster, last)
	if again, _ := Make(w.Rules, w.Cluster, w.plan); string(again.Marshal()) != string(w.plan.Marshal()) {
		w.Errorf("the plan does not settle:\n%s\n%s", w.plan.Marshal(), again.Marshal())
	}
	var got []string
	for _, l := range w.plan.Listeners {
		line := fmt.Sprint(strings.TrimPrefix(l.Service, "ns/"), " ", l.Listen, " ", l.Backends)
		if len(l.Settings) > 0 {
			line += fmt.Sprint(" ", l.Settings)
		}
		if l.TLS {
			line += fmt.Sprintf(" %q", l.PEM)
		}
		got = append(got, line)
	}
	if got, want := strings.Join(got, "\n"), strings.Join(want, "\n"); got != want {
		w.Fatalf("got:\n%s\nwant:\n%s\noutcomes: %v", got, want, w.outcomes)
	}
}

func (w *world) told(s *core.Service, part string) {
	w.Helper()
	if o := w.outcomes[NameOf(s)]; !strings.Contains(fmt.Sprint(o.Refused, o.Unused), part) {
		w.Errorf("%s was told %+v, and not %q", s.Name, o, part)
	}
}

func TestReadyEndpointsAreTheBackends(t *testing.T) {
	w := newWorld(t)
	s := w.add("web", 80, 443)
	w.expect("web 192.0.2.1:80 []", "web 192.0.2.1:443 []")
	w.run(s, "10.1.0.2", "b", true)
	w.run(s, "10.1.0.1", "a", true)
	w.run(s, "10.1.0.1", "a", true)
	w.run(s, "10.1.0.3", "a", false)
	w.expect("web 192.0.2.1:80 [{10.1.0.1:8080 1} {10.1.0.2:8080 1}]", "web 192.0.2.1:443 [{10.1.0.1:8443 1} {10.1.0.2:8443 1}]")
	w.told(s, "<nil> <nil>")
}

func TestAnEndpointThatNoLegCouldReachIsLeftOut(t *testing.T) {
	for why, pod := range map[string][2]string{"runs on the edge node": {"10.1.0.9", "edge"}, "backends.networks": {"172.16.0.1", "a"}} {
		w := newWorld(t)
		s := w.add("web", 80)
		w.run(s, "10.1.0.1", "a", true)
		w.run(s, pod[0], pod[1], true)
		w.expect("web 192.0.2.1:80 [{10.1.0.1:8080 1}]")
		w.told(s, why)
	}
}

func TestNodePortsAreWeighedByTheirPods(t *testing.T) {
	w := newWorld(t)
	w.NodePorts = true
	s := w.add("web", 80)
	w.run(s, "172.16.0.1", "a", true)
	w.run(s, "172.16.0.2", "a", true)
	w.run(s, "172.16.1.1", "b", true)
	w.expect()
	w.told(s, "externalTrafficPolicy: Local")
	s.Spec.ExternalTrafficPolicy = core.ServiceExternalTrafficPolicyLocal
	w.expect("web 192.0.2.1:80 [{10.0.0.1:30080 2} {10.0.0.2:30080 1}]")
}

func TestServicesShareVIPsOnlyWhenTheyMust(t *testing.T) {
	w := newWorld(t)
	w.add("first", 80)
	w.add("second", 81)
	w.add("third", 80)
	last := w.add("fourth", 80)
	w.expect("first 192.0.2.1:80 []", "second 192.0.2.2:81 []", "third 192.0.2.2:80 []")
	w.told(last, "belongs to the Service")
}

func TestNoServiceTakesAnothersPort(t *testing.T) {
	w := newWorld(t)
	older, holder := w.add("older", 80), w.add("holder", 80)
	w.expect("older 192.0.2.1:80 []", "holder 192.0.2.2:80 []")
	older.Annotations[vipKey] = "192.0.2.2"
	w.expect("older 192.0.2.1:80 []", "holder 192.0.2.2:80 []")
	w.told(older, "ns/holder")
	w.told(holder, "<nil> <nil>")
}

func TestAServiceKeepsItsVIPIfThePlanIsLost(t *testing.T) {
	w := newWorld(t)
	w.add("web", 80).Status.LoadBalancer.Ingress = []core.LoadBalancerIngress{{IP: "192.0.2.2"}}
	w.expect("web 192.0.2.2:80 []")
}

func TestAMistakeLeavesTheLastSettingsWithNewBackends(t *testing.T) {
	for why, spoil := range map[string]func(*core.Service){
		"no such policy":     func(s *core.Service) { s.Annotations[names.Prefix+"balance"] = "fastest" },
		"unknown annotation": func(s *core.Service) { s.Annotations[names.Prefix+"cert"] = "/etc/shadow" },
		"not one of":         func(s *core.Service) { s.Spec.LoadBalancerIP = "198.51.100.1" },
		"has no Secret":      func(s *core.Service) { s.Annotations[secretKey] = "../other/theirs" },
		"needs " + secretKey: func(s *core.Service) { s.Annotations[tlsPortsKey] = "80" },
		"cannot begin":       func(s *core.Service) { s.Annotations[secretKey] = "site" },
		"only TCP": func(s *core.Service) {
			s.Spec.Ports = append(s.Spec.Ports, core.ServicePort{Port: 53, Protocol: core.ProtocolUDP})
		},
		"the health check's": func(s *core.Service) {
			s.Spec.Ports = append(s.Spec.Ports, core.ServicePort{Port: 7403, Protocol: core.ProtocolTCP})
		},
		"may take 65536":       func(s *core.Service) { s.Annotations[names.Prefix+"check-http"] = strings.Repeat("/", maxSettings) },
		"only IPv4":            func(s *core.Service) { s.Spec.IPFamilies = []core.IPFamily{core.IPv6Protocol} },
		`has no port "secure"`: func(s *core.Service) { s.Annotations[secretKey], s.Annotations[tlsPortsKey] = "site", "secure" },
	} {
		t.Run(why, func(t *testing.T) {
			w := newWorld(t)
			s := w.add("web", 80)
			s.Spec.SessionAffinity = core.ServiceAffinityClientIP
			w.expect("web 192.0.2.1:80 [] map[balance:source]")
			spoil(s)
			w.run(s, "10.1.0.1", "a", true)
			w.expect("web 192.0.2.1:80 [{10.1.0.1:8080 1}] map[balance:source]")
			w.told(s, why)
		})
	}
}

func TestSourceRangesLetNobodyIn(t *testing.T) {
	w := newWorld(t)
	s := w.add("web", 80)
	w.run(s, "10.1.0.1", "a", true)
	w.expect("web 192.0.2.1:80 [{10.1.0.1:8080 1}]")
	s.Spec.LoadBalancerSourceRanges = []string{"10.0.0.0/8"}
	w.expect("web 192.0.2.1:80 []")
	w.told(s, "loadBalancerSourceRanges")
}

func TestOnlyTheNamedPortsEndTLS(t *testing.T) {
	w := newWorld(t)
	w.add("web", 80, 443, 444).Annotations = map[string]string{secretKey: "site", tlsPortsKey: "p443, 444", names.Prefix + "alpn": "h2"}
	w.expect("web 192.0.2.1:80 []", `web 192.0.2.1:443 [] map[alpn:h2] "chain\nkey"`, `web 192.0.2.1:444 [] map[alpn:h2] "chain\nkey"`)
}

func TestAPortKeepsItsKindWhileAnyEdgeMayHaveIt(t *testing.T) {
	w := newWorld(t)
	w.VIPs = w.VIPs[:1]
	w.run(w.add("old", 443), "10.1.0.1", "a", true)
	w.expect("old 192.0.2.1:443 [{10.1.0.1:8443 1}]")
	w.Services = nil
	s := w.add("new", 443)
	s.Annotations[secretKey] = "site"
	w.expect("old 192.0.2.1:443 []")

	w.Now = w.Now.Add(linger)
	w.expect()
	w.expect()
	w.told(s, "cannot begin")

	w.OldestEdge = w.Now
	w.plan, _ = Make(w.Rules, w.Cluster, w.plan)
	w.expect(`new 192.0.2.1:443 [] "chain\nkey"`)
}

func BenchmarkMake(b *testing.B) {
	for _, pods := range []int{10, 10000} {
		b.Run(fmt.Sprint(pods), func(b *testing.B) {
			w := newWorld(nil)
			for i := range 10 {
				s := w.add(fmt.Sprint("s", i), int32(80+i))
				for j := range pods / 10 {
					w.run(s, fmt.Sprintf("10.%d.%d.%d", i+1, j/256, j%256), "a", true)
				}
			}
			for b.Loop() {
				w.plan, _ = Make(w.Rules, w.Cluster, w.plan)
				b.ReportMetric(float64(len(w.plan.Marshal())), "bytes")
			}
		})
	}
}
