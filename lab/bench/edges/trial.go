// Package edges measures relay-edge, and compares it with HAProxy. Each in turn gets a fresh
// lab, and the same clients and backends. Every client speaks TLS, and begins on gw1, or on HAProxy's own host.
//
//	fill one core | connect | warm up | control | drain gw1 and cut its power | last PING
package edges

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/bench/cores"
	"github.com/tidewater/relay/server/lab/bench/meter"
	"github.com/tidewater/relay/server/lab/fleet"
	"github.com/tidewater/relay/server/lab/load/workload"
)

const (
	source = "gw1"
	notice = 15 * time.Second
	// pairsPerWorker leaves a worker descriptors to spare, if it may have 20,000.
	pairsPerWorker = 8000
)

// Options describe a run.
type Options struct {
	Pairs    int           `json:"pairs"`
	Workload workload.Spec `json:"workload"`
	// Compare runs HAProxy too, gives each proxy one core, and begins with loads that fill that core for Spell each.
	Compare bool          `json:"compare"`
	Spell   time.Duration `json:"spell_ns"`
}

// Loads are the runs by name. The first must not fill its core, or a message would seem to cost both proxies the same.
var Loads = map[string]Options{
	"costs": {8000, workload.Spec{Seed: 1, Topics: 1000, Rate: 150, Size: 100, Round: 5 * time.Second}, true, 2 * time.Second},
	"busy":  {Pairs: 60000, Workload: workload.Spec{Seed: 1, Topics: 1000, Rate: 2000, Size: 1000, Round: 20 * time.Second, Burst: true, Seeded: true}},
	"quiet": {Pairs: 100000, Workload: workload.Spec{Seed: 1, Topics: 1000, Rate: 60, Size: 300, Round: 20 * time.Second, Burst: true, Seeded: true}},
}

func (o Options) workers() int { return (o.Pairs + pairsPerWorker - 1) / pairsPerWorker }

// Validate says what is wrong with the options, if anything.
func (o Options) Validate() error {
	if o.Pairs < 1 || o.Workload.Round < time.Second || o.Compare && o.workers() > 1 {
		return fmt.Errorf("a run needs a pair, and a round of a second or more; a comparison has %d pairs at most", pairsPerWorker)
	}
	return nil
}

// Run starts lab f for each proxy, and removes it however that ends.
func Run(ctx context.Context, f fleet.Fleet, o Options, progress io.Writer) (Report, error) {
	report, contenders := Report{Options: o}, []contender{relayEdge}
	if o.Compare {
		if _, err := exec.LookPath("haproxy"); err != nil {
			return report, fmt.Errorf("is Debian's package haproxy installed? %w", err)
		}
		contenders = append(contenders, haproxy)
	}
	for _, c := range contenders {
		fmt.Fprintln(progress, "==", c.name)
		t := &trial{Options: o, contender: c, fleet: f, progress: progress, result: Result{Name: c.name}}
		if err := errors.Join(t.run(ctx), t.end()); err != nil {
			return report, fmt.Errorf("%s: %w", c.name, err)
		}
		report.Results = append(report.Results, t.result)
	}
	return report, nil
}

// A trial is one proxy's turn.
type trial struct {
	Options
	contender
	fleet    fleet.Fleet
	progress io.Writer
	lab      lab.Status
	cores    []int
	started  []*exec.Cmd
	carriers []int       // the links' threads, and the front's daemon
	threaded []*exec.Cmd // each ends one of the links' threads
	agentMB  float64     // before any load has left it garbage to give back
	result   Result
}

func (t *trial) run(ctx context.Context) (err error) {
	options := lab.Options{Gateways: 4, Fronts: 4, Clients: 1, Workers: 1, EchoOnly: true, Egress: true}
	if t.Compare {
		options.Gateways, options.Fronts, options.Clients, options.GRO = 2, 1, 2, true
	}
	if t.cores, err = cores.Usable(); err != nil {
		return err
	}
	if err := t.fleet.Up(ctx, options); err != nil {
		return err
	}
	if t.lab, err = t.fleet.Status(ctx); err != nil {
		return err
	}
	for _, target := range t.targets() {
		if _, err := t.fleet.Drain(ctx, target.Name, 0, nil); err != nil {
			return err
		}
	}
	t.agentMB = meter.Megabytes(t.withAgent(nil))
	if t.Compare {
		if err := t.findCarriers(); err != nil {
			return err
		}
		if err := t.saturate(ctx); err != nil {
			return err
		}
	}
	return t.serveAndDrain(ctx)
}

func (t *trial) findCarriers() (err error) {
	path := t.hosts()[:1:1]
	if !t.bare {
		path = append(path, t.lab.Role(lab.Front)...)
	}
	t.carriers, err = t.fitCards(path...)
	for _, front := range path[1:] {
		t.carriers = append(t.carriers, front.PIDs...)
	}
	return err
}

func (t *trial) targets() []lab.NodeStatus { return t.lab.Role(lab.Gateway)[1:] }

func (t *trial) end() error {
	for _, cmd := range t.started {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
	return t.fleet.Down()
}
