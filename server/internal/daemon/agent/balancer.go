package agent

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/daemon/drain"
)

const (
	// neighbourPatience is how long a decision waits for a neighbour. One that is
	// slower is too busy to be given anything.
	neighbourPatience = 300 * time.Millisecond
	// neighbourTimeout is how long its call may go on, which may be what connects to it.
	neighbourTimeout = 3 * time.Second
)

// A balancer gives buckets to neighbours that have less load, and answers theirs.
type balancer struct {
	wire.UnimplementedBalancerServer
	addr     netip.Addr
	buckets  uint32
	load     *loadMeter
	peers    *wire.Pool
	drainer  *drain.Drainer
	members  *membership
	counters *counters
	log      *slog.Logger
}

// run is automatic balancing. While that is off, it asks nobody anything.
func (b *balancer) run(ctx context.Context) {
	// Gateways that were switched on together should not decide together.
	for wait := rand.N(balance.Interval); ; wait = balance.Interval {
		for m := b.members.all(); !m.Balancing && b.members.await(ctx, m, time.Hour); m = b.members.all() {
			wait = rand.N(balance.Interval)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		if m := b.members.all(); m.Balancing && len(m.Missing()) == 0 && b.members.mode() == fleet.Serving {
			b.balanceOnce(ctx, *m)
		}
	}
}

func (b *balancer) balanceOnce(ctx context.Context, m fleet.Members) {
	view := balance.View{Buckets: b.load.buckets, Patching: m.Patching()}
	services := wire.EncodeProbe(ask(b.load.mail, (*handoff.Node).Services))
	mayMove := b.drainer.MayMoveUnasked()
	view.Neighbours = askAll(ctx, balance.Neighbours(b.addr, m.Gateways), func(ctx context.Context, g fleet.Gateway) (balance.Gateway, bool) {
		load, known := b.neighbourLoad(ctx, g, services)
		load.Open = load.Open && mayMove(g.Peer)
		return load, known
	})
	view.Self = b.load.promised()
	shares := askAll(ctx, balance.Decide(view), b.reserve)
	if len(shares) == 0 || !b.members.all().Balancing {
		return
	}
	b.log.Info("balancing", "connections", view.Self.Conns, "traffic", view.Self.Traffic, "targets", len(shares))
	ctx, cancel := context.WithTimeout(ctx, balance.MoveTimeout)
	defer cancel()
	p, _ := b.drainer.ShedIfIdle(ctx, "automatic balancing", shares) // it has logged any failure
	b.counters.add(connectionsBalanced, p.Moved)
}

func (b *balancer) neighbourLoad(ctx context.Context, other fleet.Gateway, services *wire.ProbeRequest) (balance.Gateway, bool) {
	w, err := wire.CallBalancer(ctx, b.peers, other.Addr, func(ctx context.Context, c wire.BalancerClient) (*wire.LoadReport, error) {
		return c.Current(ctx, services)
	})
	if err != nil {
		return balance.Gateway{}, false
	}
	g, _, err := wire.DecodeLoadReport(w)
	return g, err == nil && g.Peer == other.Peer
}

func (b *balancer) reserve(ctx context.Context, r balance.Request) (balance.Share, bool) {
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
