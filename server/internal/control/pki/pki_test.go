package pki_test

import (
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
)

var loopback = netip.MustParseAddr("127.0.0.1")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func issue(t *testing.T, ca *pki.Authority, dir, name string) *pki.Identity {
	t.Helper()
	if err := ca.Issue(dir, name, loopback); err != nil {
		t.Fatal(err)
	}
	return must(pki.Load(dir))
}

// handshake returns the name in the server's certificate.
func handshake(server, client *tls.Config) (string, error) {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	defer ln.Close()
	served := make(chan error)
	go func() {
		c := tls.Server(must(ln.Accept()), server)
		defer c.Close()
		served <- c.Handshake()
	}()
	c, err := tls.Dial("tcp", ln.Addr().String(), client)
	if err == nil {
		defer c.Close()
	}
	if err := errors.Join(err, <-served); err != nil {
		return "", err
	}
	return c.ConnectionState().PeerCertificates[0].Subject.CommonName, nil
}

func TestOnlyMembersConnect(t *testing.T) {
	fleet := must(pki.NewAuthority())
	gw1, gw2 := issue(t, fleet, t.TempDir(), "gw1"), issue(t, fleet, t.TempDir(), "gw2")
	stranger := issue(t, must(pki.NewAuthority()), t.TempDir(), "gw3")

	if _, err := handshake(gw1.Server(), gw2.Client()); err != nil {
		t.Errorf("two members: %v", err)
	}
	intruder := stranger.Client()
	intruder.RootCAs = gw2.Client().RootCAs
	if _, err := handshake(gw1.Server(), intruder); err == nil {
		t.Error("a member served a stranger")
	}
	impostor := must(stranger.Server().GetConfigForClient(new(tls.ClientHelloInfo)))
	impostor.VerifyConnection = nil
	impostor.ClientAuth = tls.NoClientCert
	if _, err := handshake(impostor, gw2.Client()); err == nil {
		t.Error("a member trusted a stranger")
	}
}

func TestRotation(t *testing.T) {
	fleet, dir, next := must(pki.NewAuthority()), t.TempDir(), t.TempDir()
	server, client := issue(t, fleet, dir, "old").Server(), issue(t, fleet, t.TempDir(), "gw2").Client()
	issue(t, fleet, next, "new")

	for _, step := range []struct{ replace, want string }{{pki.CertFile, "old"}, {pki.KeyFile, "new"}} {
		if err := os.Rename(filepath.Join(next, step.replace), filepath.Join(dir, step.replace)); err != nil {
			t.Fatal(err)
		}
		if got, err := handshake(server, client); got != step.want {
			t.Errorf("after replacing %s: served %q, %v; want %q", step.replace, got, err, step.want)
		}
	}
}
