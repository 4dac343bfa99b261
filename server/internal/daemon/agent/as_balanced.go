package agent

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/drain"
)

// balancedGateway is the agent as a [balancer.Gateway].
type balancedGateway struct {
	mail     mailbox
	counters *counters
}

func (g balancedGateway) Status() handoff.Status     { return ask(g.mail, (*handoff.Node).Status) }
func (g balancedGateway) Loads() []steering.Load     { return ask(g.mail, (*handoff.Node).Loads) }
func (g balancedGateway) Services() []handoff.Demand { return ask(g.mail, (*handoff.Node).Services) }
func (g balancedGateway) Unlinked() []string         { return drainGateway{mail: g.mail}.Unlinked() }
func (g balancedGateway) Balanced(moved int)         { g.counters.add(connectionsBalanced, moved) }

func (g balancedGateway) Fitness(services []handoff.Demand) handoff.Fitness {
	return g.mail.fitness(services)
}

func (g balancedGateway) KnownFitness(services []handoff.Demand) handoff.Fitness {
	return g.mail.knownFitness(services)
}

func (g balancedGateway) AwaitFitness(ctx context.Context, patience time.Duration) handoff.Fitness {
	return g.mail.awaitFitness(ctx, nil, patience)
}

func (balancedGateway) Report(op *drain.Operation, err error, stream grpc.ServerStreamingServer[wire.Progress]) error {
	return report(op, err, stream)
}
