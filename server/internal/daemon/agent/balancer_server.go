package agent

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/balance"
)

// What neighbours and 'relay rebalance' ask of a balancer.

func (b *balancer) Current(_ context.Context, r *wire.ProbeRequest) (*wire.LoadReport, error) {
	services, err := wire.DecodeProbe(r)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	g := b.load.promised()
	g.Open = g.Open && b.load.mail.knownFitness(services).Unserved == 0
	return wire.EncodeLoadReport(g, nil), nil
}

func (b *balancer) Reserve(ctx context.Context, r *wire.Reservation) (*wire.Grant, error) {
	if b.load.mail.awaitFitness(ctx, nil, neighbourPatience).Checking {
		return &wire.Grant{}, nil
	}
	return &wire.Grant{Granted: b.load.grant(wire.DecodeLoad(r.More), wire.DecodeLoad(r.Limit))}, nil
}

func (b *balancer) Survey(ctx context.Context, r *wire.SurveyRequest) (*wire.LoadReport, error) {
	var buckets []balance.Bucket
	if r.Buckets {
		b.load.mail.awaitFitness(ctx, nil, time.Second) // moves will follow, which it must refuse if a worker is hung
		if unlinked := (drainGateway{mail: b.load.mail}).Unlinked(); r.Counted && len(unlinked) > 0 {
			return nil, status.Errorf(codes.FailedPrecondition, "worker %s has no link to the agent, so its connections are not counted", unlinked[0])
		}
		buckets = b.load.buckets()
	}
	return wire.EncodeLoadReport(b.load.measured(), buckets), nil
}

func (b *balancer) Shed(r *wire.ShedRequest, stream grpc.ServerStreamingServer[wire.Progress]) error {
	shares, err := wire.DecodeShares(r, b.buckets)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	shed := b.drainer.Shed
	if r.Refill {
		shed = b.drainer.Refill
	}
	op, err := shed(stream.Context(), wire.Caller(stream.Context()), shares)
	return report(op, err, stream)
}

func (b *balancer) PassOn(ctx context.Context, r *wire.ShedRequest) (*wire.Empty, error) {
	shares, err := wire.DecodeShares(r, b.buckets)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	_, err = b.drainer.ShedIfIdle(ctx, "the drain of "+wire.Caller(ctx), shares)
	return &wire.Empty{}, wire.EncodeFailure(err)
}
