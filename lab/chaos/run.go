// Package chaos breaks a loaded fleet at random while operators drain it, and
// checks what the clients and the gateways' links saw against every promise.
//
//	connect | control | handoffs | handoffs and faults | mend, drain each gateway | ping all
//	          round 1   round 2
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fleet"
	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/load"
	"github.com/tidewater/relay/server/lab/load/client"
)

var control, calm = judge.Span{From: 1, To: 2}, judge.Span{From: 2, To: 3}

type run struct {
	Options
	fleet    fleet.Fleet
	progress io.Writer
	began    time.Time
	lab      lab.Status
	load     *load.Generator

	broken   claims // nodes that have a fault
	operated claims // gateways that an operator is working on

	wiring sync.Mutex // held while the router's cuts are changed

	mu    sync.Mutex
	off   map[string]time.Time // until when each gateway last had no power
	taps  []*capture.Tap
	trail *capture.Trail
	log
}

// A log is what was done to the fleet.
type log struct {
	faults     map[string]int
	operations int
	powerOffs  int // of gateways, as soon as they were drained
	deaths     []death
	samples    []sample
	outages    []outage
	silences   []silence
	cuts       []*cut
	delays     []period         // of the machine
	visits     []netip.AddrPort // of the clients that checked a mended fleet
	violations judge.Violations
}

// Run starts lab f, breaks it, and removes it however that ends. An error means
// that there is no verdict; a failed run is a report with violations.
func Run(ctx context.Context, f fleet.Fleet, options Options, progress io.Writer) (report *Report, err error) {
	r := &run{Options: options.resolved(), fleet: f, progress: progress, began: time.Now(), off: map[string]time.Time{}, log: log{faults: map[string]int{}}}
	defer func() {
		if report == nil || !report.Passed {
			err = errors.Join(err, r.lab.KeepLogs(r.Keep))
		}
		err = errors.Join(err, f.Down())
	}()
	r.say("starting lab %s with seed %d", f.Name, r.Workload.Seed)
	if err := f.Up(ctx, r.Fleet); err != nil {
		return nil, err
	}
	if r.lab, err = f.Status(ctx); err != nil {
		return nil, err
	}
	defer func() { _, _, _ = r.endCapture() }() // on the way out after an error
	for _, g := range r.lab.Role("gateway") {
		if err := r.tap(g); err != nil {
			return nil, err
		}
	}
	r.load = r.newGenerator()
	defer r.load.Close()
	if err := r.populate(ctx); err != nil {
		return nil, err
	}
	stopSampling := r.startSampling(ctx)
	defer stopSampling()
	if err := r.storm(ctx); err != nil {
		return nil, err
	}
	if err := r.settle(ctx); err != nil {
		return nil, err
	}
	return r.finish(ctx, stopSampling)
}

func (r *run) newGenerator() *load.Generator {
	audience := r.lab.Role("client")[0]
	return load.New(client.Config{
		Workload: r.Workload, Protocols: r.protocols(), Patience: r.Patience, Rejoin: true,
		VIP4: r.lab.VIP4, VIP6: r.lab.VIP6, ServerName: r.lab.ServerName, CAFile: r.lab.CAFile,
	}, load.Host{Command: r.clientOn(audience.Name), Sources: audience.Addrs})
}

func (r *run) clientOn(node string) func() *exec.Cmd {
	return func() *exec.Cmd { return r.fleet.Client(node) }
}

func (r *run) populate(ctx context.Context) error {
	r.say("connecting %d clients", r.Connections)
	if err := r.openNewsroom(); err != nil {
		return err
	}
	if _, err := r.load.Subscribe(ctx, r.Connections); err != nil {
		return err
	}
	loopback := netip.MustParseAddr("127.0.0.1")
	newsroom := load.Host{Command: r.clientOn("backbone"), Sources: []netip.Addr{loopback}, Server: loopback}
	if err := r.load.Publish(ctx, newsroom, (r.Workload.Topics+31)/32); err != nil {
		return err
	}
	return r.load.Churn(ctx, r.Churn)
}

// openNewsroom gives the publishers a server of their own, which no fault
// reaches. So a gap in a feed is always the fault of the subscriber's gateway.
func (r *run) openNewsroom() error {
	const backboneAddr = "198.18.3.1"
	server := r.fleet.Exec("backbone", filepath.Join(filepath.Dir(r.fleet.Relay), "tidewater"), "gateway", "--name", "newsroom", "--backbone", backboneAddr)
	if err := server.Start(); err != nil {
		return err
	}
	go func() { _ = server.Wait() }() // it ends with the lab
	wait := `for i in $(seq 600); do ss -Hltn sport = :7001 | grep -q . && exit; sleep 0.1; done; exit 1`
	if err := r.fleet.Exec("backbone", "sh", "-c", wait).Run(); err != nil {
		return fmt.Errorf("the publishers' server did not start: %w", err)
	}
	return nil
}

// storm runs the traffic, then the operators too, then the faults as well.
func (r *run) storm(ctx context.Context) error {
	round := r.Workload.Round
	if err := r.follow(); err != nil {
		return err
	}
	if err := r.load.Start(ctx, round-time.Second); err != nil {
		return err
	}
	if err := r.load.SleepUntil(ctx, time.Duration(calm.From)*round); err != nil {
		return err
	}
	r.say("the operators begin")
	group, ctx := errgroup.WithContext(ctx)
	working, dismiss := context.WithCancel(ctx)
	for i := range r.Operators {
		group.Go(func() error { return r.operate(ctx, working, i) })
	}
	group.Go(func() error {
		defer dismiss()
		if err := r.load.SleepUntil(ctx, time.Duration(calm.To)*round); err != nil {
			return err
		}
		return r.inflict(ctx)
	})
	return group.Wait()
}

func (r *run) tap(g lab.NodeStatus) error {
	return g.Enter(func() error {
		tap, err := capture.Open(g.Name, g.Link, r.lab.VIP4, r.lab.VIP6)
		if err == nil {
			r.note(func() { r.taps = append(r.taps, tap) })
		}
		return err
	})
}

// follow starts the trail, which is needed only if there will be faults. It must know each client's front before the first.
func (r *run) follow() error {
	if r.Faults == 0 {
		return nil
	}
	return lab.NodeStatus{Name: "the router", Netns: r.lab.RouterNetns}.Enter(func() (err error) {
		r.trail, err = capture.Follow(r.lab.VIP4, r.lab.VIP6)
		return err
	})
}

func (r *run) endCapture() (trace capture.Trace, hops map[capture.Flow][]capture.Hop, err error) {
	trace, err = capture.Close(r.taps)
	if r.trail == nil {
		return trace, nil, err
	}
	hops, dropped, trailErr := r.trail.Close()
	trace.Dropped += dropped
	return trace, hops, errors.Join(err, trailErr)
}

// note changes the log.
func (r *run) note(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

// say gives the time of day, which is what the daemons' logs and the capture have.
func (r *run) say(format string, args ...any) {
	r.note(func() { fmt.Fprintf(r.progress, "%s %s\n", clock(time.Now()), fmt.Sprintf(format, args...)) })
}

func clock(t time.Time) string { return t.Format("15:04:05.000") }

func clockAt(sinceEpoch time.Duration) string { return clock(time.Unix(0, int64(sinceEpoch))) }

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
