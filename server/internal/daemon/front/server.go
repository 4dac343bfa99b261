package front

import (
	"context"
	"net"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
)

// A server answers operators and other fronts.
type server struct {
	wire.UnimplementedFrontServer
	announcer *announcer
	members   func() fleet.Members
	hearing   func() *failover.Hearing
	holds     func() []string
}

func (s server) Status(context.Context, *wire.Empty) (*wire.FrontStatus, error) {
	a, view := s.announcer.state(), s.announcer.view()
	return &wire.FrontStatus{
		Announcement: uint32(a.Announced), Trouble: s.announcer.trouble(), IdleNs: int64(a.Idle), Loaded: a.Loaded, Boot: s.announcer.boot,
		HasStore: view.HasStore, Generation: view.Generation, Changed: view.Changed,
		Gates: uint32(view.Gates), UnheardGates: uint32(view.Unheard), UnheardNames: view.Names, ClockNs: time.Now().UnixNano(),
		Build: wire.ThisBuild(s.members()), Master: s.announcer.master.Load() && !s.announcer.yielding.Load(),
		Unconfirmed: s.hearing().Unconfirmed, Holds: s.holds(), Needed: s.announcer.whyNeeded(),
	}, nil
}

func (s server) Leave(ctx context.Context, r *wire.LeaveRequest) (*wire.FrontStatus, error) {
	s.announcer.leave(store.Revision{Generation: store.Generation(r.Generation), Number: r.Revision})
	return s.Status(ctx, nil)
}

func (f *front) serve(ctx context.Context, ln net.Listener) error {
	s := wire.NewServer(f.Identity, f.Addr)
	wire.RegisterFrontServer(s, server{announcer: f.announcer, members: f.members, hearing: f.hearing.Load, holds: f.holds})
	wire.RegisterPlannerServer(s, f.planner)
	wire.RegisterReliefServer(s, reliefServer{link: f.Link, announcer: f.announcer, lastHops: f.lastHops})
	wire.RegisterHostServer(s, f.orders)
	defer context.AfterFunc(ctx, s.Stop)()
	if err := s.Serve(ln); ctx.Err() == nil {
		return err
	}
	return ctx.Err()
}

// mode goes by its announcement if it has restarted without the store, since it can be drained all the same.
func (f *front) mode() fleet.Mode {
	s := f.announcer.state()
	if s.Mode == "" && s.Announced >= routing.Standby {
		return fleet.Serving
	} else if s.Mode == "" && f.memo.Load().Loaded {
		return fleet.Draining
	}
	return s.Mode
}

func (f *front) undrain(ctx context.Context) error {
	all, err := f.Store.Fronts(ctx)
	if err != nil {
		return err
	}
	return all.Undrain(ctx, f.Name)
}
