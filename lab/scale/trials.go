package scale

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/bench/meter"
	"github.com/tidewater/relay/server/lab/fleet"
)

// The trials that a run can make, in the order that "all" has them.
const (
	Pause      = "pause"      // every member of the store stops for a while
	Warn       = "warn"       // one command drains many gateways, which then lose power
	Separately = "separately" // the same, with a command for each
	Faults     = "faults"     // Warn, while the store's leader and a front lose power
	Zone       = "zone"       // a zone is drained, and loses power with its fronts and its member of the store
	Roll       = "roll"
)

// AllTrials names them all.
var AllTrials = []string{Pause, Warn, Separately, Faults, Zone, Roll}

const (
	storePause, afterPause = 4 * time.Second, 8 * time.Second
	// faultsAfter puts the faults among the first handoffs.
	faultsAfter = 800 * time.Millisecond
	// zoneNotice is how many times longer a zone has than the gateways that are warned.
	zoneNotice = 4
)

// A Trial is the outcome of one.
type Trial struct {
	Name     string        `json:"name"`
	Error    string        `json:"error,omitempty"`
	Cost     Cost          `json:"cost"`
	WhileOff Cost          `json:"while_off"`
	Drain    fleet.Outcome `json:"drain"`
	// Emptied are the gateways that were drained, and Held their connections beforehand.
	Emptied     int      `json:"emptied"`
	Held        int      `json:"held"`
	Fullest     float64  `json:"fullest"`      // of the gateways that were left, over their mean
	MostBuckets float64  `json:"most_buckets"` // likewise
	Stalls      Stalls   `json:"stalls"`
	Steering    Steering `json:"steering_delay"`

	window window
	off    []string // the nodes that it left without power
}

// try makes a trial. An error means that it could not be measured.
func (r *run) try(ctx context.Context, name string, report *Report) (t Trial, err error) {
	t.Name = name
	before, err := r.fleet.Gateways(ctx)
	if err != nil {
		return t, err
	}
	leader, err := r.storeLeader(ctx)
	if err != nil {
		return t, err
	}
	warned := r.names(func(n lab.NodeStatus) bool { return n.Role == lab.Gateway })
	rand.Shuffle(len(warned), func(i, j int) { warned[i], warned[j] = warned[j], warned[i] })
	warned = slices.Clip(warned[:r.Warned])

	var failure error
	t.window, err = r.watching(ctx, func() (err error) {
		t.Cost, err = r.during(ctx, func() {
			switch name {
			case Pause:
				failure = r.pauseStore(ctx)
			case Roll:
				report.Roll, failure = r.roll(ctx)
			case Warn:
				t.off = warned
				t.Drain, failure = r.fleet.DrainAllBy(ctx, r.Notice, warned...)
			case Separately:
				t.off = warned
				t.Drain, failure = r.drainSeparately(ctx, warned)
			case Faults:
				t.off = append(warned, leader, "front1")
				killed := make(chan error)
				time.AfterFunc(faultsAfter, func() { killed <- r.machines.PowerOff(ctx, leader, "front1") })
				t.Drain, failure = r.fleet.DrainAllBy(ctx, r.Notice, warned...)
				failure = errors.Join(failure, <-killed)
			case Zone:
				zone := r.lab.Node(leader).Zone
				t.off = r.names(func(n lab.NodeStatus) bool { return n.Zone == zone })
				t.Drain, failure = r.fleet.DrainAllBy(ctx, zoneNotice*r.Notice, "--zone", zone)
			}
		})
		r.say("it took %.1f s, on %.1f cores", t.Cost.Seconds, t.Cost.Cores[meter.Machine])
		// The power goes whether or not the drain has succeeded.
		if err = errors.Join(err, r.machines.PowerOff(ctx, t.off...)); err == nil && len(t.off) > 0 {
			t.WhileOff, err = r.during(ctx, func() { sleep(ctx, r.Off) })
		}
		return err
	})
	if failure != nil {
		t.Error = failure.Error()
	}
	if err != nil {
		return t, err
	}
	var after []fleet.Gateway
	err = insist(ctx, func() (err error) { after, err = r.fleet.Gateways(ctx); return err })
	t.weigh(before, after)
	return t, err
}

