package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/proxy/internal/hold"
	"github.com/tidewater/relay/relaytest"
)

// The cut outlasts the minute after which such a client was once reset.
func TestAProxyThatStopsWaitsForClientsThatAreSlowOrCutOff(t *testing.T) {
	defer func(was time.Duration) { retireTimeout = was }(retireTimeout)
	retireTimeout = time.Millisecond
	t.Setenv("RELAY_AGENT", t.TempDir()+"/none")
	download := strings.Repeat("x", 16<<20)
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); string(body) == "OPEN\r\n" {
			_, _ = w.Write(body)
		} else if r.URL.Path == "/stream" {
			w.Header().Set("Grip-Hold", "stream")
			w.Header().Set("Grip-Channel", "news")
		} else if r.URL.Path == "/download" {
			_, _ = io.WriteString(w, download)
		}
	}))
	t.Cleanup(backend.Close)
	o, err := parseOptions([]string{"--backend", backend.URL, "--listen", "127.0.0.1:0", "--log-listen", logAddress().String(), "--data-dir", t.TempDir()})
	check(t, err)
	log, closeLog, err := openLog(t.Context(), o)
	check(t, err)
	defer closeLog()
	proxy, err := hold.New(t.Context(), log, o.Config)
	check(t, err)
	listeners, err := listen(o)
	check(t, err)
	stopped, stop := context.WithCancel(t.Context())
	defer stop()
	exited := make(chan error, 1)
	go func() { exited <- serve(stopped, proxy, listeners) }()

	ask := func(path, header string) (*net.TCPConn, io.Reader) {
		client, err := net.Dial("tcp", listeners[0].Addr().String())
		check(t, err)
		t.Cleanup(func() { client.Close() })
		check(t, client.SetDeadline(time.Now().Add(5*time.Minute)))
		fmt.Fprintf(client, "GET %s HTTP/1.1\r\nHost: a\r\n%s\r\n", path, header)
		response, err := http.ReadResponse(bufio.NewReader(client), nil) //nolint:bodyclose // client is closed
		check(t, err)
		return client.(*net.TCPConn), response.Body
	}
	const upgrade = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
	cut, body := ask("/download", "")
	keep(t, cut, 0)
	socket, _ := ask("/", upgrade)
	keep(t, socket, 0)
	held, stream := ask("/stream", "")
	keep(t, held, 0)
	_, slow := ask("/download", "")
	stop()
	time.Sleep(63 * time.Second)
	keep(t, cut, 1<<20)
	keep(t, socket, 1<<20)
	keep(t, held, 1<<20)
	_, err = io.WriteString(socket, "\x88\x80\x00\x00\x00\x00")
	check(t, err)
	if got, err := io.ReadAll(socket); string(got) != "\x88\x02\x03\xe9" || err != nil {
		t.Errorf("the WebSocket got %q, and %v", got, err)
	}
	if got, err := io.ReadAll(stream); len(got) > 0 || errors.Is(err, syscall.ECONNRESET) || os.IsTimeout(err) {
		t.Errorf("the held stream got %q, and %v", got, err)
	}
	for name, client := range map[string]io.Reader{"slow": slow, "cut off": body} {
		if n, err := io.Copy(io.Discard, client); int(n) != len(download) || err != nil {
			t.Errorf("the client that was %s got %d bytes, and %v", name, n, err)
		}
	}
	select {
	case err := <-exited:
		if err == nil {
			t.Error("the proxy does not say that it has closed any")
		}
	case <-time.After(2 * time.Minute):
		t.Fatal("the proxy is still stopping")
	}
}

func TestAStopEndsAtItsTimeoutThoughAClientHasVanished(t *testing.T) {
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 64<<20)) }))
	t.Cleanup(backend.Close)
	cmd := program(t, "--publish=", "--stop-timeout", "1s")
	cmd.Args = append(cmd.Args, "--backend", backend.URL)
	said, stderr, err := os.Pipe()
	check(t, err)
	defer said.Close()
	cmd.Stderr = stderr
	proxy := relaytest.New(t).Start(cmd)
	check(t, stderr.Close())
	client, err := net.Dial("tcp", proxy.Addr().String())
	check(t, err)
	defer client.Close()
	fmt.Fprint(client, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	_, err = client.Read(make([]byte, 1))
	check(t, err)
	keep(t, client.(*net.TCPConn), 0)
	check(t, proxy.Process.Signal(syscall.SIGTERM))
	check(t, said.SetReadDeadline(time.Now().Add(20*time.Second)))
	if text, err := io.ReadAll(said); err != nil || !strings.HasSuffix(string(text), errStopTimeout.Error()+"\n") {
		t.Fatalf("it said %q, and then: %v", text, err)
	}
	if _ = proxy.Wait(); proxy.ProcessState.ExitCode() != 1 {
		t.Errorf("it ended with %v", proxy.ProcessState)
	}
}

// keep has conn take so many bytes of each packet.
func keep(t *testing.T, conn *net.TCPConn, bytes uint32) {
	raw, err := conn.SyscallConn()
	check(t, err)
	filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: bytes}}
	check(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter)
	}))
	check(t, err)
}
