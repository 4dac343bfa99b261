package faults

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func membersOf(t *testing.T, r *rig.Rig) (m fleet.Members) {
	r.Eventually("the store answered", func() bool {
		var err error
		m, err = r.Store.Members(t.Context())
		return err == nil
	})
	return m
}

func TestARemovalThatIsCutShortLeavesItsNodeOutAndCanBeFinished(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 2, Workers: 1, EchoOnly: true})
	r.MustRelay("drain", "gw2", "front2")
	r.Do("kill", "gw2", "front2")
	for name, role := range map[string]fleet.Roles{"gw2": fleet.GatewayRole, "front2": fleet.FrontRole} {
		addr := r.MustStatus().Node(name).Addrs[0]
		removal := r.RelayCommand("remove", name)
		r.Check(removal.Start())
		var first fleet.Members
		for first = membersOf(t, r); first.HasNodeAt(addr); first = membersOf(t, r) {
			time.Sleep(time.Millisecond)
		}
		_, _ = removal.Process.Kill(), removal.Wait() // it may have ended
		if !first.Revoked.Latest(addr.String()).Roles.HasAny(role) {
			t.Errorf("%s was removed before it was revoked", name)
		}
		r.MustRelay("remove", name)
		if last := membersOf(t, r); last.Revoked.Latest(addr.String()).Roles != fleet.AllRoles || last.Keys.Send == first.Keys.Send {
			t.Errorf("a second run left %s with a role or the key: %+v", name, last.Revoked)
		}
	}
}

func TestARemovalSparesAMemberThatIsPausedAndUnlisted(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: 1, Stores: lab.OnGateways, Workers: 1, EchoOnly: true})
	_, certs := r.Access()
	r.MustRelay("drain", "gw3")
	r.Do("kill-agent", "gw3")
	r.Signal("gw3", "store", syscall.SIGSTOP)
	if got := hold(t, r, certs).relay(t, r, "front1", "remove gw3"); got.Code != 0 || !strings.Contains(got.Stdout, "that it has: store") {
		t.Errorf("it should keep the role store: %+v", got)
	}
}

func TestACertificateFromAClockThatIsAheadCanBeRevoked(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 1, Fronts: 1, Stores: 3, Workers: 1, EchoOnly: true})
	issued := t.TempDir()
	authority, err := tls.LoadX509KeyPair(r.Dir()+"/authority/ca.pem", r.Dir()+"/authority/ca-key.pem")
	r.Check(err)
	issue := func() holder {
		r.MustRelay("certs", "issue", "--authority", r.Dir()+"/authority", "--out", issued, "alice")
		cert, err := pki.ReadCertificate(issued + "/alice")
		r.Check(err)
		cert.NotBefore, cert.NotAfter = cert.NotBefore.Add(10*time.Minute), cert.NotAfter.Add(10*time.Minute)
		der, err := x509.CreateCertificate(rand.Reader, cert, authority.Leaf, cert.PublicKey, authority.PrivateKey)
		r.Check(err)
		r.Check(os.WriteFile(issued+"/alice/cert.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
		h := hold(t, r, issued+"/alice")
		r.Eventually("a new certificate was admitted", func() bool { return h.admittedBy(t, r) == 3 })
		return h
	}
	alice := issue()
	stores, certs := r.Access() // she has used only the first
	if got := labtest.Run(t, r.Command("front1", r.RelayCommand().Path, "certs", "revoke", "alice", "--store", stores[2].String(), "--certs", certs)); got.Code != 0 {
		t.Fatalf("%+v", got)
	}
	r.Eventually("alice was shut out", func() bool { return alice.admittedBy(t, r) == 0 })
	issue()
}
