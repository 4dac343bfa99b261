package backbone_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

var anyPort = netip.MustParseAddrPort("127.0.0.1:0")

func ping(t *testing.T, addr string, options ...nats.Option) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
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
	addr := backbonetest.StartAt(t, anyPort, t.TempDir(), 1<<24, backbone.RequireSecret("sesame")).Addr().String()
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

func TestALogThatIsGivenNoSecretMakesOneAndKeepsIt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first := backbonetest.StartAt(t, netip.MustParseAddrPort("0.0.0.0:0"), dir, 1<<20)
	first.Close()
	log := backbonetest.StartAt(t, anyPort, dir, 1<<20)
	file := filepath.Join(dir, "log-secret")
	info, err := os.Stat(file)
	if check(t, err); info.Mode() != 0o600 || len(log.Secret()) < 26 || log.Secret() != first.Secret() {
		t.Errorf("it had %q, and has %q, in a file of mode %v", first.Secret(), log.Secret(), info.Mode())
	}
	addr := log.Addr().String()
	check(t, ping(t, addr, backbone.Secret(log.Secret())))
	check(t, ping(t, addr)) // this user may read the file
	if err := connect(addr); !errors.Is(err, nats.ErrAuthorization) {
		t.Errorf("a stock client of its own user: %v", err)
	}
	check(t, os.Remove(file))
	if err := backbone.NewClient(t.Context(), addr).Check(t.Context()); !errors.Is(err, nats.ErrAuthorization) {
		t.Errorf("a client that cannot read the file: %v", err)
	}
}

func TestTheEnvironmentsSecretIsForThoseThatAreGivenNone(t *testing.T) {
	t.Setenv("RELAY_LOG_SECRET", "sesame\r")
	addr := backbonetest.Start(t, 1<<20)
	check(t, ping(t, addr))
	check(t, ping(t, addr, backbone.Secret("sesame")))
	own := runServer(t, stock(t, true))
	if err := backbone.NewClient(t.Context(), own.Addr().String()).Check(t.Context()); !errors.Is(err, nats.ErrAuthorization) {
		t.Errorf("a NATS in the log's place: %v", err)
	}
}

func TestASecretThatWindowsHasSavedIsTheSame(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"ab\r\n", "\xef\xbb\xbfab \t\r\n\r\n", "\xff\xfea\x00b\x00\r\x00\n\x00", "\xfe\xff\x00a\x00b", " \r\n"} {
		dir := t.TempDir()
		check(t, os.WriteFile(filepath.Join(dir, "log-secret"), []byte(text), 0o600))
		if strings.TrimSpace(text) != "" {
			check(t, ping(t, backbonetest.StartAt(t, anyPort, dir, 1<<20).Addr().String(), backbone.Secret("ab")))
		} else if _, err := backbone.Start(t.Context(), anyPort, dir, 1<<20); err == nil || !strings.Contains(err.Error(), "log-secret is empty") {
			t.Errorf("with a blank file: %v", err)
		}
	}
}
