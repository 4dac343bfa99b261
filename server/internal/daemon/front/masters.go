package front

import (
	"context"
	"slices"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
)

// watchMasters lets one of several masters leave. A keepalived that hears no other keeps the VIPs until its front withdraws.
func (f *front) watchMasters(ctx context.Context) {
	pool := wire.NewFrontPool(f.Identity.Client, nil)
	defer pool.Close()
	isMaster := func(p fleet.Front) bool {
		ctx, cancel := context.WithTimeout(ctx, compareEvery)
		defer cancel()
		s, _ := pool.FrontStatus(ctx, p.Addr)
		return s.GetMaster() && routing.Announcement(s.GetAnnouncement()) > routing.Leaving
	}
	a := f.announcer
	every(ctx, compareEvery, func() {
		a.master.Store(a.holdsVIP())
		a.otherMaster.Store(a.master.Load() && a.state().Announced == routing.Leaving && slices.ContainsFunc(f.peers(), isMaster))
	})
}
