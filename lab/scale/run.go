// Package scale rolls a large fleet under load, or empties much of it at once, and measures what that costs.
//
//	start a lab, connect | at rest | a trial | mend the fleet | a trial | ... | one more echo
package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"syscall"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/bench/meter"
	"github.com/tidewater/relay/server/lab/fleet"
	"github.com/tidewater/relay/server/lab/load"
	"github.com/tidewater/relay/server/lab/load/client"
	"github.com/tidewater/relay/server/lab/load/workload"
	"github.com/tidewater/relay/server/lab/machine"
)

// patience is how long a client waits for an echo.
const patience = 30 * time.Second

type run struct {
	Options
	fleet    fleet.Fleet
	progress io.Writer

	lab        lab.Status
	machines   *lab.Lab
	store      *store.Store
	layout     steering.Layout
	load, busy *load.Generator
	spares     []string // the control's empty gateways
}

// Run starts lab f, makes the trials, and removes it however that ends. An error means
// that there is no verdict; a failed run is a report with violations.
func Run(ctx context.Context, f fleet.Fleet, options Options, progress io.Writer) (report *Report, err error) {
	f.Env = []string{"RELAY_LOG=debug", "RELAY_LOG_FORMAT=json"} // for the fronts' lags
	r := &run{Options: options.resolved(), fleet: f, progress: progress}
	defer func() {
		r.say("cleaning up")
		if report == nil || !report.Passed {
			err = errors.Join(err, r.lab.KeepLogs(r.Keep))
		}
		err = errors.Join(err, f.Down())
	}()
	began := time.Now()
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	up := time.Since(began)
	defer r.store.Close()
	r.load, r.busy = r.newGenerator(r.Every, 4*r.Every), r.newGenerator(busyEvery, busyRound)
	defer r.load.Close()
	defer r.busy.Close()
	r.say("connecting %d clients", r.connections())
	if _, err := r.busy.Subscribe(ctx, busyPerGateway*r.Fleet.Gateways); err != nil {
		return nil, err
	}
	for _, pid := range r.busy.PIDs() {
		machine.SetNice(pid, -15) // or they would measure their own wait for a core
	}
	if _, err := r.load.Subscribe(ctx, r.connections()); err != nil {
		return nil, err
	}
	return r.measure(ctx, &Report{Options: r.Options, UpSeconds: up.Seconds()})
}

func (r *run) prepare(ctx context.Context) (err error) {
	r.say("starting lab %s: %d gateways, %d fronts, %d buckets", r.fleet.Name, r.Fleet.Gateways, r.Fleet.Fronts, r.Fleet.Buckets)
	reserved, err := r.reserveCores()
	if err != nil {
		return err
	}
	if err := r.fleet.Up(ctx, r.Fleet); err != nil {
		return err
	}
	if r.lab, err = r.fleet.Status(ctx); err != nil {
		return err
	}
	if r.Control {
		if err := r.emptySpares(ctx); err != nil {
			return err
		}
	}
	if err := r.occupy(reserved); err != nil {
		return err
	}
	return r.connect(ctx)
}

func (r *run) newGenerator(every, round time.Duration) *load.Generator {
	var hosts []load.Host
	for _, node := range r.lab.Role("client") {
		hosts = append(hosts, load.Host{Command: func() *exec.Cmd { return r.client(node.Name) }, Sources: node.Addrs})
	}
	return load.New(client.Config{
		Workload:  workload.Spec{Seed: 1, EchoEvery: every, Round: round},
		Protocols: []string{"echo"}, VIP4: r.lab.VIP4, VIP6: r.lab.VIP6, Patience: patience,
	}, hosts...)
}

// client gives each process a session, since the kernel may share the CPU out by those.
func (r *run) client(node string) *exec.Cmd {
	cmd := r.fleet.Client(node)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return cmd
}

func (r *run) measure(ctx context.Context, report *Report) (*Report, error) {
	rest, err := r.rest(ctx, report)
	if err != nil {
		return nil, err
	}
	// The trials before one that could not be made are still worth their report.
	trouble := r.tryAll(ctx, report)
	r.say("every connection must get one more echo")
	busy, busyErr := r.busy.Finish(ctx, r.busy.Now()+2*time.Second)
	results, loadErr := r.load.Finish(ctx, r.load.Now()+2*time.Second)
	lags, err := readLags(r.lab)
	if err := errors.Join(busyErr, loadErr, err); err != nil {
		return nil, errors.Join(trouble, err)
	}
	report.Steering, report.RestStalls = lags.sum(r.Fleet.Fronts), r.stalls(rest, busy.Records, results.Records)
	for i := range report.Outcomes {
		t := &report.Outcomes[i]
		t.Stalls, t.Steering = r.stalls(t.window, busy.Records, results.Records), lags.in(t.window).sum(r.Fleet.Fronts)
	}
	report.noteLosses(busy.Records)
	report.judge(results.Records, trouble)
	return report, nil
}

func (r *run) rest(ctx context.Context, report *Report) (w window, err error) {
	r.say("measuring the fleet at rest for %v, with its clients silent and then sending", r.Rest)
	if report.Silent, err = r.during(ctx, func() { sleep(ctx, r.Rest) }); err != nil {
		return w, err
	}
	began := time.Now()
	if _, err := r.fleet.Gateways(ctx); err != nil {
		return w, err
	}
	report.StatusSeconds = time.Since(began).Seconds()
	if err := errors.Join(r.busy.Start(ctx, 0), r.load.Start(ctx, 0)); err != nil {
		return w, err
	}
	return r.watching(ctx, func() (err error) {
		report.AtRest, err = r.during(ctx, func() { sleep(ctx, r.Rest) })
		return err
	})
}

func (r *run) tryAll(ctx context.Context, report *Report) error {
	var off []string
	for _, name := range r.Trials {
		if err := r.mend(ctx, off); err != nil {
			return fmt.Errorf("mend the fleet for the trial %s: %w", name, err)
		}
		r.say("trial: %s", name)
		t, err := r.try(ctx, name, report)
		if err != nil {
			return fmt.Errorf("measure the trial %s: %w %s", name, err, t.Error)
		}
		if off, report.Outcomes = t.off, append(report.Outcomes, t); name == Roll {
			report.Rolling = t.Cost
		}
	}
	return nil
}

// A Cost is what was used in a stretch of time.
type Cost struct {
	meter.Usage
	Seconds float64   `json:"seconds"`
	Store   StoreWork `json:"store"`
}

// during measures the fleet and the load while do runs. A process that ends meanwhile counts only in the machine's sum.
func (r *run) during(ctx context.Context, do func()) (Cost, error) {
	m := meter.New(r.load.PIDs()[0])
	m.Watch("load", append(r.load.PIDs(), r.busy.PIDs()...)...)
	return r.metering(ctx, m, do)
}

func (r *run) metering(ctx context.Context, m *meter.Meter, do func()) (Cost, error) {
	for _, node := range r.lab.Nodes {
		m.Watch(node.Role, node.PIDs...)
	}
	work, workErr := r.storeWork(ctx)
	before, err := m.Read()
	if err := errors.Join(workErr, err); err != nil {
		return Cost{}, err
	}
	began := time.Now()
	do()
	after, err := m.Read()
	cost := Cost{Usage: after.Since(before), Seconds: time.Since(began).Seconds()}
	total, workErr := r.storeWork(ctx)
	cost.Store = workBetween(work, total)
	return cost, errors.Join(workErr, err)
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.progress, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
