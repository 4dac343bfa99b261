// Package prometheus watches a test's lab with a real Prometheus and the shipped alerts.
package prometheus

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/daemon/monitor"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

const addr = "127.0.0.1:9090"

// alsoFront follows the name of a gateway, for the front on that host.
const alsoFront = "/front"

// A Watcher is a Prometheus on a lab's backbone.
type Watcher struct {
	Daemons map[string]string // where each node serves its metrics
	t       testing.TB
	client  *http.Client
	dir     string
}

// Watch returns once every daemon has been seen to be ready. The test must be in a folder of lab/test.
func Watch(t testing.TB, f *labtest.Fleet) *Watcher {
	t.Helper()
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) { return f.Dial(ctx, addr) }
	w := &Watcher{map[string]string{}, t, &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}, Timeout: time.Minute}, t.TempDir()}
	for _, n := range f.MustStatus().Nodes {
		if port, ok := map[lab.Role]int{lab.Gateway: monitor.AgentPort, lab.Front: monitor.FrontPort}[n.Role]; ok {
			w.Daemons[n.Name] = fmt.Sprint(n.Addrs[0], ":", port)
		}
		if n.Role == lab.Gateway && f.Options().Fronts == lab.OnGateways {
			w.Daemons[n.Name+alsoFront] = fmt.Sprint(n.Addrs[0], ":", monitor.FrontPort)
		}
	}
	dir := w.dir
	w.configure(dir)
	prometheus := f.Command("backbone", "prometheus", "--config.file", filepath.Join(dir, "prometheus.yml"),
		"--storage.tsdb.path", filepath.Join(dir, "data"), "--web.listen-address", addr, "--log.level", "warn")
	prometheus.Stderr = t.Output()
	if err := prometheus.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = prometheus.Process.Kill(), prometheus.Wait() })
	w.Await(fmt.Sprintf("sum(relay_ready) == %d", len(w.Daemons)))
	return w
}

// In returns the same Prometheus, for a subtest.
func (w *Watcher) In(t testing.TB) *Watcher { return &Watcher{w.Daemons, t, w.client, w.dir} }

// AddEdge returns once a relay-edge has been seen, which serves its metrics at addr.
func (w *Watcher) AddEdge(addr string) {
	w.t.Helper()
	if err := os.WriteFile(filepath.Join(w.dir, "relay-edge-targets.yml"), fmt.Appendf(nil, "- {targets: [%q]}\n", addr), 0o600); err != nil {
		w.t.Fatal(err)
	}
	w.Await("relay_edge_connections")
}

// configure writes the files of deploy/prometheus, with nothing changed but their waits.
func (w *Watcher) configure(dir string) {
	shipped := func(name string) string {
		text, err := os.ReadFile(filepath.Join("../../../deploy/prometheus", name))
		if err != nil {
			w.t.Fatal(err)
		}
		return string(text)
	}
	var targets strings.Builder
	for name, addr := range w.Daemons {
		fmt.Fprintf(&targets, "- {targets: [%q], labels: {instance: %s}}\n", addr, strings.TrimSuffix(name, alsoFront))
	}
	for name, text := range map[string]string{
		"prometheus.yml":    strings.ReplaceAll(shipped("prometheus.yml"), "15s", "1s"),
		"relay-alerts.yml":  regexp.MustCompile(`for: \d+[sm]`).ReplaceAllString(shipped("relay-alerts.yml"), "for: 1s"),
		"relay-targets.yml": targets.String(),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			w.t.Fatal(err)
		}
	}
}

// Get fetches a page from the backbone.
func (w *Watcher) Get(addr, path string) (code int, body string, err error) {
	resp, err := w.client.Get("http://" + addr + path)
	if err != nil {
		return 0, "", err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	return resp.StatusCode, string(text), err
}

// Query returns the labels of each series in the answer.
func (w *Watcher) Query(expr string) (series []map[string]string, err error) {
	code, body, err := w.Get(addr, "/api/v1/query?query="+url.QueryEscape(expr))
	if err != nil || code != http.StatusOK {
		return nil, fmt.Errorf("%s: %v %s", expr, err, body) //nolint:errorlint // it may be nil
	}
	var answer struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	err = json.Unmarshal([]byte(body), &answer)
	for _, result := range answer.Data.Result {
		series = append(series, result.Metric)
	}
	return series, err
}

// Await returns once expr has an answer.
func (w *Watcher) Await(expr string) {
	w.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if series, err := w.Query(expr); len(series) > 0 {
			return
		} else if time.Now().After(deadline) {
			alerts, _ := w.Query("ALERTS")
			w.t.Fatalf("never saw %s (error: %v); the alerts are %v", expr, err, alerts)
		}
	}
}

// AwaitAlert returns once an alert fires with all of labels, such as `instance="gw1"`.
func (w *Watcher) AwaitAlert(name string, labels ...string) {
	w.t.Helper()
	w.Await(fmt.Sprintf(`ALERTS{alertstate="firing", alertname=%q, %s}`, name, strings.Join(labels, ", ")))
}