func (t *Trial) weigh(before, after []fleet.Gateway) {
	isOff := func(g fleet.Gateway) bool { return slices.Contains(t.off, g.Name) }
	for _, g := range before {
		if isOff(g) {
			t.Emptied, t.Held = t.Emptied+1, t.Held+g.Connections
		}
	}
	left := slices.DeleteFunc(after, isOff)
	t.Fullest = fullest(left, func(g fleet.Gateway) int { return g.Connections })
	t.MostBuckets = fullest(left, func(g fleet.Gateway) int { return g.Buckets })
}

// fullest returns the highest load, over the mean.
func fullest(gateways []fleet.Gateway, load func(fleet.Gateway) int) float64 {
	var most, all int
	for _, g := range gateways {
		most, all = max(most, load(g)), all+load(g)
	}
	return float64(most*len(gateways)) / float64(max(all, 1))
}

func (r *run) names(wanted func(lab.NodeStatus) bool) (names []string) {
	for _, n := range r.lab.Nodes {
		if wanted(n) {
			names = append(names, n.Name)
		}
	}
	return names
}

func (r *run) drainSeparately(ctx context.Context, names []string) (sum fleet.Outcome, err error) {
	var mu sync.Mutex
	var commands sync.WaitGroup
	for _, name := range names {
		commands.Go(func() {
			o, failure := r.fleet.DrainAllBy(ctx, r.Notice, name)
			mu.Lock()
			defer mu.Unlock()
			sum = fleet.Outcome{Moved: sum.Moved + o.Moved, Remaining: sum.Remaining + o.Remaining, Aborted: sum.Aborted + o.Aborted, Seconds: max(sum.Seconds, o.Seconds)}
			err = errors.Join(err, failure)
		})
	}
	commands.Wait()
	return sum, err
}

func (r *run) pauseStore(ctx context.Context) error {
	stores := r.names(func(n lab.NodeStatus) bool { return n.Role == lab.Store })
	err := r.faultOnAll(ctx, "pause", stores)
	sleep(ctx, storePause)
	err = errors.Join(err, r.faultOnAll(ctx, "resume", stores))
	sleep(ctx, afterPause)
	return err
}

func (r *run) faultOnAll(ctx context.Context, action string, nodes []string) error {
	return admin.Each(nodes, func(_ int, name string) error { return r.fleet.Fault(ctx, action, name) })
}

func (r *run) roll(ctx context.Context) (fleet.Roll, error) {
	if r.Control {
		return r.rebootSpares(ctx)
	}
	hook := fmt.Sprintf("'%s' lab fault kill $RELAY_GATEWAY && sleep %g && '%[1]s' lab fault restart $RELAY_GATEWAY", r.fleet.Relay, r.Off.Seconds())
	return r.fleet.Roll(ctx, hook, r.Parallel, r.Within, r.RollFronts, r.progress)
}

// mend makes the fleet whole and even again, for the next trial.
func (r *run) mend(ctx context.Context, off []string) (err error) {
	if len(off) > 0 {
		if err := r.faultOnAll(ctx, "restart", off); err != nil {
			return err
		}
		hosts := r.names(func(n lab.NodeStatus) bool { return n.Role != lab.Store && slices.Contains(off, n.Name) })
		if err := insist(ctx, func() error { return r.fleet.Undrain(ctx, hosts...) }); err != nil {
			return err
		}
		if err := insist(ctx, func() error { return r.fleet.Rebalance(ctx) }); err != nil {
			return err
		}
	}
	r.lab, err = r.fleet.Status(ctx)
	return err
}
