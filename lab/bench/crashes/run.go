// Package crashes cuts the power of loaded gateways, and times what their clients see: behind Relay, and behind HAProxy.
package crashes

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fleet"
)

const echoPort = 7000

// Options describe a run.
type Options struct {
	Connections int // behind each of the two
	Grace       time.Duration
}

// A Loss is a fleet, and those of its hosts that lose power at once.
type Loss struct {
	Name    string
	fleet   lab.Options
	victims []string
}

// Losses are all that can be measured.
var Losses = []Loss{
	{"one", lab.Options{Gateways: 4, Fronts: 2}, []string{"gw1"}},
	// One of these has the store's leader, unless chance has it otherwise.
	{"host1", threeHosts, []string{"gw1"}},
	{"host2", threeHosts, []string{"gw2"}},
	{"host3", threeHosts, []string{"gw3"}},
	{"two", lab.Options{Gateways: 6, Fronts: 2}, []string{"gw1", "gw2"}},
	{"zone", lab.Options{Gateways: 6, Fronts: 3, Stores: 3, Zones: 3}, []string{"gw1", "gw4", "front1", "store1"}},
}

var threeHosts = lab.Options{Gateways: 3, Fronts: lab.OnGateways, Stores: lab.OnGateways}

// promised is by when Relay must have told the clients.
func (l Loss) promised(grace time.Duration) time.Duration {
	if len(l.victims) > 1 {
		return 3*grace + 15*time.Second
	}
	return grace + 5*time.Second
}

// A Result is one loss, as the clients of each saw it.
type Result struct {
	Loss           string
	Promised       time.Duration
	Relay, HAProxy Outcome
}

// Run starts a lab, measures one loss, and removes the lab.
func Run(ctx context.Context, f fleet.Fleet, loss Loss, o Options) (r Result, err error) {
	r = Result{Loss: loss.Name, Promised: loss.promised(o.Grace)}
	loss.fleet.Clients, loss.fleet.Workers, loss.fleet.EchoOnly, loss.fleet.Grace = 2, 1, true, o.Grace
	defer func() { err = errors.Join(err, f.Down()) }()
	if err := f.Up(ctx, loss.fleet); err != nil {
		return r, err
	}
	status, err := f.Status(ctx)
	if err != nil {
		return r, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	balancer, err := startHAProxy(ctx, f, status)
	if err != nil {
		return r, err
	}
	var crowds []*crowd
	for _, service := range []netip.AddrPort{netip.AddrPortFrom(status.VIP4, echoPort), balancer} {
		c := &crowd{host: status.Node("client1"), service: service}
		if err := c.gather(ctx, o.Connections); err != nil {
			return r, fmt.Errorf("connect to %v: %w", service, err)
		}
		crowds = append(crowds, c)
	}

	pause(ctx, 3*sendEvery) // so that all are talking
	var kills errgroup.Group
	for _, victim := range loss.victims {
		kills.Go(func() error { return f.Kill(ctx, victim) })
	}
	if err := kills.Wait(); err != nil {
		return r, err
	}
	pause(ctx, r.Promised+10*time.Second)
	r.Relay, r.HAProxy = crowds[0].outcome(), crowds[1].outcome()
	return r, ctx.Err()
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// Err says which promise Relay broke, if any.
func (r Result) Err() error {
	if o := r.Relay; o.Told == 0 || o.Waiting+o.Wrong > 0 || o.LastTold > r.Promised {
		return fmt.Errorf("%s: every client of the dead should be told within %v, and no other harmed: %+v", r.Loss, r.Promised, o)
	}
	return nil
}

// Heading goes above the results. Times are in seconds from the loss.
const Heading = "loss   behind    told  first   last  waiting  wrong  new clients served"

// WriteText writes a line for each of the two.
func (r Result) WriteText(w io.Writer) {
	line := func(behind string, o Outcome) {
		fmt.Fprintf(w, "%-7s%-8s%6d%7.1f%7.1f%9d%7d%20.1f\n",
			r.Loss, behind, o.Told, o.FirstTold.Seconds(), o.LastTold.Seconds(), o.Waiting, o.Wrong, o.Served.Seconds())
	}
	line("Relay", r.Relay)
	line("HAProxy", r.HAProxy)
}
