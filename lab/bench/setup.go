package bench

import (
	"context"
	"errors"
	"fmt"
	"os/exec"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/load"
	"github.com/tidewater/relay/server/lab/load/client"
)

// ordinaryPorts is how many connections a client node can make to one port before the kernel's search for a free one grows slow.
const ordinaryPorts = 400000

func (r *run) startLab(ctx context.Context) (err error) {
	r.say("starting lab %s: %d gateways of %d workers, %d fronts", r.fleet.Name, r.Fleet.Gateways, r.Fleet.Workers, r.Fleet.Fronts)
	if err := r.fleet.Up(ctx, r.Fleet); err != nil {
		return err
	}
	if r.lab, err = r.fleet.Status(ctx); err != nil {
		return err
	}
	clients := r.lab.Role("client")
	r.audience, r.newsroom = clients[0], clients[1]
	if r.Connections > ordinaryPorts {
		if out, err := r.fleet.Exec(r.audience.Name, "sysctl", "net.ipv4.ip_local_port_range=1024 65535").CombinedOutput(); err != nil {
			return fmt.Errorf("giving the clients more ports: %w: %s", err, out)
		}
	}
	// The publishers stay beside the fleet. Over a long path, whatever held one of
	// them up would stand in the stall of all its subscribers.
	return r.fleet.SetPath(ctx, r.audience.Name, r.Path)
}

func (r *run) newGenerator() *load.Generator {
	vip4 := r.lab.VIP4
	if r.method.direct {
		vip4 = r.lab.Node(source).Addrs[0]
	}
	return load.New(client.Config{
		Workload: r.Workload, Protocols: r.Protocols, Path: r.Path.RTT + r.Path.Jitter,
		VIP4: vip4, VIP6: r.lab.VIP6, ServerName: r.lab.ServerName, CAFile: r.lab.CAFile,
	}, r.host(r.audience))
}

func (r *run) host(node lab.NodeStatus) load.Host {
	if r.method.alone {
		node.Addrs = onlyIPv4(node.Addrs)
	}
	return load.Host{
		Command: func() *exec.Cmd { return r.fleet.Client(node.Name) },
		Sources: node.Addrs,
	}
}

// populate leaves exactly the asked number of connections on the source, and
// bystanders and publishers on the other gateways.
func (r *run) populate(ctx context.Context) error {
	if r.method.alone {
		return r.populateAlone(ctx)
	}
	if r.echo() {
		return r.populateEcho(ctx)
	}
	r.say("connecting %d clients to %s, and about %d to the other gateways", r.Connections, source, r.Bystanders)
	steps := []func(context.Context) error{r.fillSource, r.shedBystanders, r.topUpSource}
	if r.Even {
		steps = []func(context.Context) error{r.fillEvenly, r.topUpSource}
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	r.say("connecting the publishers")
	newsroom := r.host(r.newsroom)
	if r.backend != nil {
		newsroom = r.backend.Newsroom
	}
	avoid := r.full()
	if r.KillTarget {
		avoid = append(avoid, r.doomed())
	}
	if err := r.load.Publish(ctx, newsroom, r.publishers(), avoid...); err != nil {
		return err
	}
	return r.load.Churn(ctx, r.Churn)
}

// fillSource drains the other gateways, so that every client lands on the source.
func (r *run) fillSource(ctx context.Context) error {
	if err := r.drainTargets(ctx); err != nil {
		return err
	}
	if _, err := r.load.Subscribe(ctx, r.Connections); err != nil {
		return err
	}
	if others := len(r.full()) - 1; others > 0 {
		// With even shares of the first clients, they get even shares of the rest.
		if err := r.fleet.Rebalance(ctx); err != nil {
			return err
		}
		if _, err := r.load.Subscribe(ctx, others*r.Connections); err != nil {
			return err
		}
	}
	return r.load.AddBusy(ctx, r.Busy)
}

// fillEvenly leaves the buckets as the lab dealt them.
func (r *run) fillEvenly(ctx context.Context) error {
	if _, err := r.load.Subscribe(ctx, r.Connections+r.Bystanders); err != nil {
		return err
	}
	return r.load.AddBusy(ctx, r.Busy)
}

func (r *run) populateEcho(ctx context.Context) error {
	r.say("connecting %d clients to %s", r.Connections, source)
	err := r.fillSource(ctx)
	for _, target := range r.targets() {
		err = errors.Join(err, r.fleet.Undrain(ctx, target))
	}
	return err
}

func (r *run) drainTargets(ctx context.Context) error {
	for _, target := range r.spare() {
		if _, err := r.fleet.Drain(ctx, target, 0, nil); err != nil {
			return err
		}
	}
	return nil
}

// shedBystanders gives the other gateways the bystanders' share of the buckets.
// Topping up the source then brings them the rest of their connections.
func (r *run) shedBystanders(ctx context.Context) error {
	targets := r.spare()
	each := divideUp(r.Connections*r.Bystanders/(r.Connections+r.Bystanders), len(targets))
	for _, target := range targets {
		if err := r.fleet.Undrain(ctx, target); err != nil {
			return err
		}
		for _, from := range r.full() {
			if err := r.fleet.Move(ctx, from, target, max(each, 1)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *run) topUpSource(ctx context.Context) error {
	const maxTries = 200
	census, err := r.load.PingAll(ctx)
	held := census[source]
	for try := 0; err == nil && held < r.Connections; try++ {
		if try == maxTries {
			return fmt.Errorf("only %d of %d connections would land on %s", held, r.Connections, source)
		}
		more := r.Connections - held
		if r.Even { // so few of them land on the source
			more *= r.Fleet.Gateways
		}
		census, err = r.load.Subscribe(ctx, more)
		held += census[source]
	}
	return err
}

// full are the gateways that the clients are put on, and spare the rest.
func (r *run) full() []string {
	if r.Full || r.Even {
		return r.drained()
	}
	return []string{source}
}

func (r *run) spare() []string { return r.targets()[len(r.full())-1:] }

func (r *run) targets() []string {
	var names []string
	for _, node := range r.lab.Role("gateway") {
		if node.Name != source {
			names = append(names, node.Name)
		}
	}
	return names
}
