package monitoring

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

const clients = 200

func TestPrometheusFollowsADrainAndItsAlertsFire(t *testing.T) {
	f := labtest.Start(t, lab.Options{Gateways: 3, Fronts: 2, Workers: 2, SteeringSkew: 400 * time.Millisecond, Grace: rig.ShortGrace})
	w := watch(t, f)
	w.startEdge()
	t.Run("drain", func(t *testing.T) { // the crowd leaves with it, before gateways die undrained
		c := crowd.Gather(t, f, clients)
		(&watched{f, w.In(t), t}).drain()
		c.Check()
	})
	for _, q := range panels(t) {
		w.check(q)
		w.Await(fmt.Sprintf("last_over_time((%s)[5m:1s])", q.expr)) // no panel stays blank
	}
	for _, r := range rules(t) {
		w.check(query{r.Expr, r.Annotations.Summary})
	}
	w.checkDocumented()

	// A gateway that is being patched is nobody's emergency.
	f.MustRelay("lab", "fault", "kill", "gw1")
	w.Await(`up{instance="gw1"} == 0`)
	w.Await(`relay_gateways{life="dead", mode="drained"} == 1`)
	w.Await(`absent(ALERTS{alertname=~"RelayDaemonDown|RelayGatewayDead|RelayNodeNotReady"}) and on () absent(ALERTS{severity="page"})`)
	w.breakThings()
}

// drain drains gw1, and checks the metrics against what the command says.
func (w *watched) drain() {
	w.Await(fmt.Sprint("sum(relay_connections) == ", clients))
	var p admin.Progress
	w.RelayJSON(&p, "drain", "gw1", "--within", "12s")
	for _, expr := range []string{
		fmt.Sprintf(`relay_agent_events_total{instance="gw1", event="connections_moved"} == %d`, p.Moved),
		fmt.Sprintf(`sum(relay_handoffs_total{outcome="aborted"}) == %d`, p.Aborted),
		fmt.Sprintf(`sum(relay_connections{instance!="gw1"}) == %d`, clients),
		fmt.Sprintf(`sum(relay_buckets{instance!="gw1"}) == %d`, w.Options().Buckets),
		`relay_mode{instance="gw1", mode="drained"} == 1`,
		`max_over_time(relay_drain_remaining_connections{instance="gw1"}[5m]) > 0`,
		`sum(relay_freeze_seconds_count) == sum(relay_handoffs_total{outcome!="refused"}) > 0`,
		`sum(relay_packets_total{fate="forwarded"}) > 0`,
		// The skew makes updates 200 ms late on average, and the lag must show it.
		`min(relay_steering_lag_seconds_sum / relay_steering_lag_seconds_count) > 0.05`,
		`sum(relay_steering_lag_negative_total) == 0`,
	} {
		w.Await(expr)
	}
}

func (w *watched) breakThings() {
	fires := func(alert, labels string) {
		w.t.Helper()
		w.Await(fmt.Sprintf(`ALERTS{alertstate="firing", alertname=%q, %s}`, alert, labels))
	}
	w.MustRelay("lab", "fault", "cut", "gw2", "front2")
	fires("RelayFrontOnStandby", `instance="front2"`)
	w.MustRelay("drain", "front2")
	w.MustRelay("lab", "fault", "kill", "front2")
	w.MustRelay("lab", "fault", "cut", "gw2", "front1")
	fires("RelayDaemonDown", `instance="front2"`)
	fires("RelayLeaseLapsed", `instance="gw2"`)
	fires("RelayNodeNotReady", `instance="gw2"`)
	w.expect("gw2", "/readyz", http.StatusServiceUnavailable, "it has no lease")
	w.expect("gw2", "/healthz", http.StatusOK, "ok")

	w.MustRelay("lab", "fault", "kill", "gw2")
	fires("RelayGatewayDead", "")
	w.MustRelay("lab", "fault", "kill", "store1")
	fires("RelayStoreUnreachable", "")
	w.expect("gw3", "/readyz", http.StatusOK, "ok") // packets do not need the store
	w.MustRelay("lab", "fault", "kill", "front1")
	fires("RelayNoFrontAnnounced", "")
}

func (w *watched) expect(node, path string, code int, phrase string) {
	w.t.Helper()
	if got, body, err := w.Get(w.Daemons[node], path); got != code || !strings.Contains(body, phrase) {
		w.t.Errorf("%s%s: got %d %q (error: %v), want %d %q", node, path, got, body, err, code, phrase)
	}
}

// checkDocumented compares the metrics that are served with those that the documents name.
func (w *watched) checkDocumented() {
	series, err := w.Query(`count by (__name__) ({__name__=~"relay_.*"})`)
	if err != nil {
		w.t.Fatal(err)
	}
	family := regexp.MustCompile(`(_seconds)_(bucket|sum|count)$`)
	served, reference := map[string]bool{}, read(w.t, "docs/reference/monitoring.md")
	for _, labels := range series {
		name := family.ReplaceAllString(labels["__name__"], "$1")
		served[name] = true
		if short, ofEdge := strings.CutPrefix(name, "relay_edge_"); ofEdge {
			if !strings.Contains(read(w.t, "docs/reference/edge.md"), "`"+short+"`") {
				w.t.Errorf("docs/reference/edge.md does not list %s", short)
			}
		} else if !strings.Contains(reference, "`"+name) {
			w.t.Errorf("docs/reference/monitoring.md does not list %s", name)
		}
	}
	for _, name := range regexp.MustCompile(`relay_\w+`).FindAllString(reference+read(w.t, "docs/guides/runbook.md"), -1) {
		if !served[family.ReplaceAllString(name, "$1")] {
			w.t.Errorf("the documents name %s, which no daemon serves", name)
		}
	}
}
