package backbone_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

var anyPort = netip.MustParseAddrPort("127.0.0.1:0")

func ping(t *testing.T, patience time.Duration, addr string, options ...nats.Option) error {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	return backbone.NewClient(ctx, addr, options...).Ping(ctx)
}

// connect tries again if it was late, as a client does.
func connect(addr string, options ...nats.Option) error {
	for {
		nc, err := nats.Connect(addr, append(options, nats.Timeout(time.Minute))...)
		if nc.Close(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
}

func TestALogWithASecretRefusesOthers(t *testing.T) {
	t.Parallel()
	addr := backbonetest.StartAt(t, anyPort, t.TempDir(), 1<<24, backbone.RequireSecret("sesame"), backbone.AdmitAnybody()).Addr().String()
	for i, option := range []nats.Option{backbone.Secret(""), backbone.Secret("barley"), nats.Token("sesame")} {
		if err := connect(addr, option); !errors.Is(err, nats.ErrAuthorization) {
			t.Errorf("caller %d: %v", i, err)
		}
	}
	publish(t, backbone.NewClient(t.Context(), addr, backbone.Secret("sesame")), numbered(1, 1)...)
}

// These impostors are this user's, so that only the secret can tell them apart, as on another host.
func TestAClientWithASecretBelievesNoImpostor(t *testing.T) {
	t.Parallel()
	for _, secret := range []string{"", "barley"} {
		impostor := backbonetest.StartAt(t, anyPort, t.TempDir(), 1<<20, backbone.RequireSecret(secret))
		if err := connect(impostor.Addr().String(), backbone.Secret("sesame")); !errors.Is(err, nats.ErrAuthorization) {
			t.Errorf("one with the secret %q: %v", secret, err)
		}
	}
	ln, err := net.Listen("tcp", anyPort.String())
	check(t, err)
	defer ln.Close()
	go backbone.NewClient(t.Context(), ln.Addr().String(), backbone.Secret("sesame")).Ping(t.Context()) //nolint:errcheck // nothing answers
	c, err := ln.Accept()
	check(t, err)
	defer c.Close()
	_, _ = io.WriteString(c, "INFO {\"auth_required\":true}\r\n")
	if said, _ := io.ReadAll(c); len(said) > 0 {
		t.Errorf("the impostor was told %s", said)
	}
}

func TestAnOpenLogOfAnEarlierReleaseGoesOnUntilItHasBeenGuarded(t *testing.T) {
	t.Parallel()
	dir, everywhere := t.TempDir(), netip.MustParseAddrPort("0.0.0.0:0")
	backbonetest.StartAt(t, anyPort, dir, 1<<20).Close()
	check(t, os.Remove(filepath.Join(dir, "guarded"))) // which 0.1.0 did not write
	for range 2 {
		log := backbonetest.StartAt(t, everywhere, dir, 1<<20)
		check(t, ping(t, time.Minute, netip.AddrPortFrom(anyPort.Addr(), log.Addr().Port()).String()))
		log.Close()
	}
	backbonetest.StartAt(t, anyPort, dir, 1<<20, backbone.RequireSecret("sesame")).Close()
	if _, err := backbone.Start(t.Context(), everywhere, dir, 1<<20); !errors.Is(err, backbone.ErrNoSecret) {
		t.Errorf("once it has had a secret: %v", err)
	}
}
