// Package node has what runs in every pod but the controller's.
//
//	prepare.go  checks the host, and sets its sysctls
//	enrol.go    gets a certificate, and says where the store is
//	turn.go     passes each daemon from one pod to the next
//	edge.go     keeps relay-edge in step with the controller's plan
//	ports.go    finds the ports that the node itself has
//	store.go    runs a member of the store, on another node
//	child.go    runs relay-edge or that member, and says when it is ready
//	guard.go    undrains the node, and drains it for a shutdown
package node

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"time"

	certificates "k8s.io/api/certificates/v1"
	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/kubernetes"

	"github.com/tidewater/relay/server/internal/control/durable"
	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/kube/internal/names"
)

// signerPatience is how long a pod waits for one answer.
const signerPatience = 10 * time.Second

// A Pod is the one that this program runs in.
type Pod struct {
	API             kubernetes.Interface
	Namespace, Name string
	Node            string
	Addr            netip.Addr
}

// Enrol returns once dir has a certificate. It asks for a new one, since the last may have been revoked,
// but makes do with that one while the controller is away.
func (p Pod) Enrol(ctx context.Context, dir string) error {
	return wait.PollUntilContextCancel(ctx, time.Second, true, func(ctx context.Context) (bool, error) {
		err := p.request(ctx, dir)
		if err != nil {
			slog.Warn("got no certificate", "error", err)
		}
		return err == nil || p.lifeLeft(dir) > 0, nil
	})
}

// Renew keeps a third of a certificate's life in hand, until ctx ends. The daemons follow the files.
func (p Pod) Renew(ctx context.Context, dir string) {
	wait.UntilWithContext(ctx, func(ctx context.Context) {
		if p.lifeLeft(dir) > pki.Lifetime/3 {
			return
		}
		if err := p.request(ctx, dir); err != nil {
			slog.Error("cannot renew the certificate", "error", err)
		}
	}, 10*time.Minute)
}

func (p Pod) lifeLeft(dir string) time.Duration {
	id, err := pki.Load(dir)
	if err != nil || id.Certificate().VerifyHostname(p.Addr.String()) != nil {
		return 0
	}
	return time.Until(id.Certificate().NotAfter)
}

func (p Pod) request(ctx context.Context, dir string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	request, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: pkix.Name{CommonName: p.Name}}, key)
	if err != nil {
		return err
	}
	chain, err := p.ask(ctx, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: request}))
	if err != nil {
		return err
	}
	leaf, authority := pem.Decode(chain)
	if leaf == nil {
		return errors.New("the answer has no certificate")
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return errors.Join(
		durable.Write(filepath.Join(dir, pki.CAFile), authority, 0o644),
		durable.Write(filepath.Join(dir, pki.KeyFile), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600),
		durable.Write(filepath.Join(dir, pki.CertFile), pem.EncodeToMemory(leaf), 0o644))
}

// ask leaves its request behind, for Kubernetes to collect.
func (p Pod) ask(ctx context.Context, request []byte) (chain []byte, _ error) {
	ctx, cancel := context.WithTimeout(ctx, signerPatience)
	defer cancel()
	requests := p.API.CertificatesV1().CertificateSigningRequests()
	made, err := requests.Create(ctx, &certificates.CertificateSigningRequest{
		ObjectMeta: meta.ObjectMeta{GenerateName: p.Name + "-"},
		Spec: certificates.CertificateSigningRequestSpec{
			Request: request, SignerName: names.Signer,
			Usages: []certificates.KeyUsage{certificates.UsageDigitalSignature, certificates.UsageClientAuth, certificates.UsageServerAuth},
		},
	}, meta.CreateOptions{})
	if err != nil {
		return nil, err
	}
	err = wait.PollUntilContextCancel(ctx, 200*time.Millisecond, false, func(ctx context.Context) (bool, error) {
		now, err := requests.Get(ctx, made.Name, meta.GetOptions{})
		if err != nil {
			return false, err
		}
		for _, c := range now.Status.Conditions {
			if c.Type != certificates.CertificateApproved {
				return false, errors.New(c.Message)
			}
		}
		chain = now.Status.Certificate
		return len(chain) > 0, nil
	})
	if err != nil {
		return nil, fmt.Errorf("the controller has not signed %s: %w", made.Name, err)
	}
	return chain, nil
}

// Describe writes what the daemons need to know of this node.
func (p Pod) Describe(ctx context.Context, dir string) error {
	store, err := FindStore(ctx, p.API, p.Namespace)
	if err != nil {
		return err
	}
	link, err := linkOf(p.Addr)
	if err != nil {
		return err
	}
	node, err := p.API.CoreV1().Nodes().Get(ctx, p.Node, meta.GetOptions{})
	if err != nil {
		return err
	}
	settings := map[string]any{"store": Endpoints(store), "name": p.Node, "addr": p.Addr, "link": link.Attrs().Name}
	if zone := node.Labels[core.LabelTopologyZone]; zone != "" {
		settings["zone"] = zone
	}
	return WriteSettings(dir, settings)
}

// WriteSettings replaces relay.yaml.
func WriteSettings(dir string, settings map[string]any) error {
	text, err := json.MarshalIndent(settings, "", " ") // JSON is YAML
	if err != nil {
		return err
	}
	return durable.Write(filepath.Join(dir, "relay.yaml"), text, 0o644)
}
