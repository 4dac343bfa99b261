package main

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func TestABackboneThatOtherHostsMayReachNeedsASecret(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := runBackbone(ctx, []string{"--addr", "10.0.0.9", "--data-dir", t.TempDir()}); !errors.Is(err, backbone.ErrNoSecret) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyTheScriptsOfLabMachinesGetAnOpenLog(t *testing.T) {
	fleet := t.TempDir()
	if err := os.WriteFile(filepath.Join(fleet, "machines"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, c := range []struct{ fleet, addr string }{{"", "198.18.0.9"}, {t.TempDir(), "198.18.0.9"}, {fleet, "10.0.0.9"}} {
		t.Setenv("FLEET", c.fleet)
		if err := runBackbone(ctx, []string{"--addr", c.addr, "--data-dir", t.TempDir()}); !errors.Is(err, backbone.ErrNoSecret) {
			t.Errorf("%+v: %v", c, err)
		}
	}
	t.Setenv("FLEET", fleet)
	backbonetest.StartAt(t, netip.MustParseAddrPort("0.0.0.0:0"), t.TempDir(), 1<<20, admission(netip.MustParseAddr("198.18.0.9"))...)
}

func TestABackboneWithASecretRefusesStrangers(t *testing.T) {
	defer func(old string) { logSecret = old }(logSecret)
	logSecret = "sesame"
	log := backbonetest.StartAt(t, netip.MustParseAddrPort("127.0.0.1:0"), t.TempDir(), 1<<20, admission(netip.IPv4Unspecified())...)
	nc, err := nats.Connect(log.Addr().String(), nats.Timeout(time.Minute))
	if nc.Close(); !errors.Is(err, nats.ErrAuthorization) {
		t.Errorf("a stranger got %v", err)
	}
}
