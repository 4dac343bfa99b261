package chaos

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/internal/verify"
	"github.com/tidewater/relay/internal/verify/capture"
	"github.com/tidewater/relay/internal/verify/client"
	"github.com/tidewater/relay/internal/verify/history"
)

// minDelivered is the share of the full load that must have been delivered,
// although lost clients are away for a while.
const minDelivered = 0.5

func (r *run) finish(ctx context.Context) (*Report, error) {
	end := r.load.Now() + 2*time.Second
	results, err := r.load.Finish(ctx, end)
	if err != nil {
		return nil, err
	}
	trace, err := capture.Close(r.taps)
	if err != nil {
		return nil, err
	}
	e := evidence{Options: r.Options, log: r.log, records: results.Records, trace: trace, vips: []netip.Addr{r.lab.VIP4, r.lab.VIP6}, end: end}
	return e.judge(), nil
}

// evidence is all that a run is judged on.
type evidence struct {
	Options
	log
	records []history.Record
	trace   capture.Trace
	vips    []netip.Addr
	end     time.Duration // of the traffic
}

func (e evidence) judge() *Report {
	report := &Report{
		Options: e.Options, Seconds: e.end.Seconds(), Struck: e.faults, Operations: e.operations, PowerOffs: e.powerOffs,
		Lost: map[string]int{}, Violations: append(verify.Violations{}, e.violations...),
	}
	expect := capture.Expectations{
		MaxMoves: e.operations, Faulty: e.Faults > 0, Died: e.died,
		Left: map[netip.AddrPort]bool{}, Lost: map[netip.AddrPort]bool{},
	}
	var found tally
	var kept []history.Record
	for _, c := range e.records {
		found.add(c.Wrong+c.Repeated+c.Missing-c.Owed > 0, verify.ExactlyOnce, "got something wrong, repeated or out of order", func() string { return e.story(c) })
		if c.Ending == history.Open || c.Ending == history.Left {
			found.add(c.Owed > 0, verify.ExactlyOnce, "never got all that they were owed", func() string { return e.story(c) })
			expect.Left[c.Local] = expect.Left[c.Local] || c.Ending == history.Left
			kept = append(kept, c)
			continue
		}
		cause, promise, what := e.account(c)
		found.add(cause == "", promise, what, func() string { return e.story(c) })
		if cause != "" {
			report.Lost[cause]++
			expect.Lost[c.Local] = true
		}
	}
	found.report(&report.Violations)
	e.excuseRefusals(expect)
	report.Capture = capture.Check(e.trace, expect)
	report.Violations.CheckCapture(report.Capture)
	e.measure(report, kept)
	report.Passed = len(report.Violations) == 0
	return report
}

// account returns the fault that cost a client its connection or, if none did,
// the promise that this breaks.
func (e evidence) account(c history.Record) (cause string, promise verify.Promise, what string) {
	if c.Ending == history.Broken {
		return "", verify.AllOrNothing, "timed out or broke, and were never reset"
	}
	_, life := e.life(c)
	i := lastSent(life)
	for _, d := range slices.Backward(e.deaths) {
		switch {
		case i < 0 && d.refuses(c):
			return "refused while a gateway booted", "", ""
		case i < 0 || !d.explains(c, e.trace.Gateways[life[i].Gateway], life[i]):
		case c.Ending == history.Reset || !d.wholeHost: // the kernel closes a dead worker's sockets politely
			return d.cause, "", ""
		}
	}
	return "", verify.NoResetOrFIN, "were reset or closed, and no fault explains it"
}

// life returns what the gateways sent to a client.
func (e evidence) life(c history.Record) (capture.Flow, []capture.Segment) {
	vip := e.vips[0]
	if c.Local.Addr().Is6() {
		vip = e.vips[1]
	}
	flow := capture.Flow{Server: netip.AddrPortFrom(vip, client.Protocols[c.Protocol].Port), Client: c.Local}
	for _, life := range e.trace.Lives(flow) {
		if len(life) > 0 && life[0].Time >= sinceEpoch(c.Began) {
			return flow, life
		}
	}
	return flow, nil
}

