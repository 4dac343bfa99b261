package health

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidewater/relay/proxy/internal/testcert"
)

// verdictOf checks a backend that serves one connection, and then closes it.
func verdictOf(t *testing.T, c Check, serve func(net.Conn)) Verdict {
	ln, err := net.Listen("tcp", "127.0.35.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	go func() {
		if conn, err := ln.Accept(); err == nil {
			defer conn.Close()
			serve(conn)
		}
	}()
	c.Address = ln.Addr().String()
	verdict, err := c.Run(t.Context())
	if (err == nil) != (verdict == Up) {
		t.Errorf("the verdict %d came with %v", verdict, err)
	}
	return verdict
}

func listen(c net.Conn) { _, _ = io.Copy(io.Discard, c) }

func TestABackendMustKeepItsConnectionWhateverItSays(t *testing.T) {
	for _, greeting := range []string{"", "220 hello\r\n"} {
		for _, stays := range []bool{true, false} {
			near, far := net.Pipe()
			go func() {
				if _, _ = io.WriteString(far, greeting); !stays {
					_ = far.Close()
				}
			}()
			wait := leastStay
			if !stays {
				wait *= 600 // however late the other goroutine runs
			}
			if err := stay(near, wait); (err == nil) != stays {
				t.Errorf("after %q, with stays %v: %v", greeting, stays, err)
			}
		}
	}
	if got := verdictOf(t, Check{}, listen); got != Up {
		t.Errorf("one that waits has the verdict %d", got)
	}
}

func TestAnHTTPCheckWantsAFinalAnswerOf2xxOr3xx(t *testing.T) {
	for answer, want := range map[string]Verdict{
		"HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n":           Up,
		"HTTP/1.0 302 Found\r\n\r\n":                              Up,
		"HTTP/1.1 103 Hints\r\n\r\nHTTP/1.1 204 OK\r\n\r\n":       Up,
		"HTTP/1.1 103 Hints\r\n\r\nHTTP/1.1 503 Draining\r\n\r\n": Unwilling,
		"HTTP/1.1 404 Not Found\r\n\r\n":                          Unwilling,
		"SSH-2.0\r\n":                                             Unwilling,
		"":                                                        Unwilling,
	} {
		got := verdictOf(t, Check{Header: "first\n", Host: "app:80", Path: "/health?deep=1"}, func(c net.Conn) {
			in := bufio.NewReader(c)
			header, _ := in.ReadString('\n')
			if r, err := http.ReadRequest(in); err != nil || header+r.Host+r.RequestURI != "first\napp:80/health?deep=1" {
				t.Errorf("it sent %q and %+v: %v", header, r, err)
			}
			_, _ = io.WriteString(c, answer)
		})
		if got != want {
			t.Errorf("%q has the verdict %d, want %d", answer, got, want)
		}
	}
}

func TestABackendThatRefusesOurCertificateIsUnreachable(t *testing.T) {
	cert := testcert.New(t, "backend.test")
	cert.Server.ClientAuth = tls.RequireAnyClientCert
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		cert.Client.MaxVersion = version
		got := verdictOf(t, Check{TLS: cert.Client.Clone, Path: "/"}, func(c net.Conn) {
			_ = tls.Server(c, cert.Server).Handshake()
			listen(c)
		})
		if got != Unreachable {
			t.Errorf("in %s, the verdict is %d", tls.VersionName(version), got)
		}
	}
}

func TestACheckSpeaksTheProtocolOfTheClients(t *testing.T) {
	cert := testcert.New(t, "backend.test")
	cert.Server.NextProtos = []string{"h2", "http/1.1"}
	for offered, want := range map[string]int{"h2": 2, "h2 http/1.1": 1, "mqtt": 1} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.ProtoMajor != want || r.Host != "app:80" || r.URL.Path != "/up" {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		server.TLS, server.EnableHTTP2, cert.Client.NextProtos = cert.Server, true, strings.Fields(offered)
		server.StartTLS()
		for path, want := range map[string]Verdict{"/up": Up, "/down": Unwilling} {
			if got, err := (Check{Address: server.Listener.Addr().String(), TLS: cert.Client.Clone, Host: "app:80", Path: path}).Run(t.Context()); got != want {
				t.Errorf("with %q, %s has the verdict %d: %v", offered, path, got, err)
			}
		}
		server.Close()
	}
}
