package upgrade

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/load/client"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// gatherPairs connects clients through relay-edge to a backend that echoes. Half of them speak TLS.
func gatherPairs(t *testing.T, f *labtest.Fleet, n int) *crowd.Crowd {
	serveEchoes(t, f, ":7001")
	serveEchoes(t, f, ":7020") // it gets no clients, but no drain fills an edge that reaches no backend for a port
	authority, err := os.ReadFile(f.MustStatus().CAFile)
	check(t, err)
	config := &tls.Config{ServerName: lab.ServerName, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	addrs := crowd.EchoAddrs(f)
	return crowd.Of(t, n, func(i int) (net.Conn, func(io.Reader, int) error) {
		secure := i / 2 % 2
		var conn net.Conn = crowd.Dial(t, f, netip.AddrPortFrom(addrs[i%2].Addr(), uint16(7021+secure)))
		if secure == 1 {
			conn = tls.Client(conn, config)
		}
		return conn, func(random io.Reader, size int) error { return crowd.Echo(conn, random, size) }
	})
}

func serveEchoes(t *testing.T, f *labtest.Fleet, addr string) {
	var ln net.Listener
	check(t, f.Enter("backbone", func() (err error) {
		ln, err = net.Listen("tcp", addr)
		return err
	}))
	t.Cleanup(func() { ln.Close() })
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn) // its client sees any failure
			}()
		}
	}()
}

// gatherAtPython starts the release's worker in Python, which numbers lines, and connects clients to it.
func (f mixedFleet) gatherAtPython(n int, gateways ...string) *crowd.Crowd {
	for _, gateway := range gateways {
		socket, err := f.AgentSocket(gateway)
		check(f.t, err)
		cmd := f.Command(gateway, "env", "RELAY_AGENT="+socket, "python3", filepath.Join(f.source, "examples/python/server.py"), "7100")
		log, err := cmd.StderrPipe()
		check(f.t, err)
		check(f.t, cmd.Start())
		f.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		if line, err := bufio.NewReader(log).ReadString('\n'); line != "linked to the agent\n" {
			f.t.Fatalf("the server said %q, %v", line, err)
		}
		go func() { _, _ = io.Copy(os.Stderr, log) }()
	}
	addrs := crowd.EchoAddrs(f.Fleet)
	return crowd.Of(f.t, n, func(i int) (net.Conn, func(io.Reader, int) error) {
		conn := crowd.Dial(f.t, f.Fleet, netip.AddrPortFrom(addrs[i%2].Addr(), 7100))
		number := 0
		return conn, func(_ io.Reader, size int) error {
			number++
			return exchange(conn, fmt.Sprintln(size), fmt.Sprintln(number, size))
		}
	})
}

func exchange(conn net.Conn, say, want string) error {
	_ = conn.SetDeadline(time.Now().Add(client.CallerPatience)) // or the write fails too
	if _, err := io.WriteString(conn, say); err != nil {
		return err
	}
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		return fmt.Errorf("got %q, want %q: %w", got, want, err)
	}
	return nil
}
