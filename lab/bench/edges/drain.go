package edges

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/bench/meter"
	"github.com/tidewater/relay/server/lab/judge"
	"github.com/tidewater/relay/server/lab/judge/history"
	"github.com/tidewater/relay/server/lab/load"
	"github.com/tidewater/relay/server/lab/load/client"
)

const (
	publishers = 32
	idleTime   = 5 * time.Second
	warmUp     = 3 * time.Second
)

// serveAndDrain puts the proxy in front of Tidewater. Its clients are open loop, and check every byte.
func (t *trial) serveAndDrain(ctx context.Context) error {
	backends, err := t.startTidewater(ctx)
	if err != nil {
		return err
	}
	proxies, err := t.startProxies(ctx, feedPort, tidewaterPort, t.hosts()...)
	if err != nil {
		return err
	}
	clients := t.newClients()
	defer clients.Close()

	fmt.Fprintf(t.progress, "connecting %d clients\n", t.Pairs)
	empty := t.agentMB + meter.Megabytes(proxies)
	if _, err := clients.Subscribe(ctx, t.Pairs); err != nil {
		return err
	}
	each := func() float64 { return 1000 * (meter.Megabytes(t.withAgent(proxies)) - empty) / float64(t.Pairs) }
	t.result.NewKB = each()
	<-time.After(idleTime)
	t.result.IdleKB = each()

	newsroom := load.Host{Command: func() *exec.Cmd { return t.fleet.Client(backbone) }, Sources: []netip.Addr{backboneAddr}, Server: backboneAddr}
	err = clients.Publish(ctx, newsroom, min(publishers, t.Workload.Topics))
	for _, target := range t.targets() {
		err = errors.Join(err, t.fleet.Undrain(ctx, target.Name))
	}
	if err := errors.Join(err, t.keepOff(slices.Concat(backends, clients.PIDs(), t.lab.BackbonePIDs)...)); err != nil {
		return err
	}
	return t.measure(ctx, clients, proxies)
}

func (t *trial) newClients() *load.Generator {
	audience := t.lab.Role(lab.Client)[0]
	config := client.Config{
		Workload: t.Workload, Protocols: []string{"tls"}, Silent: t.Compare, // so that a delivery is one message
		ServerName: t.lab.ServerName, CAFile: t.lab.CAFile,
	}
	config.VIP4, config.VIP6 = t.addrs()
	return load.New(config, load.Host{Command: func() *exec.Cmd { return t.fleet.Client(audience.Name) }, Sources: audience.Addrs})
}

func (t *trial) measure(ctx context.Context, clients *load.Generator, proxies []int) error {
	r, round := &t.result, t.Workload.Round
	fmt.Fprintf(t.progress, "warming up, then a control window of %v\n", round)
	if err := errors.Join(clients.Start(ctx, max(round-warmUp, 0)), clients.SleepUntil(ctx, round)); err != nil {
		return err
	}
	used, err := t.usage(proxies, func() error { return clients.SleepUntil(ctx, 2*round) })
	if err != nil {
		return err
	}
	r.Cores, r.MachineCores = used.Sum("proxy"), used.Cores[meter.Machine]
	if err := errors.Join(t.endThreads(), t.drainAndPowerOff(ctx, proxies)); err != nil {
		return err
	}
	end := int((clients.Now()+2*time.Second)/round) + 1
	results, err := clients.Finish(ctx, time.Duration(end)*round)
	if err != nil {
		return err
	}
	subscribers := slices.DeleteFunc(results.Records, func(r history.Record) bool { return r.Client >= t.Pairs })
	r.Clients = judge.Tally(subscribers, backbone, t.Pairs)
	r.Control = judge.Measure(subscribers, backbone, judge.Span{From: 1, To: 2}, round)
	r.Drain = judge.Measure(subscribers, backbone, judge.Span{From: 2, To: end, Last: true}, round)
	return nil
}

// drainAndPowerOff cuts the power when the drain ends, even if it has failed, or else when the notice does.
// A bare host has no drain, and its clients' connections end with its proxy.
func (t *trial) drainAndPowerOff(ctx context.Context, proxies []int) (err error) {
	if t.bare {
		for _, pid := range proxies {
			err = errors.Join(err, syscall.Kill(pid, syscall.SIGKILL))
		}
		return err
	}
	fmt.Fprintln(t.progress, "draining", source)
	noticed, cancel := context.WithTimeout(ctx, notice)
	defer cancel()
	if t.result.Outcome, err = t.fleet.DrainBy(noticed, source, notice, nil); err != nil {
		t.result.DrainError = err.Error()
	}
	return errors.Join(t.fleet.Kill(ctx, source), t.fleet.Dead(ctx, source))
}
