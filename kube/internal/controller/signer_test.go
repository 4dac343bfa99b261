package controller

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"strings"
	"testing"

	certificates "k8s.io/api/certificates/v1"
	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/kube/internal/names"
)

// greedyRequest asks for what nobody may have.
func greedyRequest(w *world) []byte {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	w.must(err)
	der, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{
		Subject: pkix.Name{CommonName: "n2", OrganizationalUnit: []string{"relay-operator"}}, IPAddresses: []net.IP{{10, 0, 0, 2}},
	}, key)
	w.must(err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: der})
}

func TestACertificateIsForWhomeverTheTokenNames(t *testing.T) {
	const own = "system:serviceaccount:relay:"
	for name, c := range map[string]struct {
		user, pod, want string
		approved, torn  bool
	}{
		"a node":                 {user: own + "relay-node", pod: "on-n1", want: "n1 [10.0.0.1] [gateway front]"},
		"the store":              {user: own + "relay-store", pod: "relay-store-0", want: "relay-store-0 [10.96.0.9] [store]"},
		"a pod that is not seen": {user: own + "relay-node", pod: "unseen", want: "waits"},
		"another node":           {user: own + "relay-node", pod: "on-worker", want: "Denied: worker has not been admitted"},
		"a fourth member":        {user: own + "relay-store", pod: "on-worker", want: "Denied: on-worker is not a pod of the store"},
		"the edge":               {user: own + "relay-edge", pod: "on-n1", want: "Denied: " + own + "relay-edge is not"},
		"another namespace":      {user: "system:serviceaccount:other:relay-node", pod: "on-n1", want: "Denied: system"},
		"an unbound token":       {user: own + "relay-node", want: "Denied: the token is not bound"},
		"another's approval":     {user: "alice", pod: "on-n1", approved: true, want: "Failed: alice is not"},
		"a damaged request":      {user: own + "relay-node", pod: "on-n1", torn: true, want: "Denied: the signing request"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				var err error
				w.authority, err = pki.NewAuthority()
				w.must(err)
				w.addNode("worker", "10.0.0.9")
				w.addPods(map[string]string{"on-n1": "n1", "on-worker": "worker", "relay-store-0": "worker"})
				r := &certificates.CertificateSigningRequest{
					ObjectMeta: meta.ObjectMeta{Name: "r"},
					Spec:       certificates.CertificateSigningRequestSpec{SignerName: names.Signer, Username: c.user, Request: greedyRequest(w)},
				}
				if c.pod != "" {
					r.Spec.Extra = map[string]certificates.ExtraValue{"authentication.kubernetes.io/pod-uid": {"uid-" + c.pod}}
				}
				if c.approved {
					r.Status.Conditions = []certificates.CertificateSigningRequestCondition{{Type: certificates.CertificateApproved}}
				}
				if c.torn {
					r.Spec.Request = r.Spec.Request[:50]
				}
				w.put(r)
				w.must(w.syncRequests(w.Context(), w.look()))
				if got := answerTo(w, w.look().requests[0]); !strings.HasPrefix(got, c.want) {
					t.Errorf("got %q, and not %q", got, c.want)
				}
			})
		})
	}
}

func (w *world) addPods(nodes map[string]string) {
	for pod, node := range nodes {
		w.put(&core.Pod{ObjectMeta: own(pod), Spec: core.PodSpec{NodeName: node}})
	}
}

func answerTo(w *world, r *certificates.CertificateSigningRequest) string {
	if block, _ := pem.Decode(r.Status.Certificate); block != nil {
		cert, err := x509.ParseCertificate(block.Bytes)
		w.must(err)
		return fmt.Sprint(cert.Subject.CommonName, " ", cert.IPAddresses, " ", pki.RolesIn(cert).Names())
	} else if all := r.Status.Conditions; len(all) > 0 {
		return fmt.Sprint(all[len(all)-1].Type, ": ", all[len(all)-1].Message)
	}
	return "waits"
}

func TestOnlyANewFleetGetsANewAuthority(t *testing.T) {
	inWorld(t, func(w *world) {
		if _, err := w.loadAuthority(w.Context()); err == nil || !strings.Contains(err.Error(), "restore the Secret") {
			t.Fatalf("a fleet that has lost its authority got %v", err)
		}
		w.must(w.api.CoreV1().ConfigMaps(namespace).Delete(w.Context(), names.FleetConfigMap, meta.DeleteOptions{}))
		var issuers [2]string
		for i := range issuers {
			authority, err := w.loadAuthority(w.Context())
			w.must(err)
			chain, err := authority.Sign(greedyRequest(w), 0, "anybody")
			w.must(err)
			_, issuer := pem.Decode(chain)
			issuers[i] = string(issuer)
		}
		if issuers[0] == "" || issuers[0] != issuers[1] {
			t.Errorf("two controllers have the authorities %q", issuers)
		}
	})
}
