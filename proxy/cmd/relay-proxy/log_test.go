package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

// logAddress is not on 127.0.0.1. A log's client dials until the process ends, and there it would reach whichever test got the port next.
func logAddress() netip.AddrPort { return netip.AddrPortFrom(backbonetest.Host(), 0) }

func startLog(t *testing.T) string {
	return backbonetest.StartAt(t, logAddress(), t.TempDir(), 1<<20).Addr().String()
}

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
	own := ownNATS(t, func(o *server.Options) {
		o.Users, o.NoAuthUser = []*server.User{{Username: "guest", Password: "x"}}, "guest"
	})
	o, err := parseOptions([]string{"--listen=", "--nats", own.ClientURL(), "--route"})
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, _, err = openLog(ctx, o)
	check(t, err)
}

func TestAProxyNoticesThatTheStreamHasGone(t *testing.T) {
	t.Parallel()
	addr := startLog(t)
	replaced := make(chan struct{})
	notice := sync.OnceFunc(func() { close(replaced) })
	check(t, watchLog(t.Context(), backbone.NewClient(t.Context(), addr), func(time.Time) { notice() }))
	nc, err := backbone.Connect(t.Context(), addr)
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
	stranger, err := net.Listen("tcp", logAddress().String())
	check(t, err)
	defer stranger.Close()
	o, err := parseOptions([]string{"--listen=", "--nats", "nats://" + stranger.Addr().String()}) // or it would say nothing at all
	check(t, err)
	go openLog(t.Context(), o) //nolint:errcheck // nothing answers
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

// These impostors are this user's, so that only the secret can tell them from the log.
func TestANewProxyRefusesAnImpostor(t *testing.T) {
	t.Setenv(secretVariable, "sesame")
	stock := ownNATS(t, func(*server.Options) {})
	check(t, join(t, "--nats", stock.ClientURL(), "--route"))
	for _, addr := range []string{startLog(t), stock.Addr().String()} {
		if err := join(t, "--nats", addr); !errors.Is(err, nats.ErrAuthorization) {
			t.Errorf("got %v", err)
		}
	}
}

func TestAProxyThatHasMetItsLogRefusesAnImpostor(t *testing.T) {
	t.Setenv(secretVariable, "sesame")
	addr := netip.AddrPortFrom(backbonetest.Host(), 14222)
	real := backbonetest.StartAt(t, addr, t.TempDir(), 1<<20, backbone.RequireSecret("sesame"))
	o, err := parseOptions([]string{"--listen=", "--nats", addr.String()})
	check(t, err)
	log, _, err := openLog(t.Context(), o)
	check(t, err)
	real.Close()
	backbonetest.StartAt(t, addr, t.TempDir(), 1<<20)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // to believe it takes a tenth of that
	defer cancel()
	if log.Ping(ctx) == nil {
		t.Error("the impostor is believed")
	}
}

// The impostor is a whole log that another user runs, and whose secret this user can read.
func TestAProxyWithNoSecretRefusesAnImpostor(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can stand for other users")
	}
	t.Setenv(secretVariable, "")
	impostor := startLog(t)
	ln, err := net.Listen("tcp", logAddress().String())
	check(t, err)
	defer ln.Close()
	go func() {
		for near, err := ln.Accept(); err == nil; near, err = ln.Accept() {
			raw, _ := near.(*net.TCPConn).SyscallConn()
			_ = raw.Control(func(fd uintptr) { _ = syscall.Fchown(int(fd), 1000, -1) })
			if far, err := net.Dial("tcp", impostor); err == nil {
				go func() { _, _ = io.Copy(far, near); far.Close() }()
				go func() { _, _ = io.Copy(near, far); near.Close() }()
			}
		}
	}()
	check(t, join(t, "--nats", impostor))
	if err := join(t, "--nats", ln.Addr().String()); !errors.Is(err, nats.ErrAuthorization) {
		t.Errorf("got %v", err)
	}
}