// lastSent is the index of the last segment that came from a socket, or -1.
func lastSent(life []capture.Segment) int {
	for i, s := range slices.Backward(life) {
		if s.Flags&capture.RST == 0 {
			return i
		}
	}
	return -1
}

// excuseRefusals covers the resets of SYNs, whose clients never had an address to record.
func (e evidence) excuseRefusals(expect capture.Expectations) {
	for flow := range e.trace.Flows {
		for _, life := range e.trace.Lives(flow) {
			first := life[0]
			refused := history.Record{Ending: history.Reset, Ended: time.Unix(0, int64(life[len(life)-1].Time))}
			if lastSent(life) < 0 && slices.ContainsFunc(e.deaths, func(d death) bool {
				return d.gateway == e.trace.Gateways[first.Gateway] && d.refuses(refused)
			}) {
				expect.Lost[flow.Client] = true
			}
		}
	}
}

func (e evidence) died(gateway string, from, to time.Duration) bool {
	return slices.ContainsFunc(e.deaths, func(d death) bool {
		return d.gateway == gateway && sinceEpoch(d.from) < to && sinceEpoch(d.until) > from
	})
}

func (e evidence) story(c history.Record) string {
	story := fmt.Sprintf("client %d (%s from %s, from %s to %s): %s", c.Client, c.Protocol, c.Local, clock(c.Began), clock(c.Ended), c.Problem)
	flow, life := e.life(c)
	if len(life) == 0 {
		return story
	}
	at := life[min(lastSent(life)+1, len(life)-1)]
	return fmt.Sprintf("%s; at %s, %s", story, clock(time.Unix(0, int64(at.Time))), e.trace.Story(flow, life, at))
}

// measure judges the stall where no fault can be the cause, and whether enough happened.
func (e evidence) measure(report *Report, kept []history.Record) {
	round, v := e.Workload.Round, &report.Violations
	report.Control, report.Calm = verify.Measure(e.records, "", control, round), verify.Measure(e.records, "", calm, round)
	// What a lost connection was still owed counts as late, so only the others say anything.
	report.Storm = verify.Measure(kept, "", verify.Span{From: calm.To, To: int(e.end/round) + 1, Last: true}, round)
	judged := []verify.Spread{report.Calm.Moved, report.Calm.Unmoved, report.Calm.Visitors}
	if e.Faults == 0 {
		judged = append(judged, report.Storm.Moved, report.Storm.Unmoved, report.Storm.Visitors)
	}
	for _, s := range judged {
		v.Require(s.P99 < verify.InMilliseconds(verify.StallLimit), verify.ShortStall,
			"p99 stall was %.1f ms with handoffs and no fault, and %.1f ms with neither", s.P99, report.Control.Moved.P99)
	}

	for _, c := range e.records {
		for _, r := range c.Rounds {
			report.Delivered.Add(r.Got)
		}
		if c.Role == history.Subscriber && c.Ending == history.Open {
			report.Alive++
		}
	}
	full := e.Workload.MeanRate() * float64(e.Connections) * (e.end - round).Seconds()
	v.Require(float64(report.Delivered.Bytes) >= minDelivered*full, verify.Witnessed, "%d bytes were delivered, of %.0f", report.Delivered.Bytes, full)
	v.Require(report.faults() >= e.Faults, verify.Witnessed, "%d faults struck, of %d", report.faults(), e.Faults)
	v.Require(report.Capture.Moves >= e.Handoffs, verify.Witnessed, "the capture saw %d handoffs, of at least %d", report.Capture.Moves, e.Handoffs)
}

func sinceEpoch(t time.Time) time.Duration { return time.Duration(t.UnixNano()) }
