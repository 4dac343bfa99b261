// Package scale rolls a large fleet under load, and measures what that costs.
//
//	start a lab, connect | at rest | drain, power off, boot and undrain each gateway | one more echo
package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/bench/meter"
	"github.com/tidewater/relay/server/lab/fleet"
	"github.com/tidewater/relay/server/lab/load"
	"github.com/tidewater/relay/server/lab/load/client"
	"github.com/tidewater/relay/server/lab/load/workload"
)

// patience is how long a client waits for an echo.
const patience = 30 * time.Second

type run struct {
	Options
	fleet    fleet.Fleet
	progress io.Writer

	lab    lab.Status
	load   *load.Generator
	spares []string // the control's empty gateways
}

// Run starts lab f, rolls it, and removes it however that ends. An error means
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
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	r.load = r.newGenerator()
	defer r.load.Close()
	r.say("connecting %d clients", r.connections())
	if _, err := r.load.Subscribe(ctx, r.connections()); err != nil {
		return nil, err
	}
	if err := r.load.Start(ctx, 0); err != nil {
		return nil, err
	}
	return r.measure(ctx)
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
	return r.occupy(reserved)
}

func (r *run) newGenerator() *load.Generator {
	var hosts []load.Host
	for _, node := range r.lab.Role("client") {
		hosts = append(hosts, load.Host{Command: func() *exec.Cmd { return r.fleet.Client(node.Name) }, Sources: node.Addrs})
	}
	return load.New(client.Config{
		Workload:  workload.Spec{Seed: 1, EchoEvery: r.Every, Round: 4 * r.Every},
		Protocols: []string{"echo"}, VIP4: r.lab.VIP4, VIP6: r.lab.VIP6, Patience: patience,
	}, hosts...)
}

func (r *run) measure(ctx context.Context) (_ *Report, err error) {
	report := &Report{Options: r.Options}
	r.say("measuring the fleet at rest for %v", r.Rest)
	if report.AtRest, err = r.during(ctx, func() { sleep(ctx, r.Rest) }, "gateway"); err != nil {
		return nil, err
	}
	r.say("rolling, %d at once", r.Parallel)
	var rollErr error
	report.Rolling, err = r.during(ctx, func() {
		if r.Control {
			report.Roll, rollErr = r.rebootSpares(ctx)
			return
		}
		report.Roll, rollErr = r.fleet.Roll(ctx, r.hook(), r.Parallel, r.Within, r.RollFronts, r.progress)
	})
	if err != nil {
		return nil, err
	}
	r.say("every connection must get one more echo")
	results, err := r.load.Finish(ctx, r.load.Now()+2*time.Second)
	if err != nil {
		return nil, err
	}
	if report.Steering, err = steeringDelay(r.lab); err != nil {
		return nil, err
	}
	report.judge(results.Records, rollErr)
	return report, nil
}

func (r *run) hook() string {
	return fmt.Sprintf("'%s' lab fault kill $RELAY_GATEWAY && sleep %g && '%[1]s' lab fault restart $RELAY_GATEWAY", r.fleet.Relay, r.Off.Seconds())
}

// A Cost is what was used in a stretch of time.
type Cost struct {
	meter.Usage
	Seconds float64   `json:"seconds"`
	Store   StoreWork `json:"store"`
}

// during measures the store, the fronts and the load while do runs, and any
// other roles whose processes will outlive it.
func (r *run) during(ctx context.Context, do func(), roles ...string) (Cost, error) {
	m := meter.New(r.load.PIDs()[0])
	m.Watch("load", r.load.PIDs()...)
	if !r.RollFronts {
		roles = append(roles, "front")
	}
	for _, role := range append(roles, "store") {
		for _, node := range r.lab.Role(role) {
			m.Watch(role, node.PIDs...)
		}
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
	cost.Store = total.since(work)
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
