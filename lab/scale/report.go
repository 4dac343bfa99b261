package scale

import (
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/tidewater/relay/server/lab/bench/meter"
	"github.com/tidewater/relay/server/lab/fleet"
	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/judge/history"
)

// A Report is the outcome of a run. Only a loss or an unfinished roll fails
// it, since its times depend on the machine.
type Report struct {
	Options    `json:"options"`
	Passed     bool             `json:"passed"`
	Violations judge.Violations `json:"violations"`
	Cores      int              `json:"cores"`

	Roll     fleet.Roll   `json:"roll"`
	Echoes   int          `json:"echoes"`
	Lost     judge.Count  `json:"lost"`
	Waits    judge.Spread `json:"longest_wait"`
	Steering Steering     `json:"steering_delay"`
	AtRest   Cost         `json:"at_rest"`
	Rolling  Cost         `json:"rolling"`
}

func (r *Report) judge(records []history.Record, rollErr error) {
	var waits []time.Duration
	for _, record := range records {
		whole := judge.Span{Last: true}.Sum(record.Rounds)
		r.Echoes, waits = r.Echoes+whole.Got.Deliveries, append(waits, whole.Worst)
		if record.Problem != "" {
			r.Lost = judge.Count{N: r.Lost.N + 1, Example: record.Local.String() + " " + record.Problem}
		}
	}
	r.Cores, r.Waits = runtime.NumCPU(), judge.SpreadOf(waits)

	v := judge.Violations{}
	v.Require(r.Lost.N == 0, judge.ExactlyOnce, "%d connections were lost or got wrong bytes, as did %s", r.Lost.N, r.Lost.Example)
	v.Require(rollErr == nil, judge.AllOrNothing, "%v", rollErr)
	v.Require(len(r.Roll.Patched) == r.hosts(), judge.Witnessed, "only %d hosts were rebooted", len(r.Roll.Patched))
	v.Require(len(records) == r.connections() && (r.Control || r.Roll.Moved >= len(records)), judge.Witnessed, "%d connections made %d moves", len(records), r.Roll.Moved)
	v.Require(r.Steering.Writes > 0, judge.Witnessed, "no front logged a change in steering")
	r.Violations, r.Passed = v, len(v) == 0
}

// WriteText writes the report for a person.
func (r *Report) WriteText(w io.Writer) {
	row := func(name, format string, args ...any) {
		fmt.Fprintf(w, "%-25s%s\n", name, fmt.Sprintf(format, args...))
	}
	s, rolling, rest := r.Steering, r.Rolling, r.AtRest
	row("fleet", "%d gateways, %d fronts, %d buckets", r.Fleet.Gateways, r.Fleet.Fronts, r.Fleet.Buckets)
	row("roll", "%d rebooted in %.0f s, %d at once, each off for %v", len(r.Roll.Patched), r.Roll.Seconds, r.Parallel, r.Off)
	if r.Control {
		row("control", "only %d empty gateways were rebooted, and no connection moved", r.Parallel)
	}
	if r.Reserve > 0 {
		row("cores set aside", "%d, for the store and the fronts' daemons", r.Reserve)
	}
	if r.Within > 0 {
		row("drains", "each within %v", r.Within)
	}
	row("connections", "%d, of which %d lost; %d echoes checked", r.connections(), r.Lost.N, r.Echoes)
	row("moves", "%.3f for each connection; %d handoffs aborted", float64(r.Roll.Moved+r.Roll.Refilled)/float64(r.connections()), r.Roll.Aborted)
	row("longest wait for echo", "p50 %.0f ms, p99 %.0f, max %.0f; %d over 200", r.Waits.P50, r.Waits.P99, r.Waits.Max, r.Waits.OverLimit)
	row("steering delay", "p50 %.0f ms, p99 %.0f, max %.0f to the last front; p99 %.0f to the first; %d writes, %d not logged by all",
		s.P50, s.P99, s.Max, s.FirstP99, s.Writes, s.Incomplete)
	row("store, for each drain", "%s", rolling.Store.per(float64(r.Fleet.Gateways)))
	row("store, a second at rest", "%s", rest.Store.per(rest.Seconds))
	row("peak memory", "front %.0f MB, store %.0f; agent %.0f at rest", rolling.PeakMB["front/relay"], rolling.PeakMB["store/relay-store"], rest.PeakMB["gateway/relay"])
	row("cores at rest", "%s, agents %.1f, workers %.1f", r.cores(rest), rest.Cores["gateway/relay"], rest.Cores["gateway/echo"])
	row("cores rolling", "%s", r.cores(rolling))
	for _, v := range r.Violations {
		row("BROKEN", "%s: %s", v.Promise, v.Detail)
	}
}

func (w StoreWork) per(n float64) string {
	return fmt.Sprintf("%.0f writes of %.0f KB; %.0f requests; %.2f MB sent", w.Writes/n, w.BytesWritten/n/1e3, w.Requests/n, w.BytesSent/n/1e6)
}

func (r *Report) cores(c Cost) string {
	return fmt.Sprintf("%.1f of %d: store %.1f, fronts %.1f, clients %.1f", c.Cores[meter.Machine], r.Cores, c.Sum("store"), c.Sum("front"), c.Sum("load"))
}
