// Package balancer measures a gateway's load, and evens it out with its neighbours'. It runs inside the agent.
// Package balance makes its decisions.
package balancer

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/member"
	"github.com/tidewater/relay/server/internal/daemon/drain"
)

const (
	// neighbourPatience is how long a decision waits for a neighbour. One that is
	// slower is too busy to be given anything.
	neighbourPatience = 300 * time.Millisecond
	// neighbourTimeout is how long its call may go on, which may be what connects to it.
	neighbourTimeout = 3 * time.Second
)

// A Gateway is the agent, as this package needs it. Any goroutine may call it.
type Gateway interface {
	Status() handoff.Status
	Loads() []steering.Load
	Services() []handoff.Demand
	// Fitness polls the workers, and says what is known of them so far.
	Fitness([]handoff.Demand) handoff.Fitness
	// KnownFitness polls none.
	KnownFitness([]handoff.Demand) handoff.Fitness
	// AwaitFitness polls them once, and gives them time to answer.
	AwaitFitness(ctx context.Context, patience time.Duration) handoff.Fitness
	// Unlinked names the workers whose connections cannot be counted.
	Unlinked() []string
	// Balanced counts connections that automatic balancing has moved.
	Balanced(moved int)
	// Report streams an operation's progress until it ends, or the caller leaves.
	Report(*drain.Operation, error, grpc.ServerStreamingServer[wire.Progress]) error
}

// A Balancer gives buckets to neighbours that have less load, and answers theirs.
type Balancer struct {
	wire.UnimplementedBalancerServer
	gateway Gateway
	buckets uint32
	load    *LoadMeter
	peers   *wire.Pool
	drainer *drain.Drainer
	members *member.Membership
	log     *slog.Logger
}

// New returns a balancer for the gateway whose load is measured.
func New(load *LoadMeter, buckets uint32, peers *wire.Pool, drainer *drain.Drainer, members *member.Membership) *Balancer {
	return &Balancer{gateway: load.gateway, buckets: buckets, load: load, peers: peers, drainer: drainer, members: members, log: load.log}
}

// Run is automatic balancing. While that is off, it asks nobody anything.
func (b *Balancer) Run(ctx context.Context) {
	// Gateways that were switched on together should not decide together.
	for wait := rand.N(balance.Interval); ; wait = balance.Interval {
		for m := b.members.All(); !m.Balancing && b.members.Await(ctx, m, time.Hour); m = b.members.All() {
			wait = rand.N(balance.Interval)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		if m := b.members.All(); m.Balancing && len(m.Missing()) == 0 && b.members.Mode() == fleet.Serving {
			b.balanceOnce(ctx, *m)
		}
	}
}

func (b *Balancer) balanceOnce(ctx context.Context, m fleet.Members) {
	view := balance.View{Buckets: b.load.buckets, Patching: m.Patching()}
	services := wire.EncodeProbe(b.gateway.Services())
	mayMove := b.drainer.MayMoveUnasked()
	view.Neighbours = askAll(ctx, balance.Neighbours(b.load.self.Addr, m.Gateways), func(ctx context.Context, g fleet.Gateway) (balance.Gateway, bool) {
		load, known := b.neighbourLoad(ctx, g, services)
		load.Open = load.Open && mayMove(g.Peer)
		return load, known
	})
	view.Self = b.load.promised()
	shares := askAll(ctx, balance.Decide(view), b.reserve)
	if len(shares) == 0 || !b.members.All().Balancing {
		return
	}
	b.log.Info("balancing", "connections", view.Self.Conns, "traffic", view.Self.Traffic, "targets", len(shares))
	ctx, cancel := context.WithTimeout(ctx, balance.MoveTimeout)
	defer cancel()
	p, _ := b.drainer.ShedIfIdle(ctx, "automatic balancing", shares) // it has logged any failure
	b.gateway.Balanced(p.Moved)
}

func (b *Balancer) neighbourLoad(ctx context.Context, other fleet.Gateway, services *wire.ProbeRequest) (balance.Gateway, bool) {
	w, err := wire.CallBalancer(ctx, b.peers, other.Addr, func(ctx context.Context, c wire.BalancerClient) (*wire.LoadReport, error) {
		return c.Current(ctx, services)
	})
	if err != nil {
		return balance.Gateway{}, false
	}
	g, _, err := wire.DecodeLoadReport(w)
	return g, err == nil && g.Peer == other.Peer
}

func (b *Balancer) reserve(ctx context.Context, r balance.Request) (balance.Share, bool) {
	grant, err := wire.CallBalancer(ctx, b.peers, r.To.Addr, func(ctx context.Context, c wire.BalancerClient) (*wire.Grant, error) {
		return c.Reserve(ctx, &wire.Reservation{More: wire.EncodeLoad(r.Load), Limit: wire.EncodeLoad(r.Limit)})
	})
	return r.Share, err == nil && grant.Granted
}

// askAll asks every question at once, and returns the good answers that come in time.
func askAll[Q, A any](ctx context.Context, questions []Q, ask func(context.Context, Q) (A, bool)) (answers []A) {
	ctx, cancel := context.WithTimeout(ctx, neighbourTimeout)
	good := make(chan A, len(questions))
	var asking sync.WaitGroup
	for _, q := range questions {
		asking.Go(func() {
			if answer, ok := ask(ctx, q); ok {
				good <- answer
			}
		})
	}
	go func() { asking.Wait(); cancel() }()
	select {
	case <-ctx.Done():
	case <-time.After(neighbourPatience):
	}
	for range len(good) {
		answers = append(answers, <-good)
	}
	return answers
}
