package setup

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func contents(path ...string) string {
	text, _ := os.ReadFile(filepath.Join(path...))
	return string(text)
}

func TestOnlyAnUneditedFileIsWrittenAgain(t *testing.T) {
	const before, now = "before\n", "now\n"
	fresh := heading(now) + now
	for name, c := range map[string]struct {
		text             string
		replaced, beside bool
	}{
		"empty":                        {text: "", replaced: true},
		"unedited":                     {text: heading(before) + before, replaced: true},
		"added to":                     {text: fresh + "password\n"},
		"added to at the top":          {text: "password\n" + fresh},
		"edited, and the fleet is new": {text: heading(before) + "password\n", beside: true},
		"of 0.1.0, and the same":       {text: mark + now, replaced: true},
		"of 0.1.0, and not":            {text: mark + now + "password\n", beside: true},
	} {
		path := filepath.Join(t.TempDir(), "file")
		succeed(t, os.WriteFile(path, []byte(c.text), 0o600))
		succeed(t, checkReplaceable(path))
		succeed(t, writeUnlessEdited(path, now, func(string) {}))
		if want := map[bool]string{true: fresh, false: c.text}[c.replaced]; contents(path) != want {
			t.Errorf("%s: it holds %q, want %q", name, contents(path), want)
		}
		if (contents(path+".new") == fresh) != c.beside {
			t.Errorf("%s: beside it is %q", name, contents(path+".new"))
		}
	}
}

func TestAHostKeepsItsAuthoritiesAndItsNewestCertificate(t *testing.T) {
	addr, host := netip.MustParseAddr("10.0.0.11"), t.TempDir()
	ticket := func(a *pki.Authority, lifetime time.Duration) Ticket {
		dir, ticket := t.TempDir(), Ticket{Fleet: Fleet{Hosts: map[string]netip.Addr{"a": addr}}, Name: "a", Certs: map[string][]byte{}}
		succeed(t, a.IssueFor(lifetime, fleet.AllRoles, dir, "a", addr))
		for _, name := range certFiles {
			ticket.Certs[name] = []byte(contents(dir, name))
		}
		return ticket
	}
	join := func(ticket Ticket) error { return ticket.writeCertificates(host, os.Getuid(), func(string) {}) }
	ours, err := pki.NewAuthority()
	succeed(t, err)
	other, err := pki.NewAuthority()
	succeed(t, err)
	first, renewed, foreign := ticket(ours, time.Hour), ticket(ours, 2*time.Hour), ticket(other, 3*time.Hour)

	succeed(t, join(first))
	if err := join(foreign); err == nil || !strings.Contains(err.Error(), "another authority") {
		t.Errorf("joining another fleet: %v", err)
	}
	both := string(foreign.Certs[pki.CAFile]) + contents(host, pki.CAFile)
	succeed(t, os.WriteFile(filepath.Join(host, pki.CAFile), []byte(both), 0o600))
	succeed(t, join(renewed))
	succeed(t, join(first))
	if contents(host, pki.CAFile) != both {
		t.Error("a renewal dropped an authority")
	}
	if contents(host, pki.CertFile) != string(renewed.Certs[pki.CertFile]) {
		t.Error("the host lacks its newest certificate")
	}
}
