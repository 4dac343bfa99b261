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

// A Report is the outcome of a run. Only a loss or an unfinished trial fails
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

	UpSeconds     float64 `json:"up_seconds"`
	StatusSeconds float64 `json:"status_seconds"`
	Silent        Cost    `json:"silent"` // at rest, before any client sends
	RestStalls    Stalls  `json:"stalls_at_rest"`
	Outcomes      []Trial `json:"trials"`
}

func (r *Report) noteLosses(records []history.Record) {
	for _, record := range records {
		if record.Problem != "" {
			r.Lost = judge.Count{N: r.Lost.N + 1, Example: record.Local.String() + " " + record.Problem}
		}
	}
}

func (r *Report) judge(records []history.Record, trouble error) {
	r.noteLosses(records)
	var waits []time.Duration
	for _, record := range records {
		whole := judge.Span{Last: true}.Sum(record.Rounds)
		r.Echoes, waits = r.Echoes+whole.Got.Deliveries, append(waits, whole.Worst)
	}
	r.Cores, r.Waits = runtime.NumCPU(), judge.SpreadOf(waits)

	v := judge.Violations{}
	v.Require(r.Lost.N == 0, judge.ExactlyOnce, "%d connections were lost or got wrong bytes, as did %s", r.Lost.N, r.Lost.Example)
	v.Require(trouble == nil, judge.AllOrNothing, "%v", trouble)
	for _, t := range r.Outcomes {
		v.Require(t.Error == "", judge.AllOrNothing, "%s: %s", t.Name, t.Error)
		v.Require(t.Emptied == 0 || t.Drain.Moved > 0, judge.Witnessed, "%s: %d connections made %d moves", t.Name, t.Held, t.Drain.Moved)
	}
	v.Require(len(records) == r.connections(), judge.Witnessed, "only %d connections were made", len(records))
	if r.has(Roll) {
		v.Require(len(r.Roll.Patched) == r.hosts(), judge.Witnessed, "only %d hosts were rebooted", len(r.Roll.Patched))
		v.Require(r.Control || r.Roll.Moved >= len(records), judge.Witnessed, "%d connections made %d moves", len(records), r.Roll.Moved)
		v.Require(r.Steering.Writes > 0, judge.Witnessed, "no front logged a change in steering")
	}
	r.Violations, r.Passed = v, len(v) == 0
}

// WriteText writes the report for a person.
func (r *Report) WriteText(w io.Writer) {
	row := func(name, format string, args ...any) {
		fmt.Fprintf(w, "%-19s%s\n", name, fmt.Sprintf(format, args...))
	}
	row("fleet", "%d gateways, %d fronts, %d buckets, a store of %d; up in %.0f s; status in %.1f s",
		r.Fleet.Gateways, r.Fleet.Fronts, r.Fleet.Buckets, r.Fleet.Stores, r.UpSeconds, r.StatusSeconds)
	if r.Reserve > 0 {
		row("cores set aside", "%d, for the store and the fronts' daemons", r.Reserve)
	}
	row("connections", "%d, of which %d lost; %d echoes checked", r.connections(), r.Lost.N, r.Echoes)
	row("longest wait", "p50 %.0f ms, p99 %.0f, max %.0f; %d over 200", r.Waits.P50, r.Waits.P99, r.Waits.Max, r.Waits.OverLimit)
	row("at rest", "cores %s", r.cores(r.Silent))
	row("  store, a second", "%s", r.Silent.Store.per(r.Silent.Seconds))
	row("  with traffic", "cores %s", r.cores(r.AtRest))
	row("  stall", "p99 %.0f ms, max %.0f", r.RestStalls.Unmoved.P99, r.RestStalls.Unmoved.Max)
	last := r.AtRest
	for _, t := range r.Outcomes {
		r.writeTrial(row, t)
		last = t.Cost
	}
	row("peak memory", "front %.0f MB, store %.0f; agent %.0f at rest", last.PeakMB["front/relay"], last.PeakMB["store/relay-store"], r.AtRest.PeakMB["gateway/relay"])
	for _, v := range r.Violations {
		row("BROKEN", "%s: %s", v.Promise, v.Detail)
	}
}

func (r *Report) writeTrial(row func(name, format string, args ...any), t Trial) {
	switch t.Name {
	case Pause:
		usual := r.AtRest.Store.BytesSent / r.AtRest.Seconds * (t.Cost.Seconds - storePause.Seconds())
		row(t.Name, "after %v, the store sent %.2f MB more than at rest", storePause, (t.Cost.Store.BytesSent-usual)/1e6)
		return
	case Roll:
		row(t.Name, "%d rebooted in %.0f s, %d at once, each off for %v; %.3f moves each; %d aborted", len(r.Roll.Patched), r.Roll.Seconds, r.Parallel, r.Off,
			float64(r.Roll.Moved+r.Roll.Refilled)/float64(r.connections()+busyPerGateway*r.Fleet.Gateways), r.Roll.Aborted)
		if r.Control {
			row("  control", "only %d empty gateways were rebooted, and no connection moved", r.Parallel)
		} else if r.Within > 0 {
			row("  drains", "each within %v", r.Within)
		}
	default:
		row(t.Name, "%d gateways in %.1f s; %d left; %.3f moves each; %d aborted; fullest %.2f, or %.2f in buckets",
			t.Emptied, t.Cost.Seconds, t.Drain.Remaining, float64(t.Drain.Moved)/float64(t.Held), t.Drain.Aborted, t.Fullest, t.MostBuckets)
	}
	moved, unmoved, s := t.Stalls.Moved, t.Stalls.Unmoved, t.Steering
	row("  stall", "moved p99 %.0f ms, max %.0f; others %.0f, %.0f; %d over 1 s", moved.P99, moved.Max, unmoved.P99, unmoved.Max, t.Stalls.OverASecond)
	row("  steering", "last front p50 %.0f ms, p99 %.0f; first p99 %.0f; %d writes", s.P50, s.P99, s.FirstP99, s.Writes)
	row("  store", "%s", t.Cost.Store.per(1))
	row("  cores", "%s", r.cores(t.Cost))
	if t.Emptied > 0 {
		row("  while off", "%.1f cores; the store sent %.1f MB in %v", t.WhileOff.Cores[meter.Machine], t.WhileOff.Store.BytesSent/1e6, r.Off)
	}
}

func (w StoreWork) per(n float64) string {
	return fmt.Sprintf("%.0f writes of %.0f KB; %.0f requests; %.2f MB sent", w.Writes/n, w.BytesWritten/n/1e3, w.Requests/n, w.BytesSent/n/1e6)
}

func (r *Report) cores(c Cost) string {
	return fmt.Sprintf("%.1f of %d: agents %.1f, store %.1f, fronts %.1f, workers %.1f, clients %.1f; stolen %.1f",
		c.Cores[meter.Machine], r.Cores, c.Cores["gateway/relay"], c.Sum("store"), c.Sum("front"), c.Cores["gateway/echo"], c.Sum("load"), c.Stolen/c.Seconds)
}
