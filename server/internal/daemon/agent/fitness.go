package agent

import (
	"context"
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/handoff"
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
	return call(m, func(l *loop) handoff.Fitness { return l.node.Fitness(services) })
}

// awaitFitness polls them once, and gives them time to answer.
func (m mailbox) awaitFitness(ctx context.Context, services []handoff.Demand, patience time.Duration) handoff.Fitness {
	m.post(handoff.CheckWorkers{})
	m.await(ctx, patience, func(l *loop) bool { return !l.node.Fitness(nil).Checking })
	return m.knownFitness(services)
}

func (g drainGateway) Health(check bool) (balance.Health, int) {
	s := call(g.mail, (*loop).status)
	if leaving := ask(g.mail, (*handoff.Node).Leaving); leaving || s.Listeners == 0 {
		// One that has only lost its link goes on serving.
		if len(call(g.mail, func(l *loop) []string { return l.absentWorkers(l.node.Unlinked) })) == 0 {
			if leaving {
				return balance.Leaving, s.Buckets
			} else if call(g.mail, func(l *loop) bool { return len(l.portOwners) > 0 }) {
				return balance.Lost, s.Buckets
			}
			return balance.NoWorker, s.Buckets
		}
	} else if check && !g.mail.fitness(ask(g.mail, (*handoff.Node).Services)).Trouble.Given() {
		return balance.Well, s.Buckets
	}
	return balance.Ailing, s.Buckets
}

func (g drainGateway) DelayRefusals(d time.Duration) error { return g.gate.DelayRefusals(d) }

func (g drainGateway) Away(buckets []steering.Bucket) map[netip.Addr][]steering.Bucket {
	return call(g.mail, func(l *loop) map[netip.Addr][]steering.Bucket { return l.node.Away(buckets) })
}
