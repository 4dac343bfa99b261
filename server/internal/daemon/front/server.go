package front

import (
	"context"
	"net"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A server answers operators and other fronts.
type server struct {
	wire.UnimplementedFrontServer
	announcer *announcer
	members   func() fleet.Members
}

func (s server) Status(context.Context, *wire.Empty) (*wire.FrontStatus, error) {
	a, view := s.announcer.state(), s.announcer.view()
	return &wire.FrontStatus{
		Announcement: uint32(a.Announced), Trouble: s.announcer.trouble(), IdleNs: int64(a.Idle), Loaded: a.Loaded, Boot: s.announcer.boot,
		HasStore: view.HasStore, Generation: view.Generation, Changed: view.Changed,
		Gates: uint32(view.Gates), UnheardGates: uint32(view.Unheard), ClockNs: time.Now().UnixNano(),
		Build: wire.ThisBuild(s.members().Versions), Master: s.announcer.master.Load() && !s.announcer.yielding.Load(),
	}, nil
}

func (s server) Leave(ctx context.Context, r *wire.LeaveRequest) (*wire.FrontStatus, error) {
	s.announcer.leave(store.Revision{Generation: store.Generation(r.Generation), Number: r.Revision})
	return s.Status(ctx, nil)
}

func (f *front) serve(ctx context.Context, ln net.Listener) error {
	s := wire.NewServer(f.Identity.Server())
	wire.RegisterFrontServer(s, server{announcer: f.announcer, members: f.members})
	defer context.AfterFunc(ctx, s.Stop)()
	if err := s.Serve(ln); ctx.Err() == nil {
		return err
	}
	return ctx.Err()
}
