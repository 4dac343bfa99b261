package pki_test

import (
	"crypto/tls"
	"io"
	"net"
	"strings"
	"testing"
	"time"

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

func TestADaemonHasNoConnectionWhileItsOwnRoleIsRevoked(t *testing.T) {
	authority, dir := must(pki.NewAuthority()), t.TempDir()
	agent, store := issue(t, authority, dir, "gw1"), issue(t, authority, t.TempDir(), "store1")
	agent.Play(fleet.GatewayRole)
	ln := must(tls.Listen("tcp", loopback.String()+":0", store.Server()))
	defer ln.Close()
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			go func() { _, _ = io.Copy(io.Discard, conn); conn.Close() }()
		}
	}()
	connect := func() (net.Conn, error) {
		return agent.Handshake(t.Context(), must(net.Dial("tcp", ln.Addr().String())), ln.Addr().String(), fleet.StoreRole)
	}
	revoke := func(role fleet.Roles) {
		agent.Heed(pki.Rules{Revoked: fleet.Revocations{{Holder: "gw1", Roles: role, At: time.Now().Unix()}}})
	}
	conn := must(connect())
	revoke(fleet.FrontRole)
	if _, err := conn.Write([]byte{1}); err != nil {
		t.Fatalf("it hung up for a role that it does not play: %v", err)
	}
	revoke(fleet.GatewayRole)
	if _, err := conn.Write([]byte{1}); err == nil {
		t.Error("it kept its connection")
	}
	if _, err := connect(); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("it made another: %v", err)
	}
}
