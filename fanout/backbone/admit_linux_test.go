package backbone_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/nats-io/nats.go"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

// A user dials with sockets of its own.
type user int

func (u user) Dial(network, addr string) (net.Conn, error) {
	c, err := net.Dial(network, addr)
	if err != nil {
		return nil, err
	}
	return c, u.take(c)
}

func (u user) take(c net.Conn) (err error) {
	raw, _ := c.(*net.TCPConn).SyscallConn()
	_ = raw.Control(func(fd uintptr) { err = unix.Fchown(int(fd), int(u), -1) })
	return err
}

func needRoot(t *testing.T) {
	if t.Parallel(); os.Geteuid() != 0 {
		t.Skip("only root can stand for other users")
	}
}

func TestALogWithNoKeyRefusesStrangers(t *testing.T) {
	needRoot(t)
	addr := backbonetest.Start(t, 1<<20)
	for _, stranger := range []user{1000, 65534} {
		if nc, err := nats.Connect(addr, nats.Timeout(time.Minute), nats.SetCustomDialer(stranger)); err == nil {
			nc.Close()
			t.Errorf("user %d has reached the log", stranger)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, service := range []user{0, 998, 62000} {
		check(t, backbone.NewClient(ctx, addr, nats.SetCustomDialer(service)).Ping(ctx))
	}
}

func TestALogThatOtherHostsMayReachNeedsASecret(t *testing.T) {
	t.Parallel()
	for _, addr := range []string{"0.0.0.0:0", "[::]:0", "10.0.0.9:0", "198.18.3.1:0", "192.0.2.9:0", "[2001:db8::9]:0"} {
		for _, options := range [][]backbone.Option{nil, {backbone.RequireSecret("")}} {
			if _, err := backbone.Start(t.Context(), netip.MustParseAddrPort(addr), t.TempDir(), 1<<20, options...); !errors.Is(err, backbone.ErrNoSecret) {
				t.Errorf("at %s: %v", addr, err)
			}
		}
	}
}

// Any user may listen at the log's address while that is stopped.
func TestAClientSaysNothingToAStrangerOnLoopback(t *testing.T) {
	needRoot(t)
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer ln.Close()
	go backbone.NewClient(t.Context(), ln.Addr().String(), nats.Token("sesame")).Ping(t.Context()) //nolint:errcheck // nothing answers
	for try := range 10 {
		c, err := ln.Accept()
		check(t, err)
		check(t, user(1000).take(c))
		_, _ = io.WriteString(c, "INFO {\"auth_required\":true}\r\n")
		if try%2 == 1 {
			_ = c.(*net.TCPConn).CloseWrite()
		}
		said, _ := io.ReadAll(c)
		if c.Close(); len(said) > 0 {
			t.Fatalf("the stranger was told %s", said)
		}
	}
}

// The log's own user needs no secret. Any other is known by it, at either end.
func TestWithASecretALogOnLoopbackMayBeAnotherUsers(t *testing.T) {
	needRoot(t)
	log := backbonetest.StartAt(t, anyPort, t.TempDir(), 1<<20, backbone.RequireSecret("sesame"))
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer ln.Close()
	go func() {
		for near, err := ln.Accept(); err == nil; near, err = ln.Accept() {
			if far, err := user(1001).Dial("tcp", log.Addr().String()); err == nil && user(1000).take(near) == nil {
				go func() { _, _ = io.Copy(far, near); far.Close() }()
				go func() { _, _ = io.Copy(near, far); near.Close() }()
			}
		}
	}()
	check(t, ping(t, time.Minute, ln.Addr().String(), backbone.Secret("sesame")))
}
