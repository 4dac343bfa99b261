// Package bench measures one operation on a loaded gateway, beside a control.
//
//	start a lab, connect | warm up | control | operation, aftermath | last PING
//	                       round 0   the same number of whole rounds each
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/bench/meter"
	"github.com/tidewater/relay/server/lab/fleet"
	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/load"
	"github.com/tidewater/relay/server/lab/load/backend"
)

type run struct {
	Options
	method   method
	fleet    fleet.Fleet
	progress io.Writer
	began    time.Time

	lab                lab.Status     // as it was before any client came
	audience, newsroom lab.NodeStatus // where subscribers and publishers run
	loginsBefore       int            // served before the traffic began
	load               *load.Generator
	backend            *backend.Process // if the clients go through the proxy
	meter              *meter.Meter
	operated           meter.Reading // as the operation ended
	frozen             freezes       // likewise
	killed             *KilledTarget
	taps               []*capture.Tap
}

// Run starts lab f, measures a method, and removes the lab however that ends. An
// error means that there is no verdict; a failed run is a report with violations.
func Run(ctx context.Context, f fleet.Fleet, options Options, progress io.Writer) (report *Report, err error) {
	m := methods[options.Method]
	if f, err = m.fleet(f); err != nil {
		return nil, err
	}
	r := &run{Options: options.resolved(), method: m, fleet: f, progress: &sharedWriter{w: progress}, began: time.Now()}
	defer func() {
		r.say("cleaning up")
		err = errors.Join(err, f.Down())
	}()
	if err := r.startLab(ctx); err != nil {
		return nil, err
	}
	stopBackend, err := r.startBackend()
	if err != nil {
		return nil, err
	}
	defer stopBackend()
	r.load = r.newGenerator()
	defer r.load.Close()
	if err := r.populate(ctx); err != nil {
		return nil, err
	}
	if r.loginsBefore, err = r.logins(ctx); err != nil {
		return nil, err
	}
	r.startMeter()
	pinned, err := r.pin()
	if err != nil {
		return nil, err
	}
	r.Shared = !pinned
	defer func() { _, _ = capture.Close(r.taps) }() // on the way out after an error
	if err := r.startCapture(); err != nil {
		return nil, err
	}
	return r.measure(ctx)
}

func (r *run) measure(ctx context.Context) (*Report, error) {
	round := r.Workload.Round
	rounds := int(r.Window / round)
	control := judge.Span{From: 1, To: 1 + rounds}
	var frozen freezes
	if r.method.moves {
		var err error
		if frozen, err = r.readFreezes(ctx); err != nil {
			return nil, err
		}
	}
	if err := r.load.Start(ctx, max(round-warmUp, 0)); err != nil {
		return nil, err
	}
	r.say("warming up, then a control window of %v", r.Window)
	opening, err := r.readAt(ctx, control.From)
	if err != nil {
		return nil, err
	}
	inBurst, err := r.meterBurst(ctx, control.From)
	if err != nil {
		return nil, err
	}
	middle, err := r.readAt(ctx, control.To)
	if err != nil {
		return nil, err
	}

	report := &Report{Options: r.Options, BurstUsage: inBurst}
	report.Outcome = r.method.operate(r, ctx)
	report.Handoffs = r.frozen.since(frozen)
	window := judge.Span{From: control.To, To: max(control.To+rounds, int(divideUp(r.load.Now()+aftermath, round))), Last: true}
	closing, err := r.finish(ctx, report, control, window)
	if err != nil {
		return nil, err
	}
	report.ControlUsage, report.OperationUsage = middle.Since(opening), closing.Since(middle)
	report.priceDelivery()
	if r.method.moves && !r.Workload.Burst {
		report.priceMove(r.operated.Since(middle))
	}
	report.judge()
	return report, nil
}

// readAt reads the meter as a round begins.
func (r *run) readAt(ctx context.Context, round int) (meter.Reading, error) {
	if err := r.load.SleepUntil(ctx, time.Duration(round)*r.Workload.Round); err != nil {
		return meter.Reading{}, err
	}
	return r.meter.Read()
}

// meterBurst returns what is used in a round's first burst, if it has one.
func (r *run) meterBurst(ctx context.Context, round int) (usage meter.Usage, err error) {
	bursts := r.Workload.Bursts()
	if len(bursts) == 0 {
		return usage, nil
	}
	var readings [2]meter.Reading
	for i, at := range []time.Duration{bursts[0].From, bursts[0].To} {
		if err := r.load.SleepUntil(ctx, time.Duration(round)*r.Workload.Round+at); err != nil {
			return usage, err
		}
		if readings[i], err = r.meter.Read(); err != nil {
			return usage, err
		}
	}
	return readings[1].Since(readings[0]), nil
}

func (r *run) startMeter() {
	pids := r.load.PIDs()
	r.meter = meter.New(pids[0]) // the first process holds subscribers
	r.meter.Watch("load", pids...)
	r.meter.Watch("backend", r.backendPIDs()...)
	r.meter.Watch("backbone", r.lab.BackbonePIDs...)
	for _, node := range r.lab.Nodes {
		if node.Name == source {
			node.Role = sourceRole
		}
		r.meter.Watch(node.Role, node.PIDs...)
	}
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.progress, "[%5.1fs] %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// A sharedWriter takes the lines of several drains at once.
type sharedWriter struct {
	mu sync.Mutex
	w  io.Writer
}

func (s *sharedWriter) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.w.Write(p)
}
