package balancer

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/daemon/drain"
)

// What neighbours and 'relay rebalance' ask of a balancer.

func (b *Balancer) Current(_ context.Context, r *wire.ProbeRequest) (*wire.LoadReport, error) {
	services, err := wire.DecodeProbe(r)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	g := b.load.promised()
	g.Open = g.Open && b.gateway.KnownFitness(services).Unserved == 0
	return wire.EncodeLoadReport(g, nil), nil
}

func (b *Balancer) Reserve(ctx context.Context, r *wire.Reservation) (*wire.Grant, error) {
	if b.gateway.AwaitFitness(ctx, neighbourPatience).Checking {
		return &wire.Grant{}, nil
	}
	return &wire.Grant{Granted: b.load.grant(wire.DecodeLoad(r.More), wire.DecodeLoad(r.Limit))}, nil
}

func (b *Balancer) Survey(ctx context.Context, r *wire.SurveyRequest) (*wire.LoadReport, error) {
	var buckets []balance.Bucket
	var state drain.State
	if r.Buckets {
		b.gateway.AwaitFitness(ctx, time.Second) // moves will follow, which it must refuse if a worker is hung
		if unlinked := b.gateway.Unlinked(); r.Counted && len(unlinked) > 0 {
			return nil, status.Errorf(codes.FailedPrecondition, "worker %s has no link to the agent, so its connections are not counted", unlinked[0])
		}
		state = b.drainer.State() // first, so that it is no newer than the counts
		buckets = b.load.buckets()
	}
	report := wire.EncodeLoadReport(b.load.measured(), buckets)
	report.Moved = uint64(state.Moved)
	for _, n := range state.LeftBehind {
		report.LeftBehind += uint32(n)
	}
	return report, nil
}

func (b *Balancer) Shed(r *wire.ShedRequest, stream grpc.ServerStreamingServer[wire.Progress]) error {
	shares, err := wire.DecodeShares(r, b.buckets)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	ctx := stream.Context()
	toAnother := func(s balance.Share) bool { return !wire.CallerIs(ctx, s.To.Addr) }
	if !wire.CallerIsOperator(ctx) && (!r.Refill || slices.ContainsFunc(shares, toAnother)) {
		return status.Error(codes.PermissionDenied, "a gateway's certificate can only refill that gateway, and this takes an operator's")
	}
	if r.Refill {
		op, err := b.drainer.Refill(ctx, wire.Caller(ctx), shares)
		return b.gateway.Report(op, err, stream)
	}
	var plannedAt *int
	if r.PlannedAt != nil {
		plannedAt = new(int(r.GetPlannedAt()))
	}
	op, err := b.drainer.Shed(ctx, wire.Caller(ctx), shares, plannedAt)
	return b.gateway.Report(op, err, stream)
}

func (b *Balancer) PassOn(ctx context.Context, r *wire.ShedRequest) (*wire.Empty, error) {
	shares, err := wire.DecodeShares(r, b.buckets)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	err = b.drainer.PassOn(ctx, "the drain of "+wire.Caller(ctx), shares)
	return &wire.Empty{}, wire.EncodeFailure(err)
}
