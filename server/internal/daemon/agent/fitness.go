package agent

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// fitness polls the workers, and says what is known of them so far.
func (m mailbox) fitness(services []handoff.Demand) handoff.Fitness {
	return call(m, func(l *loop) handoff.Fitness {
		l.step(handoff.CheckWorkers{})
		return l.node.Fitness(services)
	})
}

// knownFitness polls none. Those that have answered would only seem to be checking again.
func (m mailbox) knownFitness(services []handoff.Demand) handoff.Fitness {
	return call(m, func(l *loop) handoff.Fitness {
		f := l.node.Fitness(services)
		// What a new agent lacks may be a worker that has yet to link to it.
		f.Checking = f.Checking || f.Unserved > 0 && l.node.JustStarted() && len(l.absentWorkers(l.node.Unlinked)) > 0
		return f
	})
}

// awaitFitness polls them once, and gives them time to answer.
func (m mailbox) awaitFitness(ctx context.Context, services []handoff.Demand, patience time.Duration) handoff.Fitness {
	m.post(handoff.CheckWorkers{})
	m.await(ctx, patience, func(l *loop) bool { return !l.node.Fitness(nil).Checking })
	return m.knownFitness(services)
}

// noteOpenListeners looks for the servers of the open ports. If it cannot, its last look stands.
func (l *loop) noteOpenListeners() {
	if len(l.listedPorts) == 0 {
		return
	}
	listeners, err := l.table.ListenerAddrs()
	if err != nil {
		return
	}
	ports := slices.DeleteFunc(slices.Clone(l.listedPorts), func(port uint16) bool {
		_, owned := l.portOwners[port]
		return owned || !slices.ContainsFunc(listeners, func(at netip.AddrPort) bool { return at.Port() == port && l.reachedByClients(at.Addr()) })
	})
	l.step(handoff.OpenListeners{Ports: ports})
}

// reachedByClients reports whether a listener at addr gets any clients of the VIPs.
func (l *loop) reachedByClients(addr netip.Addr) bool {
	return addr.IsUnspecified() || slices.Contains(l.layout.VIPs, addr)
}

func (g drainGateway) Condition() (c handoff.Condition, buckets int) {
	c = call(g.mail, func(l *loop) handoff.Condition {
		l.noteOpenListeners()
		l.step(handoff.WatchWorkers{})
		c := l.node.Condition()
		if (c.Health.Deserted() || c.Health == handoff.Lacking) && len(l.absentWorkers(l.node.Unlinked)) > 0 {
			return handoff.Condition{Health: handoff.Ailing} // one that has only lost its link goes on serving
		}
		return c
	})
	return c, call(g.mail, (*loop).status).Buckets
}

func (g drainGateway) DelayRefusals(d time.Duration) error { return g.gate.DelayRefusals(d) }

func (g drainGateway) Away(buckets []steering.Bucket) map[netip.Addr][]steering.Bucket {
	return call(g.mail, func(l *loop) map[netip.Addr][]steering.Bucket { return l.node.Away(buckets) })
}

func ownershipsIn(s *store.Store, buckets uint32) func(context.Context) ([]placement.Ownership, error) {
	return func(ctx context.Context) ([]placement.Ownership, error) {
		census, _, err := s.Census(ctx, buckets)
		return census.Ownerships(buckets), err
	}
}

func (g drainGateway) Ownerships(ctx context.Context) ([]placement.Ownership, error) {
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	return g.ownerships(ctx)
}
