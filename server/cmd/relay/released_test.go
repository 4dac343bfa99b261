package main

import (
	"errors"
	"net/netip"
	"os"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/ops/setup"
)

// Each sample is what that release's 'relay setup' wrote. Its keys were never used, and nothing here depends on the date.
func TestTheSettingsAndCertificatesOfEarlierReleasesOpenWhole(t *testing.T) {
	for _, release := range []string{"10ca791", "63ae1b46"} {
		t.Run(release, func(t *testing.T) {
			dir := "testdata/" + release
			settings, noSettings := os.ReadFile(dir + "/relay.yaml")
			ticket, noTicket := os.ReadFile(dir + "/b.json")
			authority, noAuthority := pki.OpenAuthority(dir)
			if err := errors.Join(noSettings, noTicket, noAuthority); err != nil {
				t.Fatal(err)
			}

			t.Setenv("RELAY_LAB", "")
			for _, daemon := range []string{"agent", "front"} {
				expectFlags(t, string(settings), daemon, map[string]string{"name": "a", "link": "lo", "store": "[10.0.0.11,10.0.0.12,10.0.0.13]"})
			}
			expectFlags(t, string(settings), "store", map[string]string{"name": "a"})
			if b, err := setup.ParseTicket(ticket); err != nil || b.Name != "b" || len(b.Hosts) != 3 {
				t.Errorf("the file for 'relay join' is for %q of %v: %v", b.Name, b.Hosts, err)
			}

			renewed := t.TempDir()
			if err := authority.Issue(renewed, "a", netip.MustParseAddr("10.0.0.11")); err != nil {
				t.Fatal(err)
			}
			for _, certs := range []string{dir, renewed} {
				if id, err := pki.Load(certs); err != nil || id.Certificate().VerifyHostname("10.0.0.11") != nil || id.AuthorityExpiry().IsZero() {
					t.Errorf("%s has no certificate for the host from its authority: %v", certs, err)
				}
			}
		})
	}
}
