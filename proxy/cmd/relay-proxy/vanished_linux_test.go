package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAProxyThatStopsWaitsForASlowClientAndForNoneThatHasVanished(t *testing.T) {
	defer func(retire, silence time.Duration) { retireTimeout, silenceTimeout = retire, silence }(retireTimeout, silenceTimeout)
	retireTimeout, silenceTimeout = time.Millisecond, time.Millisecond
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
		check(t, client.SetDeadline(time.Now().Add(2*time.Minute)))
		fmt.Fprintf(client, "GET %s HTTP/1.1\r\nHost: a\r\n%s\r\n", path, header)
		response, err := http.ReadResponse(bufio.NewReader(client), nil) //nolint:bodyclose // client is closed
		check(t, err)
		return client.(*net.TCPConn), response.Body
	}
	const upgrade = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
	for path, header := range map[string]string{"/": upgrade, "/stream": "", "/download": ""} {
		client, _ := ask(path, header)
		raw, err := client.SyscallConn()
		check(t, err)
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		check(t, raw.Control(func(fd uintptr) {
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
		}))
		check(t, err)
	}
	_, slow := ask("/download", "")
	stop()
	time.Sleep(3 * time.Second) // in which it takes nothing
	if n, err := io.Copy(io.Discard, slow); int(n) != len(download) || err != nil {
		t.Errorf("the slow client got %d bytes, and %v", n, err)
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
