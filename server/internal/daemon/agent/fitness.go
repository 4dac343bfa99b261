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
	for begun := time.Now(); ; time.Sleep(time.Millisecond + time.Since(begun)/4) {
		if f := m.knownFitness(services); !f.Checking || ctx.Err() != nil || time.Since(begun) >= patience {
			return f
		}
	}
}

func (g drainGateway) Health(check bool) (balance.Health, int) {
	s := call(g.mail, (*loop).status)
	if s.Listeners == 0 {
		// One that has only lost its link goes on serving.
		if len(call(g.mail, func(l *loop) []string { return l.absentWorkers(l.node.Unlinked) })) == 0 {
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
