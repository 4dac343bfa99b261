package pki_test

import (
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestACertificateCountsForWhatTheRulesLeaveIt(t *testing.T) {
	authority := must(pki.NewAuthority())
	const both = fleet.GatewayRole | fleet.FrontRole
	for name, c := range map[string]struct {
		issued, want fleet.Roles
		needRoles    bool
		revoked      []fleet.Revocation // At is counted from when it was issued
	}{
		"none before the upgrade ends": {0, fleet.AllRoles, false, nil},
		"none after it":                {0, 0, true, nil},
		"none, and revoked":            {0, 0, false, []fleet.Revocation{{Holder: "127.0.0.1", Roles: fleet.AllRoles}}},
		"one of two is revoked":        {both, fleet.FrontRole, true, []fleet.Revocation{{Holder: "127.0.0.1", Roles: fleet.GatewayRole}}},
		"it is newer":                  {both, both, true, []fleet.Revocation{{Holder: "127.0.0.1", Roles: both, At: -1}}},
		"another is revoked":           {both, both, true, []fleet.Revocation{{Holder: "127.0.0.10", Roles: both}}},
		"a stale memory comes later":   {both, 0, true, []fleet.Revocation{{Holder: "gw1", Roles: both}, {Holder: "gw1", Roles: both, At: -1}}},
	} {
		dir := t.TempDir()
		if err := authority.IssueFor(pki.Lifetime, c.issued, dir, "gw1", loopback); err != nil {
			t.Fatal(err)
		}
		id := must(pki.Load(dir))
		id.Heed(pki.Rules{NeedRoles: c.needRoles})
		for _, r := range c.revoked {
			r.At += pki.IssuedAt(id.Certificate()).Unix()
			id.Heed(pki.Rules{Revoked: fleet.Revocations{r}})
		}
		if got := id.Roles(id.Certificate()); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
