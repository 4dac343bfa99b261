package plan

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	core "k8s.io/api/core/v1"

	"github.com/tidewater/relay/server/kube/internal/names"
)

const (
	vipKey      = names.Prefix + "vip"
	secretKey   = names.Prefix + "tls-secret"
	tlsPortsKey = names.Prefix + "tls-ports"
)

// passedOn are the edge's keys that an annotation may set. None names a file, since a Service's owner need not be the edge's.
var passedOn = []string{"alpn", "balance", "check-http", "check-interval", "http", "idle-timeout", "max-connections", "max-connections-per-source", "proxy-protocol"}

// healthPorts are answered by the fronts.
var healthPorts = []int32{7403, 7404}

var errSourceRanges = errors.New("Relay cannot limit who connects, so a Service with loadBalancerSourceRanges gets no new clients") //nolint:staticcheck // a name

// read returns a listener for each port of s, as yet with no VIP and no backends.
func (m maker) read(s *core.Service) (listeners []Listener, _ error) {
	switch {
	case len(s.Spec.LoadBalancerSourceRanges) > 0 || s.Annotations[core.AnnotationLoadBalancerSourceRangesKey] != "":
		return nil, errSourceRanges
	case len(s.Spec.IPFamilies) > 0 && !slices.Contains(s.Spec.IPFamilies, core.IPv4Protocol):
		return nil, errors.New("only IPv4 is served")
	case m.NodePorts && s.Spec.ExternalTrafficPolicy != core.ServiceExternalTrafficPolicyLocal:
		return nil, errors.New("this fleet dials node ports, so set externalTrafficPolicy: Local, or a client would depend on a node that lacks its pod")
	}
	settings, err := settingsOf(s)
	if err != nil {
		return nil, err
	}
	pem, err := m.certificateOf(s)
	if err != nil {
		return nil, err
	}
	tlsPorts := strings.FieldsFunc(s.Annotations[tlsPortsKey], func(r rune) bool { return r == ',' || r == ' ' })
	for _, asked := range tlsPorts {
		if pem == nil {
			return nil, fmt.Errorf("%s needs %s", tlsPortsKey, secretKey)
		} else if !slices.ContainsFunc(s.Spec.Ports, func(p core.ServicePort) bool { return isCalled(p, asked) }) {
			return nil, fmt.Errorf("%s: the Service has no port %q", tlsPortsKey, asked)
		}
	}
	for _, p := range s.Spec.Ports {
		if p.Protocol != core.ProtocolTCP {
			return nil, fmt.Errorf("port %d is %s, and only TCP is served", p.Port, p.Protocol)
		} else if slices.Contains(healthPorts, p.Port) {
			return nil, fmt.Errorf("at a VIP, port %d is the health check's", p.Port)
		} else if m.NodePorts && p.NodePort == 0 {
			return nil, fmt.Errorf("this fleet dials node ports, and port %d has none: leave allocateLoadBalancerNodePorts on", p.Port)
		}
		l := Listener{Service: NameOf(s), UID: s.UID, Listen: netip.AddrPortFrom(netip.Addr{}, uint16(p.Port)), Settings: maps.Clone(settings)}
		if l.TLS = pem != nil && (len(tlsPorts) == 0 || slices.ContainsFunc(tlsPorts, func(asked string) bool { return isCalled(p, asked) })); l.TLS {
			l.PEM = pem
		} else if pem != nil {
			delete(l.Settings, "alpn")
		}
		listeners = append(listeners, l)
	}
	return listeners, nil
}

func isCalled(p core.ServicePort, name string) bool {
	return name == p.Name || name == strconv.Itoa(int(p.Port))
}

func settingsOf(s *core.Service) (map[string]string, error) {
	settings := map[string]string{}
	if s.Spec.SessionAffinity == core.ServiceAffinityClientIP {
		settings["balance"] = "source"
	}
	for _, annotation := range slices.Sorted(maps.Keys(s.Annotations)) {
		key, ours := strings.CutPrefix(annotation, names.Prefix)
		switch {
		case !ours || annotation == vipKey || annotation == secretKey || annotation == tlsPortsKey:
		case slices.Contains(passedOn, key):
			settings[key] = s.Annotations[annotation]
		default:
			return nil, fmt.Errorf("unknown annotation %s; the keys are vip, tls-secret, tls-ports, %s", annotation, strings.Join(passedOn, ", "))
		}
	}
	return settings, nil
}

// certificateOf looks only in the Service's own namespace.
func (m maker) certificateOf(s *core.Service) ([]byte, error) {
	name, asked := s.Annotations[secretKey]
	if !asked {
		return nil, nil
	}
	secret := m.Secrets[s.Namespace+"/"+name]
	if secret == nil {
		return nil, fmt.Errorf("%s: the namespace %s has no Secret %q of the type %s", secretKey, s.Namespace, name, core.SecretTypeTLS)
	}
	return slices.Concat(secret.Data[core.TLSCertKey], []byte("\n"), secret.Data[core.TLSPrivateKeyKey]), nil
}
