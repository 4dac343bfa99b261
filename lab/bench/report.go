package bench

import (
	"cmp"
	"fmt"

	"github.com/tidewater/relay/server/lab/bench/meter"
	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/load/backend"
)

// A Report is a run's findings and the verdict on them.
type Report struct {
	Passed     bool               `json:"passed"`
	StallP99   judge.Milliseconds `json:"stall_p99_ms"` // the worse of moved and unmoved
	Violations judge.Violations   `json:"violations"`
	Options    Options            `json:"options"`
	Outcome    Outcome            `json:"drain"`
	Handoffs   *Handoffs          `json:"handoffs,omitempty"`
	Logins     int                `json:"logins"` // served while the traffic ran
	Backend    *backend.Counts    `json:"backend,omitempty"`
	Killed     *KilledTarget      `json:"killed_target,omitempty"`
	judge.Findings
	ControlUsage   meter.Usage `json:"control_usage"`
	BurstUsage     meter.Usage `json:"burst_usage"` // in the control's first
	OperationUsage meter.Usage `json:"operation_usage"`
	Cost           Cost        `json:"cost"`
	// Timeline is the worst delay in each tenth of a second since the control began.
	Timeline []judge.Milliseconds `json:"timeline_ms"`
	// ReadLag is how much of each of those can have been the clients' own, at most.
	ReadLag []judge.Milliseconds `json:"read_lag_ms"`
}

func (r *Report) judge() {
	o := r.Options
	if r.Killed != nil {
		o.Connections -= r.Killed.LostMoved
	}
	subscribers := max(r.Clients.OnSource+r.Clients.Bystanders-o.publishers(), o.Connections)
	v := judge.Judge(r.Findings, judge.Terms{
		Connections:    o.Connections,
		MayStay:        o.mayStay(r.Clients.OnSource),
		BytesPerSecond: float64(subscribers) * o.Workload.MeanRate(),
		Lossy:          o.Path.LossPercent > 0,
	})
	limit := cmp.Or(o.Within, o.Notice, judge.DrainLimit)
	v.Require(r.Outcome.Error == "", judge.AllOrNothing, "the operation failed: %s", r.Outcome.Error)
	v.Require(r.Outcome.Seconds <= limit.Seconds(), judge.TimelyDrain, "the drain took %.2f s, more than %v", r.Outcome.Seconds, limit)
	v.Require(r.Killed == nil || r.Outcome.Reported.Aborted > 0, judge.Witnessed, "no handoff waited for the killed target's vote")
	r.judgeBackend(&v)
	r.Violations, r.Passed = v, len(v) == 0
	r.StallP99 = max(r.Operation.Moved.P99, r.Operation.Unmoved.P99)
}

// Headline is the verdict and the figures that matter most, on one line.
func (r *Report) Headline() string {
	verdict := "PASS"
	if !r.Passed {
		verdict = "FAIL"
	}
	return fmt.Sprintf("%s: p99 stall %.1f ms (control %.1f ms), %d connections moved in %.2f s, seed %d",
		verdict, r.StallP99, max(r.Control.Moved.P99, r.Control.Unmoved.P99), r.Clients.Moved, r.Outcome.Seconds, r.Options.Workload.Seed)
}
