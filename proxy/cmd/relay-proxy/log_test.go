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
	"github.com/tidewater/relay/proxy/internal/hold"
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

// A fleet of 0.1.0 may have given the secret only to its proxies.
func TestAProxyWithTheSecretUsesAnOpenLogOnlyIfItIsToldTo(t *testing.T) {
	t.Setenv(secretVariable, "sesame")
	addr := backbonetest.Start(t, 1<<20)
	for _, c := range []struct {
		servers, open string
		allowed       bool
	}{{addr, "", false}, {addr, "yes", true}, {addr + "," + addr, "", true}} {
		t.Setenv(openVariable, c.open)
		o, err := parseOptions([]string{"--listen=", "--nats", c.servers})
		check(t, err)
		for err = os.ErrDeadlineExceeded; errors.Is(err, os.ErrDeadlineExceeded); { // a proxy tries again too
			var nc *nats.Conn
			nc, err = nats.Connect(o.nats, append(o.credentials(), nats.Timeout(time.Minute))...)
			nc.Close()
		}
		if c.allowed && err != nil || !c.allowed && !errors.Is(err, nats.ErrAuthorization) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestALogMayBeLeftOpenOnlyOnAPrivateAddress(t *testing.T) {
	t.Setenv(secretVariable, "")
	t.Setenv(openVariable, "yes")
	for address, allowed := range map[string]bool{"10.0.0.9:1": true, "0.0.0.0:1": false, "203.0.113.1:1": false} {
		if _, err := parseOptions([]string{"--listen=", "--log-listen", address}); allowed != (err == nil) {
			t.Errorf("%s: %v", address, err)
		}
	}
}

// The guide of 0.1.0 gave the log no secret.
func TestAnOpenLogOfAnEarlierReleaseGoesOnUntilItHasHadAKey(t *testing.T) {
	old, fresh := t.TempDir(), t.TempDir()
	backbonetest.StartAt(t, netip.MustParseAddrPort("127.0.0.1:0"), old, 1<<20).Close()
	mayBeOpen := func(dir string) bool {
		t.Setenv(secretVariable, "")
		o, err := parseOptions([]string{"--listen=", "--log-listen", "10.0.0.9:1", "--data-dir", dir})
		if err == nil {
			o.logListen = netip.MustParseAddrPort("192.0.2.1:1") // it goes as far as listening
			_, _, _ = runLog(t.Context(), o)
		}
		return err == nil
	}
	for start := range 2 {
		if !mayBeOpen(old) || mayBeOpen(fresh) {
			t.Errorf("start %d: only the old log should be open", start)
		}
	}
	for dir, secret := range map[string]string{old: "sesame", fresh: ""} {
		_, stop, err := runLog(t.Context(), options{Config: hold.Config{Secret: []byte(secret)}, logListen: netip.MustParseAddrPort("127.0.0.1:0"), dataDir: dir})
		check(t, err)
		if stop(); mayBeOpen(dir) {
			t.Errorf("a log that has run with the secret %q may be opened", secret)
		}
	}
}

func TestALogThatAnotherHostMayReachNeedsAKey(t *testing.T) {
	for address, allowed := range map[string]bool{"127.0.0.1:1": true, "10.0.0.9:1": false, "0.0.0.0:1": false, "[::]:1": false, "203.0.113.1:1": false} {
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
	t.Setenv(openVariable, "yes") // or it would say nothing at all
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
	backbonetest.StartAt(t, addr, t.TempDir(), 1<<20)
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
	diskless := proving(o.Secret, addr.String(), filepath.Join(state, "missing"), false)
	check(t, connect(diskless))
	check(t, connect(proving(o.Secret, addr.String(), state, false)))
	if err := connect(proving([]byte("barley"), addr.String(), t.TempDir(), false)); !errors.Is(err, nats.ErrAuthorization) {
		t.Errorf("with another secret: %v", err)
	}
	stop()
	standIn(t, addr)
	for name, options := range map[string][]nats.Option{"running": diskless, "restarted": proving(o.Secret, addr.String(), state, false)} {
		if err := connect(options); !errors.Is(err, nats.ErrAuthorization) {
			t.Errorf("a %s proxy: %v", name, err)
		}
	}
}

func TestANewProxyRefusesAnImpostor(t *testing.T) {
	t.Setenv(secretVariable, "sesame")
	addr := netip.AddrPortFrom(backbonetest.Host(), 14222)
	standIn(t, addr)
	o, err := parseOptions([]string{"--listen=", "--nats", addr.String(), "--data-dir", t.TempDir()})
	check(t, err)
	log, _, err := openLog(t.Context(), o)
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // to believe it takes a tenth of that
	defer cancel()
	if log.Ping(ctx) == nil {
		t.Errorf("the impostor is believed")
	}
	if _, err := nats.Connect(o.nats, o.credentials()...); err == nil {
		t.Errorf("the impostor is believed")
	}
}

// With no secret, the real log has nothing to show that an impostor lacks. This one is on loopback, but is not told apart by its user.
func TestAProxyWithNoSecretRefusesAnImpostor(t *testing.T) {
	bug := testkit.KnownBug(t, "S6b")
	t.Setenv(secretVariable, "")
	addr := netip.AddrPortFrom(backbonetest.Host(), 14222)
	standIn(t, addr)
	o, err := parseOptions([]string{"--listen=", "--nats", addr.String()})
	check(t, err)
	log, _, err := openLog(t.Context(), o)
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if log.Ping(ctx) == nil {
		bug.Errorf("the impostor is believed")
	}
}
