package embedded

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAMemberLeavesAnothersDataAlone(t *testing.T) {
	t.Chdir(t.TempDir())
	authority, err := pki.NewAuthority()
	succeed(t, err)
	a, b := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2") // they only name Unix sockets
	first := Config{Name: "a", Addr: a, DataDir: t.TempDir(), Members: map[string]netip.Addr{"a": a}}
	second := Config{
		Name: "b", Addr: b, DataDir: first.DataDir, Members: map[string]netip.Addr{"a": a, "b": b},
		CertDir: t.TempDir(), RunDir: t.TempDir(), Log: slog.New(slog.DiscardHandler), Ready: func() {},
	}
	succeed(t, authority.Issue(second.CertDir, "b", b))
	over, cancel := context.WithCancel(t.Context())
	cancel() // so one that is let through calls nobody
	refused := func(err error, words string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("it was not told %q: %v", words, err)
		}
	}

	d := disk(first.DataDir)
	claim, err := d.claim()
	succeed(t, err)
	refused(Run(over, second), "already running")
	succeed(t, claim.Close())

	cfg := first.etcd()
	cfg.LogLevel = "fatal"
	etcd, err := embed.StartEtcd(cfg)
	succeed(t, err)
	<-etcd.Server.ReadyNotify()
	etcd.Close()

	succeed(t, d.seal())
	id, err := pki.Load(second.CertDir)
	succeed(t, err)
	refused((&member{Config: second, disk: d, asker: newAsker(id)}).vet(over), "the data of the member a")
	succeed(t, (&member{Config: first, disk: d}).vet(over))
}

func TestDataIsNotSetAsideUntilTheFleetInItIsSaved(t *testing.T) {
	authority, err := pki.NewAuthority()
	succeed(t, err)
	server := storetest.Start(t, authority)
	id, err := pki.Load(server.Certs)
	succeed(t, err)
	s, err := store.Connect([]string{storetest.Endpoint}, id, server.Dial)
	succeed(t, err)
	defer s.Close()
	succeed(t, s.Init(t.Context(), steering.Layout{Buckets: 1}, nil, nil))
	server.Stop()
	defer server.Start()

	d := disk(server.Dir)
	succeed(t, os.MkdirAll(d.path(salvageFile+"/in the way"), 0o700))
	if err := d.salvage(); !errors.Is(err, errUnkept) {
		t.Errorf("it ended with: %v", err)
	}
}
