package agent

import (
	"context"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
)

// fitness polls the workers, and says what is known of them so far.
func (m mailbox) fitness(services []handoff.Demand) handoff.Fitness {
	return call(m, func(l *loop) handoff.Fitness {
		l.step(handoff.CheckWorkers{})
		return l.node.Fitness(services)
	})
}

// awaitFitness gives them time to answer.
func (m mailbox) awaitFitness(ctx context.Context, services []handoff.Demand, patience time.Duration) handoff.Fitness {
	for begun := time.Now(); ; time.Sleep(time.Millisecond + time.Since(begun)/4) {
		if f := m.fitness(services); !f.Checking || ctx.Err() != nil || time.Since(begun) >= patience {
			return f
		}
	}
}
