package door

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/nats-io/nats.go"
	"golang.org/x/sys/unix"
)

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// welcome listens, and says "welcome" to whoever is admitted.
func welcome(t *testing.T, addr, secret string) string {
	ln, err := Listen(netip.MustParseAddrPort(addr), []byte(secret))
	check(t, err)
	t.Cleanup(func() { ln.Close() })
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			_, _ = io.WriteString(conn, "welcome\n")
			conn.Close()
		}
	}()
	return ln.Addr().String()
}

// dialAs makes a socket that belongs to another user.
func dialAs(t *testing.T, uid int, addr string) net.Conn {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	check(t, unix.Setfsuid(uid))
	defer unix.Setfsuid(0) //nolint:errcheck // it was 0
	conn, err := net.Dial("tcp", addr)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestALogWithNoSecretAdmitsOnlyServicesOnLoopback(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can stand for other users")
	}
	addrs := []string{welcome(t, "127.0.0.1:0", "")}
	if ln, err := net.Listen("tcp", "[::1]:0"); err == nil {
		ln.Close()
		addrs = append(addrs, welcome(t, "[::1]:0", ""))
	}
	for _, addr := range addrs {
		for uid, admitted := range map[int]bool{0: true, 998: true, 62000: true, 1000: false, 65534: false} {
			line, err := bufio.NewReader(dialAs(t, uid, addr)).ReadString('\n')
			if check(t, err); admitted != (line == "welcome\n") {
				t.Errorf("user %d was told %q at %s", uid, line, addr)
			}
		}
	}
}

func TestALogServesOnAKernelThatDoesNotSayWhoCalls(t *testing.T) {
	knows, checks := knowsUsers, checkUser
	defer func() { knowsUsers, checkUser = knows, checks }()
	knowsUsers, checkUser = func(net.Addr) bool { return false }, func(net.Conn) error { return errors.ErrUnsupported }
	conn, err := net.Dial("tcp", welcome(t, "127.0.0.1:0", ""))
	check(t, err)
	defer conn.Close()
	if line, err := bufio.NewReader(conn).ReadString('\n'); line != "welcome\n" {
		t.Errorf("its own user was told %q: %v", line, err)
	}
}

// meet has d call a listener of that user, which greets as a stock NATS does.
func meet(t *testing.T, d *Dialer, uid int, device string) error {
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { _ = unix.BindToDevice(int(fd), device) })
	}}
	ln, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	defer ln.Close()
	near, err := net.Dial("tcp", ln.Addr().String())
	check(t, err)
	defer near.Close()
	far, err := ln.Accept()
	check(t, err)
	defer far.Close()
	raw, err := far.(*net.TCPConn).SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) { check(t, unix.Fchown(int(fd), uid, -1)) }))
	_, err = io.WriteString(far, "INFO {}\r\n")
	check(t, err)
	_, err = d.greet(near)
	return err
}

func TestANewProxyRefusesAStrangerOnLoopback(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can stand for other users")
	}
	for uid, believed := range map[int]bool{0: true, 998: true, 62000: true, 1000: false, 65534: false} {
		for _, device := range []string{"", "lo"} {
			if err := meet(t, &Dialer{Secret: []byte("sesame")}, uid, device); believed != (err == nil) {
				t.Errorf("user %d, bound to %q: %v", uid, device, err)
			}
			if err := meet(t, new(Dialer), uid, device); believed != (err == nil) {
				t.Errorf("with no secret, user %d, bound to %q: %v", uid, device, err)
			}
		}
	}
}

// So the log can go back to an earlier release under proxies that are running.
func TestAProofIsRequiredForAsLongAsItsFileIsThere(t *testing.T) {
	log := welcome(t, "127.0.0.1:0", "sesame")
	d := &Dialer{Secret: []byte("sesame"), Memory: filepath.Join(t.TempDir(), "proved")}
	for range 2 {
		conn, err := net.Dial("tcp", log)
		check(t, err)
		defer conn.Close()
		_, err = d.greet(conn)
		check(t, err)
		if err := meet(t, d, os.Geteuid(), ""); !errors.Is(err, nats.ErrAuthorization) {
			t.Fatalf("with the file: %v", err)
		}
		check(t, os.Remove(d.Memory))
		check(t, meet(t, d, os.Geteuid(), ""))
	}
}

// A stranger could otherwise send its request, and close before it is looked up.
func TestASocketThatHasBeenClosedIsNobodys(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer ln.Close()
	caller, err := net.Dial("tcp", ln.Addr().String())
	check(t, err)
	conn, err := ln.Accept()
	check(t, err)
	defer conn.Close()
	check(t, checkUser(conn))
	if caller.Close(); checkUser(conn) == nil {
		t.Error("it was admitted")
	}
}

// An impostor plays the log's part as far as it can, and has the real log to ask.
func TestAProofCanBeNeitherReflectedNorPassedOn(t *testing.T) {
	log := welcome(t, "127.0.0.1:0", "sesame")
	config, err := anonymousTLS()
	check(t, err)
	near, far := net.Pipe()
	defer near.Close()
	stolen := make(chan []byte, 1)
	go func() {
		_, _ = io.WriteString(far, greeting)
		secure, said := tls.Server(far, config), make([]byte, 32)
		_, _ = io.ReadFull(secure, said)
		_, _ = secure.Write(said)
		stolen <- said
	}()
	if _, err := (&Dialer{Secret: []byte("sesame")}).greet(near); !errors.Is(err, nats.ErrAuthorization) {
		t.Errorf("the proxy was given its own proof: %v", err)
	}

	conn, err := net.Dial("tcp", log)
	check(t, err)
	defer conn.Close()
	_, err = io.ReadFull(conn, make([]byte, len(greeting)))
	check(t, err)
	secure := tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	_, err = secure.Write(<-stolen)
	check(t, err)
	if said, _ := io.ReadAll(secure); len(said) > 0 {
		t.Errorf("the log said %q", said)
	}
}
