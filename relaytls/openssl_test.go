package relaytls

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/layer/layertest"
)

// An opensslClient is s_client, which can do what the client of crypto/tls
// cannot: choose a suite of TLS 1.3, update its keys unasked, and renegotiate.
type opensslClient struct {
	stdin  io.Writer
	stdout io.Reader
	stderr *bufio.Scanner
	wire   *layertest.Client
}

func startOpenSSL(t *testing.T, b *bench, args ...string) *opensslClient {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer ln.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	context.AfterFunc(ctx, func() { _ = ln.Close() })

	args = append([]string{"s_client", "-quiet", "-no_ign_eof", "-connect", ln.Addr().String()}, args...)
	cmd, c := exec.CommandContext(ctx, "openssl", args...), new(opensslClient)
	c.stdin, _ = cmd.StdinPipe()
	c.stdout, _ = cmd.StdoutPipe()
	stderr, _ := cmd.StderrPipe()
	c.stderr = bufio.NewScanner(stderr)
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })

	socket, err := ln.Accept()
	must(t, err)
	c.wire = b.memory.Dial()
	forward := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go forward(c.wire, socket)
	go forward(socket, c.wire)
	return c
}

func (c *opensslClient) awaitStderr(t *testing.T, want string) {
	t.Helper()
	for c.stderr.Scan() {
		if strings.Contains(c.stderr.Text(), want) {
			return
		}
	}
	t.Fatalf("openssl never said %q", want)
}

func TestEachSuiteOfTLS13MovesAtAllOffsetsWithOpenSSL(t *testing.T) {
	for _, id := range []uint16{tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384, tls.TLS_CHACHA20_POLY1305_SHA256} {
		t.Run(tls.CipherSuiteName(id), func(t *testing.T) {
			server, _ := layertest.Configs()
			c := startOpenSSL(t, shiftBench(t, server), "-tls1_3", "-ciphersuites", tls.CipherSuiteName(id), "-record_padding", "64")
			offset := 0
			exchange := func() {
				data := append([]byte("."), layertest.Random(300)...) // a leading letter could be a command
				send(t, c.stdin, data)
				expect(t, c.stdout, layertest.Shifted(data, offset))
				offset += len(data)
			}
			exchange()
			c.wire.MoveAt(func(int) bool { return true })
			for _, command := range []string{"k\n", "K\n", "K\n"} { // K asks us to update too
				send(t, c.stdin, []byte(command))
				c.awaitStderr(t, "KEYUPDATE")
				exchange()
			}
			if moves := c.wire.Moves(); moves < 900 {
				t.Fatalf("only %d moves", moves)
			}
		})
	}
}

func TestRenegotiationByOpenSSLIsRefused(t *testing.T) {
	server, _ := layertest.Configs()
	c := startOpenSSL(t, shiftBench(t, server), "-tls1_2")
	send(t, c.stdin, []byte("."))
	expect(t, c.stdout, []byte("."))
	send(t, c.stdin, []byte("R\n"))
	c.awaitStderr(t, "no renegotiation")
}
