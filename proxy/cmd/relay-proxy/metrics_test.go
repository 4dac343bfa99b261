package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/relaytest"
)

const asProgram = "RELAY_PROXY_TEST_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	notes, _ := os.MkdirTemp("", "notes") // or each log would leave one in /dev/shm
	defer os.RemoveAll(notes)
	_ = os.Setenv("RUNTIME_DIRECTORY", notes)
	m.Run()
}

// Two whole programs: the first runs the log, and the second joins it.
func TestTheMetricsFollowAClientAndALostLogEndsTheProxy(t *testing.T) {
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const subscribe = `c:{"type":"subscribe","channel":"news"}`
		if body, _ := io.ReadAll(r.Body); string(body) != "OPEN\r\n" {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Sec-WebSocket-Extensions", "grip")
		fmt.Fprintf(w, "OPEN\r\nTEXT %x\r\n%s\r\n", len(subscribe), subscribe)
	}))
	defer backend.Close()
	fleet, host := relaytest.New(t), fmt.Sprintf("127.99.%d.%d", rand.N(256), 1+rand.N(254))
	start := func(args ...string) *relaytest.Process {
		cmd := exec.Command(os.Args[0], append(args, "--backend", backend.URL, "--listen", "127.0.0.1:0")...)
		cmd.Env = append(os.Environ(), asProgram+"=1", secretVariable+"=")
		return fleet.Start(cmd)
	}
	first := start("--metrics", host+":19001", "--publish", host+":15561", "--log-listen", host+":14222", "--data-dir", t.TempDir())

	ws, _, err := websocket.Dial(t.Context(), "ws://"+first.Addr().String(), nil) //nolint:bodyclose // Dial owns it
	check(t, err)
	defer ws.CloseNow() //nolint:errcheck // the proxy has closed it
	for _, body := range []string{"{", `{"items":[{"channel":"news","ws-message":{"content":"goal"}}]}`} {
		response, err := http.Post("http://"+host+":15561/publish/", "application/json", strings.NewReader(body))
		check(t, err)
		response.Body.Close()
	}
	awaitMetrics(t, host+":19001", `connections{format="ws-message"} 1`, "deliveries_total 1", "backend_seconds_count 1", "backend_waiting 0",
		`publish_calls_total{code="200"} 1`, `publish_calls_total{code="400"} 1`, "log_up 1")

	second := start("--metrics", host+":19002", "--publish", "", "--nats", host+":14222")
	fleet.Move(first, second)
	awaitMetrics(t, host+":19001", `connections{format="ws-message"} 0`, "resumed_total 0")
	awaitMetrics(t, host+":19002", `connections{format="ws-message"} 1`, "resumed_total 1", "deliveries_total 0", "log_up 1", `failures_total{cause="the backend failed"} 0`)

	check(t, first.Process.Kill())
	check(t, ws.Write(t.Context(), websocket.MessageText, []byte("crash")))
	for err == nil {
		_, _, err = ws.Read(t.Context())
	}
	awaitMetrics(t, host+":19002", `connections{format="ws-message"} 0`, `failures_total{cause="the backend failed"} 1`, "log_up 0")

	start("--publish", "", "--log-listen", host+":14222", "--data-dir", t.TempDir())
	defer time.AfterFunc(time.Minute, func() { _ = second.Process.Kill() }).Stop()
	if err := second.Wait(); second.ProcessState.ExitCode() != 1 {
		t.Errorf("the proxy did not notice that its log was replaced: %v", err)
	}
}

func awaitMetrics(t *testing.T, address string, want ...string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		response, err := http.Get("http://" + address + "/metrics")
		check(t, err)
		text, _ := io.ReadAll(response.Body)
		response.Body.Close()
		missing := slices.DeleteFunc(slices.Clone(want), func(line string) bool { return strings.Contains(string(text), "\nrelay_proxy_"+line+"\n") })
		if len(missing) == 0 {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%q are not among\n%s", missing, text)
		}
	}
}
