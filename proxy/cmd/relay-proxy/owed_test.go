package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/proxy/internal/hold"
	"github.com/tidewater/relay/relaytest"
)

func TestNoUnitKillsAWorkerThatOwesSomething(t *testing.T) {
	expectInUnit(t, "proxy@", "TimeoutStopSec=infinity")
	expectInUnit(t, "edge@", "TimeoutStopSec=infinity")
}

func TestAProxyThatStopsFinishesItsTransfers(t *testing.T) {
	defer func(was time.Duration) { retireTimeout = was }(retireTimeout)
	retireTimeout = time.Millisecond
	t.Setenv("RELAY_AGENT", t.TempDir()+"/none")
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		_, _ = control.EnableFullDuplex(), control.Flush()
		_, _ = io.Copy(w, r.Body)
	}))
	defer backend.Close()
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

	client, err := net.Dial("tcp", listeners[0].Addr().String())
	check(t, err)
	defer client.Close()
	check(t, client.SetDeadline(time.Now().Add(2*time.Minute)))
	fmt.Fprint(client, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 6\r\n\r\none")
	response, err := http.ReadResponse(bufio.NewReader(client), nil) //nolint:bodyclose // client is closed
	check(t, err)
	stop()
	select {
	case err := <-exited:
		t.Fatal("the proxy has ended in the middle of a transfer:", err)
	case <-time.After(4 * time.Second):
	}
	fmt.Fprint(client, "two")
	if body, err := io.ReadAll(response.Body); string(body) != "onetwo" || err != nil {
		t.Errorf("got %q and %v", body, err)
	}
	if <-exited == nil {
		t.Error("the proxy does not say that it has closed an idle connection")
	}
}

func TestAProxyThatOwesAMessageGoesOnWithANewLog(t *testing.T) {
	var back atomic.Bool
	heard := make(chan string, 100)
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const opening, subscribe = "OPEN\r\n", `c:{"type":"subscribe","channel":"news"}`
		if r.ContentLength != int64(len(opening)) && !back.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if body, _ := io.ReadAll(r.Body); string(body) == opening {
			w.Header().Set("Sec-WebSocket-Extensions", "grip")
			fmt.Fprintf(w, "OPEN\r\nTEXT %x\r\n%s\r\n", len(subscribe), subscribe)
		} else if strings.HasPrefix(string(body), "TEXT") {
			heard <- string(body)
		}
	}))
	defer backend.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	fleet, host := relaytest.New(t), logAddress().Addr().String()
	start := func(args ...string) *relaytest.Process {
		cmd := exec.Command(os.Args[0], append(args, "--backend", backend.URL, "--listen", "127.0.0.1:0")...)
		cmd.Env = append(os.Environ(), asProgram+"=1", secretVariable+"=sesame")
		return fleet.Start(cmd)
	}
	newLog := func() *relaytest.Process {
		return start("--publish=", "--log-listen", host+":14222", "--data-dir", t.TempDir())
	}
	log, proxy := newLog(), start("--publish", host+":15561", "--publish-without-key", "--nats", host+":14222")
	dial := func() (*websocket.Conn, error) {
		ws, _, err := websocket.Dial(ctx, "ws://"+proxy.Addr().String(), nil) //nolint:bodyclose // Dial owns it
		return ws, err
	}
	ws, err := dial()
	check(t, err)
	check(t, ws.Write(ctx, websocket.MessageText, []byte("buy")))
	check(t, log.Process.Kill())
	_ = log.Wait()
	newLog()
	for _, refused := range []bool{true, false} {
		for ; (err != nil) != refused; ws, err = dial() {
			check(t, ctx.Err())
			time.Sleep(200 * time.Millisecond)
		}
	}
	response, err := http.Post("http://"+host+":15561/publish/", "", strings.NewReader(`{"items":[{"channel":"news","ws-message":{"content":"goal"}}]}`))
	check(t, err)
	response.Body.Close()
	if _, got, err := ws.Read(ctx); string(got) != "goal" {
		t.Errorf("a new client got %q and %v", got, err)
	}
	back.Store(true)
	select {
	case <-heard:
	case <-ctx.Done():
		t.Error("the message is lost")
	}
}
