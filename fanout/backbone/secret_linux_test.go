package backbone_test

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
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
	for _, stranger := range []user{0, 998, 1000, 65534} {
		if nc, err := nats.Connect(addr, nats.Timeout(time.Minute), nats.SetCustomDialer(stranger)); err == nil {
			nc.Close()
			t.Errorf("user %d has reached the log", stranger)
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
	check(t, ping(t, ln.Addr().String(), backbone.Secret("sesame")))
}

// This stranger has a monitoring port that NATS has left free, and can read the true pages.
func TestAStrangerAtAFreeMonitoringPortIsNotBelieved(t *testing.T) {
	needRoot(t)
	own := unmonitored(t, false)
	monitor(t, own, func(c net.Conn) { _ = user(1000).take(c) }, func(page string) string {
		return strings.Replace(page, `"sync_interval"`, `"sync_always": true, "sync_interval"`, 1)
	})
	unconfirmed(t, backbone.NewClient(t.Context(), own.ClientURL()))
	if err := create(t, own.ClientURL()); !errors.Is(err, backbone.ErrNoSync) || !strings.Contains(err.Error(), "another user (1000)") {
		t.Errorf("a router got %v", err)
	}
}

func TestAStrangerAtAFreeMonitoringPortCannotStopPublishing(t *testing.T) {
	needRoot(t)
	options := stock(t, true)
	options.HTTPPort = 18222
	own := runServer(t, options)
	monitor(t, own, func(c net.Conn) { _ = user(1000).take(c) }, func(page string) string {
		return strings.Replace(page, `"sync_always": true`, `"sync_always": false`, 1)
	})
	check(t, create(t, own.ClientURL()))
	check(t, publishOne(t, backbone.NewClient(t.Context(), own.ClientURL())))
}
