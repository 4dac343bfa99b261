package agent

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/daemon/agent/member"
	"github.com/tidewater/relay/server/internal/daemon/balancer"
	"github.com/tidewater/relay/server/internal/daemon/drain"
	"github.com/tidewater/relay/server/internal/daemon/planner"
)

// server is the agent's face to peers and operators.
type server struct {
	wire.UnimplementedAgentServer
	self      steering.Peer
	boot      string
	layout    steering.Layout
	gate      host.Gate
	store     store.Ordinary
	drainer   *drain.Drainer
	mail      mailbox
	neighbour *balancer.NeighbourCheck
	planner   *planner.Planner
	members   *member.Membership
	memory    *member.Memory
	counters  *counters
	born      func() uint64
	log       *slog.Logger
}

func serveFleet(ctx context.Context, ln net.Listener, id *pki.Identity, agent *server, b wire.BalancerServer, orders wire.HostServer) error {
	s := wire.NewServer(id, agent.self.Addr)
	s.TakeStreams(ctx, agent.inbox())
	wire.RegisterAgentServer(s, agent)
	wire.RegisterBalancerServer(s, b)
	wire.RegisterPlannerServer(s, agent.planner)
	wire.RegisterHostServer(s, orders)
	defer context.AfterFunc(ctx, s.Stop)()
	if err := s.Serve(ln); ctx.Err() == nil {
		return err
	}
	return ctx.Err()
}

func (s *server) Status(context.Context, *wire.Empty) (*wire.GatewayStatus, error) {
	counters, err := s.gate.Counters()
	if err != nil {
		return nil, err
	}
	st := call(s.mail, (*loop).status)
	s.counters.report(counters, st.Dropped, s.born())
	return &wire.GatewayStatus{
		Mode: string(s.members.Mode()), Peer: wire.EncodePeer(s.self), Closed: wire.EncodeReason(st.Closed),
		Connections: uint32(st.Connections), Buckets: uint32(st.Buckets), Stragglers: uint32(st.Stragglers),
		Handoffs: uint32(st.Handoffs), Listeners: uint32(st.Listeners), Counters: counters, ClockNs: time.Now().UnixNano(),
		UnreachableNeighbour: s.neighbour.Unreachable(), Build: wire.ThisBuild(s.memory.Read().Members),
		Unattended: uint32(s.unattended()), DrainTrouble: s.drainer.Trouble(),
		Boot: s.boot, Leased: s.gate.Leased(), Room: convertRoom[uint32, uint32](ask(s.mail, (*handoff.Node).Room)),
		KeptOut: call(s.mail, (*loop).keptOut), FormerPorts: ask(s.mail, (*handoff.Node).FormerPorts),
		Ports: ask(s.mail, (*handoff.Node).Ports), ChecksBackends: ask(s.mail, (*handoff.Node).ChecksBackends),
	}, nil
}

func (s *server) unattended() int { return len(ask(s.mail, (*handoff.Node).Unattended)) }

// Probe exists because a lost store takes seconds to be missed, and a drain needs less to give a gateway its share.
func (s *server) Probe(ctx context.Context, r *wire.ProbeRequest) (*wire.GatewayStatus, error) {
	services, err := wire.DecodeProbe(r)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	s.mail.do((*loop).noteOpenListeners)
	s.mail.post(handoff.CheckWorkers{})
	// A request that is cut short counts against the store's member, so this one outlasts an impatient source.
	ping, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout*3/4)
	defer cancel()
	reached := s.store.Reachable() && s.store.Ping(ping)
	st, err := s.Status(ctx, nil)
	// A gateway that has just started, or whose link has just come back, gets its lease within moments.
	for err == nil && wire.DecodeReason(st.Closed).Code == reason.NoLease && ping.Err() == nil {
		time.Sleep(20 * time.Millisecond)
		st, err = s.Status(ctx, nil)
	}
	if err == nil && st.Closed == nil && !reached {
		st.Closed = wire.EncodeReason(noStore)
	}
	if err == nil {
		st.Fitness = wire.EncodeFitness(s.mail.knownFitness(services)) // without waiting, or the source would take it for unreachable
	}
	return st, err
}

func (s *server) Drain(r *wire.DrainRequest, stream grpc.ServerStreamingServer[wire.Progress]) error {
	op, err := s.drainer.Drain(stream.Context(), drain.Request{
		By: wire.Caller(stream.Context()), Self: s.self.Addr, Within: time.Duration(r.WithinNs), Deadline: time.Duration(r.DeadlineNs),
		To: r.To, With: r.With, GoingDown: r.GoingDown, Evict: int(r.EvictPerSecond), SinceFirstTry: time.Duration(r.SinceFirstTryNs),
		Unattended: r.Unattended,
	})
	return report(op, err, stream)
}

func (s *server) Move(r *wire.MoveRequest, stream grpc.ServerStreamingServer[wire.Progress]) error {
	op, err := s.drainer.Move(stream.Context(), wire.Caller(stream.Context()), int(r.Count), r.To)
	return report(op, err, stream)
}

func (s *server) Undrain(ctx context.Context, _ *wire.Empty) (*wire.Empty, error) {
	return &wire.Empty{}, wire.EncodeFailure(s.drainer.Undrain(ctx, wire.Caller(ctx)))
}

func (s *server) Cancel(ctx context.Context, _ *wire.Empty) (*wire.Progress, error) {
	p, err := s.drainer.Cancel(ctx, wire.Caller(ctx))
	return encodeProgress(p), wire.EncodeFailure(err)
}

// report streams an operation's progress until it ends, or the caller leaves.
func report(op *drain.Operation, err error, stream grpc.ServerStreamingServer[wire.Progress]) error {
	if err != nil {
		return wire.EncodeFailure(err)
	}
	send := func() error { return stream.Send(encodeProgress(op.Progress())) }
	for {
		if err := send(); err != nil {
			return err
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-op.Done():
			if err := send(); err != nil {
				return err
			}
			if errors.Is(op.Err(), drain.ErrStopping) { // no verdict, so its caller should act as after a crash
				return status.Error(codes.Unavailable, op.Err().Error())
			}
			return wire.EncodeFailure(op.Err())
		}
	}
}

func encodeProgress(p drain.Progress) *wire.Progress {
	return &wire.Progress{
		Id: p.ID, WaitingFor: wire.EncodeReasons(p.WaitingFor), PassedOver: wire.EncodeReasons(p.PassedOver),
		Phase: wire.Progress_Phase(p.Phase), Moved: uint32(p.Moved), Remaining: uint32(p.Remaining), Aborted: uint32(p.Aborted), Seconds: p.Elapsed.Seconds(),
		Ended: uint32(p.Ended), Handshakes: uint32(p.Handshakes), Evicted: uint32(p.Evicted), Unconfirmed: uint32(p.Unconfirmed),
	}
}
