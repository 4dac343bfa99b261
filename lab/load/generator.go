// Package load runs the workload from as many client processes as it takes, and
// gathers what they saw. It knows nothing of what is done to the fleet meanwhile.
package load

import (
	"context"
	"net/netip"
	"os/exec"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/lab/judge/history"
	"github.com/tidewater/relay/server/lab/load/client"
)

// A client process does its work on one thread, which twice as many would saturate in a burst.
const (
	connsPerProcess = 4000
	busyPerProcess  = 100
	// QuietPerProcess is as many quiet subscribers as a process's descriptors allow.
	QuietPerProcess = 16000
)

// Wave is how many subscribers connect together. With more processes dialling at once, some would wait past their patience.
const Wave = 128000

// A Host is a place to run clients.
type Host struct {
	Command func() *exec.Cmd // a program there that calls client.Serve on its standard input and output
	Sources []netip.Addr
	Server  netip.Addr // if set, it is dialled over plain TCP in place of the VIPs
}

// A Generator is the whole load. Its methods must be called one at a time.
type Generator struct {
	config      client.Config
	audience    []Host
	processes   []*process
	subscribers []*process
	nextClient  int
	clock       client.Clock
}

// New makes a generator whose subscribers and visitors run on the audience's hosts.
// It starts processes as it needs them; Close ends them.
func New(config client.Config, audience ...Host) *Generator {
	return &Generator{config: config, audience: audience}
}

// NumberFrom keeps apart the clients of several loads on one fleet. Call it before any connects.
func (g *Generator) NumberFrom(first int) { g.nextClient = first }

// Close kills the client processes.
func (g *Generator) Close() {
	var wg sync.WaitGroup
	for _, p := range g.processes {
		wg.Go(p.kill)
	}
	wg.Wait()
}

// PIDs are the client processes' ids.
func (g *Generator) PIDs() []int {
	var pids []int
	for _, p := range g.processes {
		pids = append(pids, p.pid)
	}
	return pids
}

// Subscribe connects n more subscribers, and tells where they landed.
func (g *Generator) Subscribe(ctx context.Context, n int) (client.Census, error) {
	var parts []client.Census
	for ; n > 0; n -= Wave {
		part, err := g.subscribeTogether(ctx, min(n, Wave))
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	return sum(parts, nil)
}

func (g *Generator) subscribeTogether(ctx context.Context, n int) (client.Census, error) {
	batches := map[*process]client.Batch{}
	var filling []*process
	role := history.Subscriber
	if g.config.Workload.EchoEvery > 0 {
		role = history.Echoer
	}
	for n > 0 {
		p, err := g.processWithRoom(ctx)
		if err != nil {
			return nil, err
		}
		count := min(n, g.perProcess()-p.conns)
		batches[p] = g.newBatch(role, count)
		filling = append(filling, p)
		p.conns += count
		n -= count
	}
	return sum(callAll[client.Census](ctx, filling, "Connect", func(p *process) any { return batches[p] }))
}

func (g *Generator) processWithRoom(ctx context.Context) (*process, error) {
	if n := len(g.subscribers); n > 0 && g.subscribers[n-1].conns < g.perProcess() {
		return g.subscribers[n-1], nil
	}
	p, err := g.spawn(ctx, g.nextHost())
	if err == nil {
		g.subscribers = append(g.subscribers, p)
	}
	return p, err
}

func (g *Generator) perProcess() int {
	if g.config.Workload.Quiet > 0 {
		return QuietPerProcess
	}
	return connsPerProcess
}

func (g *Generator) nextHost() Host { return g.audience[len(g.processes)%len(g.audience)] }

// AddBusy connects n clients that each exchange a message every [workload.BusyEvery].
func (g *Generator) AddBusy(ctx context.Context, n int) error {
	for ; n > 0; n -= busyPerProcess {
		p, err := g.spawn(ctx, g.nextHost())
		if err != nil {
			return err
		}
		if err := p.call(ctx, "Connect", g.newBatch(history.Busy, min(n, busyPerProcess)), new(client.Census)); err != nil {
			return err
		}
	}
	return nil
}

// Publish connects the n publishers that will share out the topics, to any
// gateway but those to avoid. Their host must have no delay on its path. Call it once.
func (g *Generator) Publish(ctx context.Context, host Host, n int, avoid ...string) error {
	p, err := g.spawn(ctx, host)
	if err != nil {
		return err
	}
	batch := g.newBatch(history.Publisher, n)
	batch.Avoid = avoid
	return p.call(ctx, "Connect", batch, new(client.Census))
}

func (g *Generator) newBatch(role history.Role, count int) client.Batch {
	batch := client.Batch{Role: role, FirstClient: g.nextClient, Count: count}
	g.nextClient += count
	return batch
}

// PingAll proves each subscriber and publisher with a PING, and tells where
// those that answered are.
func (g *Generator) PingAll(ctx context.Context) (client.Census, error) {
	return sum(callAll[client.Census](ctx, g.processes, "PingAll", func(*process) any { return client.None{} }))
}

// callAll calls a method in several processes at once.
func callAll[Result any](ctx context.Context, processes []*process, method string, arg func(*process) any) ([]Result, error) {
	results := make([]Result, len(processes))
	group, ctx := errgroup.WithContext(ctx)
	for i, p := range processes {
		group.Go(func() error { return p.call(ctx, method, arg(p), &results[i]) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return results, nil
}

func sum(parts []client.Census, err error) (client.Census, error) {
	total := client.Census{}
	for _, part := range parts {
		for gateway, n := range part {
			total[gateway] += n
		}
	}
	return total, err
}
