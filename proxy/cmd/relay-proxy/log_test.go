package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
	"github.com/tidewater/relay/internal/testkit"
)

func TestOnlyProxiesWithTheSecretReachTheLog(t *testing.T) {
	t.Setenv(secretVariable, "sesame")
	addr := netip.AddrPortFrom(backbonetest.Host(), 14222).String()
	open := func(args ...string) *backbone.Client {
		o, err := parseOptions(append(args, "--listen="))
		check(t, err)
		log, stop, err := openLog(t.Context(), o)
		check(t, err)
		t.Cleanup(stop)
		return log
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	check(t, open("--log-listen", addr, "--data-dir", t.TempDir()).Ping(ctx))
	check(t, open("--nats", addr).Ping(ctx))
	if _, err := nats.Connect(addr, nats.Timeout(time.Minute)); !errors.Is(err, nats.ErrAuthorization) {
		t.Errorf("a stranger: %v", err)
	}
}

func TestTheSecretDoesNotKeepAProxyOutOfYourOwnNATS(t *testing.T) {
	t.Setenv(secretVariable, "sesame")
	own, err := server.NewServer(&server.Options{
		Host: "127.0.0.1", Port: server.RANDOM_PORT, JetStream: true, JetStreamMaxStore: 1 << 31, JetStreamMaxMemory: 1 << 20, StoreDir: t.TempDir(), NoSigs: true,
		Users: []*server.User{{Username: "guest", Password: "x"}}, NoAuthUser: "guest",
	})
	check(t, err)
	own.Start()
	defer own.Shutdown()
	if !own.ReadyForConnections(time.Minute) {
		t.Fatal("NATS has not started")
	}
	o, err := parseOptions([]string{"--listen=", "--nats", own.ClientURL(), "--route"})
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, _, err = openLog(ctx, o)
	check(t, err)
}

// A fleet of 0.1.0 may have given the secret only to its proxies, and must go on working.
func TestALogWithoutTheSecretIsClosedByProxiesThatHaveIt(t *testing.T) {
	bug := testkit.KnownBug(t, "S6")
	t.Setenv(secretVariable, "sesame")
	addr := backbonetest.Start(t, 1<<20)
	o, err := parseOptions([]string{"--listen=", "--nats", addr})
	check(t, err)
	log, _, err := openLog(t.Context(), o)
	check(t, err)
	check(t, log.Ping(t.Context()))
	if nc, err := nats.Connect(addr, nats.Timeout(time.Minute)); err == nil {
		nc.Close()
		bug.Errorf("a stranger has reached the log")
	}
}

func TestALogThatTheInternetMayReachNeedsAKey(t *testing.T) {
	for address, allowed := range map[string]bool{"127.0.0.1:1": true, "10.0.0.9:1": true, "0.0.0.0:1": false, "[::]:1": false, "203.0.113.1:1": false} {
		for _, secret := range []string{"", "sesame"} {
			t.Setenv(secretVariable, secret)
			if _, err := parseOptions([]string{"--listen=", "--log-listen", address}); (allowed || secret != "") != (err == nil) {
				t.Errorf("%s, with secret %q: %v", address, secret, err)
			}
		}
	}
}

func TestAProxyNoticesThatTheStreamHasGone(t *testing.T) {
	t.Parallel()
	addr := backbonetest.Start(t, 1<<20)
	replaced := make(chan struct{})
	check(t, watchLog(t.Context(), backbone.NewClient(t.Context(), addr), sync.OnceFunc(func() { close(replaced) })))
	nc, err := nats.Connect(addr, nats.Timeout(time.Minute))
	check(t, err)
	defer nc.Close()
	_, err = nc.Request("$JS.API.STREAM.DELETE.fanout", nil, time.Minute)
	check(t, err)
	select {
	case <-replaced:
	case <-time.After(time.Minute):
		t.Error("it has not noticed")
	}
}

// Any user may listen at the log's address while that is restarting.
func TestAStrangerAtTheLogsAddressLearnsNoToken(t *testing.T) {
	t.Setenv(secretVariable, "sesame")
	stranger, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer stranger.Close()
	o, err := parseOptions([]string{"--listen=", "--nats", stranger.Addr().String()})
	check(t, err)
	log, _, err := openLog(t.Context(), o)
	check(t, err)
	go log.Ping(t.Context()) //nolint:errcheck // nothing answers
	for said := ""; said == ""; {
		conn, err := stranger.Accept()
		check(t, err)
		_, _ = io.WriteString(conn, "INFO {\"auth_required\":true}\r\n") // the proxy tries again if this is late
		said, _ = bufio.NewReader(conn).ReadString('\n')
		if conn.Close(); strings.Contains(said, `"auth_token"`) || strings.Contains(said, `"pass"`) || strings.Contains(said, "sesame") {
			t.Errorf("the stranger was told %s", said)
		}
	}
}

// standIn runs a log with no secret at addr, as any user can while the real one is stopped.
func standIn(t *testing.T, addr netip.AddrPort) {
	impostor, err := backbone.Start(t.Context(), addr, t.TempDir(), 1<<20)
	check(t, err)
	t.Cleanup(impostor.Close)
}

func TestAProxyThatHasMetItsLogRefusesAnImpostor(t *testing.T) {
	t.Setenv(secretVariable, "sesame")
	addr, state := netip.AddrPortFrom(backbonetest.Host(), 14222), t.TempDir()
	o, err := parseOptions([]string{"--listen=", "--log-listen", addr.String(), "--data-dir", t.TempDir()})
	check(t, err)
	_, stop, err := openLog(t.Context(), o)
	check(t, err)
	connect := func(options []nats.Option) error {
		for {
			nc, err := nats.Connect(addr.String(), append(options, nats.Timeout(time.Minute))...)
			if nc.Close(); !errors.Is(err, os.ErrDeadlineExceeded) { // a proxy tries again too
				return err
			}
		}
	}
	diskless := proving(o.Secret, addr.String(), filepath.Join(state, "missing"))
	check(t, connect(diskless))
	check(t, connect(proving(o.Secret, addr.String(), state)))
	if err := connect(proving([]byte("barley"), addr.String(), t.TempDir())); !errors.Is(err, nats.ErrAuthorization) {
		t.Errorf("with another secret: %v", err)
	}
	stop()
	standIn(t, addr)
	for name, options := range map[string][]nats.Option{"running": diskless, "restarted": proving(o.Secret, addr.String(), state)} {
		if err := connect(options); !errors.Is(err, nats.ErrAuthorization) {
			t.Errorf("a %s proxy: %v", name, err)
		}
	}
}

// To a proxy that has never met its log, an impostor is just like a NATS of the operator's own.
func TestANewProxyRefusesAnImpostor(t *testing.T) {
	bug := testkit.KnownBug(t, "S6b")
	t.Setenv(secretVariable, "sesame")
	addr := netip.AddrPortFrom(backbonetest.Host(), 14222)
	standIn(t, addr)
	o, err := parseOptions([]string{"--listen=", "--nats", addr.String(), "--data-dir", t.TempDir()})
	check(t, err)
	log, _, err := openLog(t.Context(), o)
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if log.Ping(ctx) == nil {
		bug.Errorf("the impostor is believed")
	}
}
