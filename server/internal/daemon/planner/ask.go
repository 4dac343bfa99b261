package planner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
)

const (
	// A planner must take a question this soon, and may then be slow. Each other that was asked would read a census too.
	takenWithin = 500 * time.Millisecond
	// askFor bounds a question, since the gateway's own writes wait for it.
	askFor = 4 * time.Second
	// avoidFor outlasts the asking of every planner.
	avoidFor = 30 * time.Second
	// takenHeader says that the planner has taken a question. A refusal has headers too.
	takenHeader = "relay-taken"
)

// Review serves other gateways' questions.
func (p *Planner) Review(in *wire.ReviewRequest, stream grpc.ServerStreamingServer[wire.Reviewed]) error {
	q, err := wire.DecodeReview(in, p.buckets)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if err := p.canAnswer(q); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	if err := stream.SendHeader(metadata.Pairs(takenHeader, "yes")); err != nil {
		return err
	}
	a, err := p.answer(stream.Context(), q)
	if err != nil {
		return status.Error(codes.Aborted, err.Error())
	}
	return stream.Send(wire.EncodeReviewed(a))
}

// canAnswer says why a census would fail, if that is known. A question that is taken keeps its asker from every other planner.
func (p *Planner) canAnswer(q failover.Review) (err error) {
	if !p.store.Reachable() {
		return store.ErrUnreachable
	}
	p.with(func(time.Duration) {
		if q.Generation != p.machine.Generation() {
			err = errOtherGeneration
		}
	})
	return err
}

// An Asker puts a gateway's questions to the planners. It is for one goroutine.
type Asker struct {
	own            *Planner
	agents, fronts *wire.Pool
	failures       map[placement.Daemon]failure
}

type failure struct {
	at    time.Time
	taken bool // so that planner is running, and may only be slow
}

// NewAsker takes the agent's own planner.
func NewAsker(own *Planner, id *pki.Identity, dial wire.Dialer) *Asker {
	return &Asker{own: own, agents: wire.NewPool(id, dial), fronts: wire.NewFrontPool(id, dial), failures: map[placement.Daemon]failure{}}
}

// Close ends its connections.
func (a *Asker) Close() {
	a.agents.Close()
	a.fronts.Close()
}

// Ask tries the planners in order, until one takes the question.
func (a *Asker) Ask(ctx context.Context, m fleet.Members, q failover.Review) (failover.Reviewed, error) {
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	// A refusal costs little, and is not remembered. Else every agent would read a census when the store came back.
	refused := map[placement.Daemon]bool{}
	for {
		d := a.choose(m, refused)
		if d == a.own.self {
			if err := a.own.canAnswer(q); err != nil && len(refused) > 0 {
				return failover.Reviewed{}, fmt.Errorf("no planner can answer: %w", err)
			}
			return a.own.answer(ctx, q)
		}
		answer, taken, err := a.call(ctx, d, q)
		if err == nil {
			delete(a.failures, d)
			return answer, nil
		}
		if refused[d] = status.Code(err) == codes.FailedPrecondition; refused[d] {
			continue
		}
		if a.failures[d] = (failure{time.Now(), taken}); taken || ctx.Err() != nil {
			return answer, fmt.Errorf("ask the planner at %v: %w", d.Addr, err)
		}
	}
}

// choose returns this agent's own planner in a fleet so small that all are planners, and if no other is running and can answer.
func (a *Asker) choose(m fleet.Members, refused map[placement.Daemon]bool) placement.Daemon {
	best := a.own.self
	if len(m.Gateways) <= placement.PlanningAgents {
		return best
	}
	maps.DeleteFunc(a.failures, func(_ placement.Daemon, f failure) bool { return time.Since(f.at) > avoidFor })
	planners, _ := placement.Planners(m)
	for _, d := range planners {
		if refused[d] {
			continue
		}
		if f, failed := a.failures[d]; !failed {
			return d
		} else if f.taken && (best == a.own.self || f.at.Before(a.failures[best].at)) {
			best = d
		}
	}
	return best
}

func (a *Asker) call(ctx context.Context, d placement.Daemon, q failover.Review) (answer failover.Reviewed, taken bool, err error) {
	pool := a.agents
	if d.Front {
		pool = a.fronts
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(takenWithin, cancel)
	defer silence.Stop()
	err = pool.Call(d.Addr, func(c grpc.ClientConnInterface) error {
		stream, err := wire.NewPlannerClient(c).Review(ctx, wire.EncodeReview(q))
		var in *wire.Reviewed
		if err == nil {
			header, _ := stream.Header() // Recv says what went wrong
			taken = len(header.Get(takenHeader)) > 0 && silence.Stop()
			in, err = stream.Recv()
		}
		if err == nil {
			answer, err = wire.DecodeReviewed(in, a.own.buckets)
		} else if errors.Is(ctx.Err(), context.Canceled) {
			err = status.Error(codes.DeadlineExceeded, "it did not take the question") // which has the pool dial afresh
		}
		return err
	})
	return answer, taken, err
}
