package main

import (
	"errors"
	"io"
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestARenewalKeepsItsRolesOrFails(t *testing.T) {
	t.Chdir(t.TempDir())
	certs := func(args ...string) error {
		cmd := newCertsCommand()
		cmd.SetArgs(args)
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		return cmd.Execute()
	}
	renew := func(holder string) error { return certs("issue", "--authority", "ca", holder) }
	if err := errors.Join(certs("authority", "ca"), certs("issue", "--authority", "ca", "--role", "gateway", "gw1=10.0.0.1"),
		os.Remove("gw1/"+pki.KeyFile), renew("gw1=10.0.0.1")); err != nil {
		t.Fatal(err)
	}
	if renew("gw1") == nil {
		t.Error("a gateway's certificate was renewed with no address")
	}
	if cert, err := pki.ReadCertificate("gw1"); err != nil || pki.RolesIn(cert) != fleet.GatewayRole || len(cert.IPAddresses) != 1 {
		t.Fatalf("it is no longer just a gateway's: %v", err)
	}
	if err := os.Truncate("gw1/"+pki.CertFile, 100); err != nil || renew("gw1=10.0.0.1") == nil {
		t.Errorf("it guessed the roles of a damaged certificate: %v", err)
	}
}
