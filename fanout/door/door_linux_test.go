package door

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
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
	ln, err := Listen(netip.MustParseAddrPort(addr), []byte(secret), "")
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
	_, _, err = d.greet(near)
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

// remote makes a connection look as if it came from another host.
type remote struct{ net.Conn }

func (remote) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, 9), Port: 4222} }

func TestAServerOnAnotherHostNeedsTLSOrTheSecret(t *testing.T) {
	file := filepath.Join(t.TempDir(), SecretFile)
	check(t, os.WriteFile(file, []byte("sesame"), 0o600))
	for said, believed := range map[string]bool{"INFO {}\r\n": false, `INFO {"tls_available":true}` + "\r\n": false, `INFO {"tls_required":true}` + "\r\n": true, string(greeting(file)): false} {
		near, far := net.Pipe()
		go io.WriteString(far, said) //nolint:errcheck // the test reads it
		if _, _, err := new(Dialer).Greet(remote{near}); believed != (err == nil) || err != nil && !strings.Contains(err.Error(), "not on loopback") {
			t.Errorf("%q: %v", said, err)
		}
	}
}

func TestThereIsNoDoorWithoutASecret(t *testing.T) {
	if _, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"), nil, ""); err == nil {
		t.Error("it listens")
	}
}

// The last release's clients compare it byte for byte.
func TestTheGreetingIsUnchanged(t *testing.T) {
	if got := string(greeting("")); got != `INFO {"auth_required":true,"max_payload":1048576,"relay_proof":1}`+"\r\n" {
		t.Error(got)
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
		_, _ = far.Write(greeting(""))
		secure, said := tls.Server(far, config), make([]byte, 32)
		_, _ = io.ReadFull(secure, said)
		_, _ = secure.Write(said)
		stolen <- said
	}()
	if _, _, err := (&Dialer{Secret: []byte("sesame")}).greet(near); !errors.Is(err, nats.ErrAuthorization) {
		t.Errorf("the proxy was given its own proof: %v", err)
	}

	conn, err := net.Dial("tcp", log)
	check(t, err)
	defer conn.Close()
	_, err = io.ReadFull(conn, make([]byte, len(greeting(""))))
	check(t, err)
	secure := tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	_, err = secure.Write(<-stolen)
	check(t, err)
	if said, _ := io.ReadAll(secure); len(said) > 0 {
		t.Errorf("the log said %q", said)
	}
}
