package controller

import (
	"net/netip"
	"os/exec"
	"strings"
	"testing"
	"time"

	core "k8s.io/api/core/v1"
	discovery "k8s.io/api/discovery/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/tidewater/relay/server/kube/internal/names"
	"github.com/tidewater/relay/server/kube/internal/plan"
)

// addService gives it one pod on that node.
func (w *world) addService(name, node string) {
	w.put(&core.Service{
		ObjectMeta: meta.ObjectMeta{Namespace: "ns", Name: name},
		Spec:       core.ServiceSpec{Type: core.ServiceTypeLoadBalancer, LoadBalancerClass: new(names.Class), Ports: []core.ServicePort{{Port: 80, Protocol: core.ProtocolTCP}}},
	}, &discovery.EndpointSlice{
		ObjectMeta:  meta.ObjectMeta{Namespace: "ns", Name: name, Labels: map[string]string{discovery.LabelServiceName: name}},
		AddressType: discovery.AddressTypeIPv4, Ports: []discovery.EndpointPort{{Port: new(int32(8080))}},
		Endpoints: []discovery.Endpoint{{Addresses: []string{"10.244.0.5"}, NodeName: &node}},
	})
}

func TestAServiceIsToldItsVIPOrWhyItHasNone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.addService("first", "worker")
		w.addService("second", "worker")
		w.put(&core.Service{ObjectMeta: meta.ObjectMeta{Namespace: "ns", Name: "anothers"}, Spec: core.ServiceSpec{Type: core.ServiceTypeLoadBalancer}})
		w.must(w.syncServices(w.Context(), w.look()))
		w.expectEvent("Refused 192.0.2.1:80 belongs to the Service ns/first")

		s := w.look()
		if text := string(s.planSecret.Data[names.PlanKey]); !strings.Contains(text, "10.244.0.5:8080") || len(s.Services) != 2 {
			t.Errorf("the plan for %d Services is %s", len(s.Services), text)
		}
		for _, service := range s.Services {
			ingress, served := service.Status.LoadBalancer.Ingress, service.Status.Conditions[0].Status == meta.ConditionTrue
			if hasVIP := len(ingress) == 1 && ingress[0].IP == "192.0.2.1" && *ingress[0].IPMode == core.LoadBalancerIPModeProxy; hasVIP != served || served != (service.Name == "first") {
				t.Errorf("%s has the status %v", service.Name, service.Status)
			}
		}
		w.server.ClearActions()
		if w.must(w.syncServices(w.Context(), s)); len(w.server.Actions()) > 0 {
			t.Errorf("with nothing new, it did %v", w.server.Actions())
		}
	})
}

func TestTheEdgeItselfJudgesAServicesSettings(t *testing.T) {
	bin := t.TempDir()
	if said, err := exec.Command("go", "build", "-buildvcs=false", "-o", bin, "github.com/tidewater/relay/proxy/cmd/relay-edge").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	t.Setenv("PATH", bin)
	t.Setenv("RELAY_AGENT", bin+"/none")
	var checker edgeChecker
	for want, l := range map[string]plan.Listener{
		"":                    {Settings: map[string]string{"balance": "source", "idle-timeout": "4m", "proxy-protocol": "true", "max-connections": "5", "check-http": "/up"}},
		"balance needs":       {Settings: map[string]string{"balance": "fastest"}},
		"check-http: ":        {Settings: map[string]string{"check-http": "/\"\nlisten: :22"}},
		"cert, with no key g": {TLS: true, PEM: []byte("nonsense")},
	} {
		l.Listen = netip.MustParseAddrPort("192.0.2.1:443")
		if err := checker.check([]plan.Listener{l}); (err == nil) != (want == "") || err != nil && !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%v: got %v, and not %q", l.Settings, err, want)
		}
	}
	for _, answer := range checker.answers {
		if left := time.Until(answer.until); answer.refusal != nil && left > time.Minute {
			t.Errorf("a certificate that is a second early would be refused for %v, as %q is", left, answer.refusal)
		}
	}
}
