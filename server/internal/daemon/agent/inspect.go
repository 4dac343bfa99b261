package agent

import (
	"context"
	"errors"
	"net/netip"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

func (s *server) DryRun(ctx context.Context, r *wire.DrainRequest) (*wire.DryRunReport, error) {
	f := s.drainer.DryRun(ctx, r.To)
	out := &wire.DryRunReport{Connections: uint32(f.Connections), Buckets: uint32(f.Buckets), Targets: f.Targets, PassedOver: f.PassedOver}
	for _, b := range f.Blockers {
		out.Blockers = append(out.Blockers, &wire.Blocker{What: b.What, Remedy: b.Remedy})
	}
	return out, nil
}

func (s *server) Find(_ context.Context, r *wire.WhereRequest) (*wire.Flows, error) {
	client, err := netip.ParseAddr(r.Client)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	found := &wire.Flows{}
	for _, f := range call(s.mail, func(l *loop) []steering.Flow { return l.node.FlowsOf(client) }) {
		found.Flows = append(found.Flows, &wire.WhereRequest{Client: f.Client.String(), Service: f.Service.String()})
	}
	return found, s.mail.ctx.Err() // an agent that is stopping finds none
}

// Where asks the Node and the kernel in one turn of the loop, so that no handoff comes between.
func (s *server) Where(_ context.Context, r *wire.WhereRequest) (*wire.FlowState, error) {
	client, clientErr := netip.ParseAddrPort(r.Client)
	service, serviceErr := netip.ParseAddrPort(r.Service)
	if err := errors.Join(clientErr, serviceErr); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	type answer struct {
		handoff.FlowState
		socket sockdiag.State
		err    error
	}
	flow := steering.NewFlow(client, service)
	a := call(s.mail, func(l *loop) *answer {
		socket, err := l.table.Lookup(flow.Service, flow.Client)
		return &answer{l.node.Where(flow), socket, err}
	})
	if a == nil {
		return nil, status.Error(codes.Unavailable, "the agent is stopping")
	}
	var backends []string
	for _, backend := range a.Backends {
		backends = append(backends, backend.String())
	}
	return &wire.FlowState{
		OwnsBucket: a.OwnsBucket, Epoch: uint32(a.Epoch), Moving: a.Moving, ForwardsTo: a.ForwardsTo.AsSlice(),
		Socket: a.socket.String(), WorkerPid: uint32(a.Process), StaysBecause: wire.EncodeReason(a.StaysBecause),
		Exists: a.socket != sockdiag.None && a.socket != sockdiag.TimeWait, Backends: backends,
	}, wire.EncodeFailure(a.err)
}

func convertRoom[P, N, FromP, FromN uint16 | uint32 | int](from map[FromP]FromN) map[P]N {
	room := make(map[P]N, len(from))
	for port, n := range from {
		room[P(port)] = N(n)
	}
	return room
}
