package main

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/store/embedded"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestInitFromOutsideTheFleetRefusesTooFewVIPs(t *testing.T) {
	succeed := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	t.Chdir(t.TempDir())
	addr := netip.AddrFrom4([4]byte{127, 1 + rand.N[byte](250), rand.N[byte](250), 1}) // a member's ports are fixed
	vips := []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")}
	c := embedded.Config{
		Name: "a", Addr: addr, Members: map[string]netip.Addr{"a": addr}, Exposed: steering.Layout{VIPs: vips}.Prefixes(),
		DataDir: "data", CertDir: t.TempDir(), RunDir: "run", Log: slog.New(slog.DiscardHandler), Ready: func() {},
	}
	authority, err := pki.NewAuthority()
	succeed(err)
	succeed(authority.Issue(c.CertDir, "a", addr))
	id, err := pki.Load(c.CertDir)
	succeed(err)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() {
		if err := embedded.Run(ctx, c); err != nil {
			t.Error(err)
		}
	})
	s, err := store.Connect([]string{addr.String()}, id, nil)
	succeed(err)
	defer s.Close()

	if err := initFleet(ctx, s, steering.Layout{VIPs: vips[:1], Buckets: 8}, c.Members); err == nil || !strings.Contains(err.Error(), "192.0.2.2") {
		t.Fatalf("with one VIP of two: %v", err)
	}
	if err := initFleet(ctx, s, steering.Layout{VIPs: append(vips, addr), Buckets: 8}, c.Members); err == nil || !strings.Contains(err.Error(), "spare") {
		t.Fatalf("with the store's address as a VIP: %v", err)
	}
	succeed(initFleet(ctx, s, steering.Layout{VIPs: vips, Buckets: 8}, c.Members))
}
