package front

import (
	"context"
	"slices"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/kernel/announce"
)

// watchMasters lets one of several masters leave. A keepalived that hears no other keeps the VIPs until its front withdraws.
// It goes on claiming them too, perhaps always just after the others do, so a master that stays claims them more often.
func (f *front) watchMasters(ctx context.Context) {
	pool := wire.NewFrontPool(f.Identity, nil)
	defer pool.Close()
	// asMaster returns what a peer announces if it says that it is a master, and otherwise Withdrawn.
	asMaster := func(p fleet.Front) routing.Announcement {
		ctx, cancel := context.WithTimeout(ctx, compareEvery)
		defer cancel()
		if s, _ := pool.FrontStatus(ctx, p.Addr); s.GetMaster() {
			return routing.Announcement(s.GetAnnouncement())
		}
		return routing.Withdrawn
	}
	a := f.announcer
	every(ctx, compareEvery, func() {
		f.noteHolds()
		master, own := a.holdsVIP(), a.state().Announced
		a.master.Store(master)
		relief := func(p fleet.Front) bool { return asMaster(p).Relieves(own) }
		a.otherMaster.Store(master && own == routing.Leaving && slices.ContainsFunc(f.peers(), relief))
		relieved := func(p fleet.Front) bool { return p.Mode == fleet.Draining && own.Relieves(asMaster(p)) }
		if master && slices.ContainsFunc(f.peers(), relieved) {
			if err := announce.Claim(f.Link, f.memo.Load().Layout.Singles()); err != nil {
				f.Log.Warn("could not take the VIPs from a master that is being drained", "error", err)
			}
		}
	})
}
