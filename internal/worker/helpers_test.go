//go:build linux

package worker_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/internal/worker"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
)

func TestMain(m *testing.M) {
	if host := os.Getenv(hostEnv); host == unprivileged || host == narrowHost {
		worker.DropPrivilege(host == narrowHost)
	}
	if os.Getenv("RELAY_TEST_DOWNLOADS") != "" {
		serveParkedDownloads()
	}
	if os.Getenv("RELAY_TEST_EXIT") != "" {
		exitInAMove()
	}
	if how := os.Getenv("RELAY_TEST_LEAVE"); how != "" {
		leave(how)
	}
	if os.Getenv("RELAY_TEST_WEBSOCKETS") != "" {
		serveWebSockets()
	}
	if os.Getenv("RELAY_TEST_CLOSE") != "" {
		exitAfterClose()
	}
	if how := os.Getenv("RELAY_TEST_ORDERLY"); how != "" {
		serveAndExit(how)
	}
	testkit.RunWithoutLeaks(m)
}

// A scene is two workers, and one client that the test itself serves at a.
type scene struct {
	*relaytest.Fleet
	a, b   relay.Listener
	client *net.TCPConn
	server relay.Conn
}

func newScene(t testing.TB, config relay.ListenConfig) scene {
	f := relaytest.New(t)
	s := scene{Fleet: f, a: f.ListenWith(config), b: f.ListenWith(config)}
	s.client = f.Dial(s.a)
	check(t, s.client.SetDeadline(inAMinute()))
	s.server = accept(t, s.a)
	return s
}

// narrow shrinks the buffers, so that writing a megabyte is sure to block.
func (s scene) narrow(t testing.TB) scene {
	check(t, s.client.SetReadBuffer(128<<10))
	control(t, s.server, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 128<<10) })
	return s
}

// startBlockedWrite returns once a Write of p has begun, and cannot finish.
func (s scene) startBlockedWrite(t testing.TB, p []byte) <-chan error {
	done := background(func() error { return write(s.server, p) })
	eventually(t, "the Write to fill the socket", func() (full bool) {
		control(t, s.server, func(fd int) error {
			unsent, err := unix.IoctlGetInt(fd, unix.SIOCOUTQNSD)
			full = unsent > 0
			return err
		})
		return full
	})
	return done
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t testing.TB, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func wantReason(t testing.TB, got error, want string) {
	t.Helper()
	if got == nil || !bytes.Contains([]byte(got.Error()), []byte(want)) {
		t.Fatalf("got error %v, want one with %q", got, want)
	}
}

func accept(t testing.TB, ln relay.Listener) relay.Conn {
	t.Helper()
	c, err := ln.AcceptConn()
	check(t, err)
	return c
}

func control(t testing.TB, c net.Conn, f func(fd int) error) {
	t.Helper()
	raw, err := c.(syscall.Conn).SyscallConn()
	check(t, err)
	check(t, errors.Join(raw.Control(func(fd uintptr) { err = f(int(fd)) }), err))
}

func write(w io.Writer, p []byte) error {
	_, err := w.Write(p)
	return err
}

func readError(r io.Reader) error {
	_, err := r.Read(make([]byte, 1))
	return err
}

func expect(t testing.TB, r io.Reader, want []byte) {
	t.Helper()
	got := make([]byte, len(want))
	if n, err := io.ReadFull(r, got); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("read %d of %d bytes (%v): got %.20q, want %.20q", n, len(want), err, got, want)
	}
}

// converse checks that bytes pass in both directions.
func converse(t testing.TB, client, server net.Conn) {
	t.Helper()
	up, down := random(10), random(10)
	check(t, errors.Join(write(client, up), write(server, down)))
	expect(t, server, up)
	expect(t, client, down)
}

func inAMinute() time.Time { return time.Now().Add(time.Minute) }

func random(n int) []byte {
	p := make([]byte, n)
	_, _ = rand.Read(p)
	return p
}

func background(f func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- f() }()
	return done
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("gave up waiting for " + what)
		}
	}
}

// notYet gives an operation the chance to end, and fails if it takes it.
func notYet(t testing.TB, done <-chan error) {
	t.Helper()
	select {
	case err := <-done:
		t.Fatalf("it should still be waiting, but ended with %v", err)
	case <-time.After(30 * time.Millisecond):
	}
}

func echo(c relay.Conn) {
	if _, err := io.Copy(c, c); errors.Is(err, relay.ErrMoving) {
		_ = c.Handoff(nil)
	}
}

func serve(handle func(relay.Conn), listeners ...relay.Listener) {
	for _, ln := range listeners {
		go func() { _ = relay.Serve(ln, handle) }()
	}
}

func echoes(t testing.TB, client net.Conn) {
	t.Helper()
	p := random(10)
	check(t, write(client, p))
	expect(t, client, p)
}

// beginClose returns once ln takes no more clients. Close itself may have to wait.
func beginClose(t testing.TB, ln relay.Listener) <-chan error {
	closed := background(ln.Close)
	eventually(t, "the listener to close", func() bool { return !worker.IsListening(ln) })
	return closed
}
