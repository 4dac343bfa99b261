package front

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/core/version"
	"github.com/tidewater/relay/server/internal/kernel/announce"
)

// awaitRelief finds out, while this front is leaving, whether another has taken its place.
func (f *front) awaitRelief(ctx context.Context) {
	pool := wire.NewFrontPool(f.Identity, nil)
	defer pool.Close()
	a := f.announcer
	var held []string
	proven := newProof()
	every(ctx, 2*reviewEvery, func() {
		s := a.state()
		if s.Announced != routing.Leaving {
			held = f.holds()
		}
		if s.Announced != routing.Leaving || s.Idle < routing.Quiet/2 {
			a.needed.Store(new("it has yet to ask the other fronts"))
			if proven.tries > 0 {
				proven = newProof()
			}
			return
		}
		off := f.progress.get().Unheard
		heard := slices.DeleteFunc(f.peers(), func(p fleet.Front) bool { return slices.Contains(off, p.Name) })
		if f.members().Versions.Wire >= version.WireWithRelief {
			if why := f.doubtRoutes(ctx, pool, heard, proven, len(held) > 0); why != "" {
				a.needed.Store(&why)
				return
			}
			s = a.state()
		}
		// Nothing relies on a front that no client has reached, as in a fleet that has no routers yet.
		if counters, err := f.path.Counters(); err == nil && counters["steered_to_owner"] == 0 && len(held) == 0 {
			a.needed.Store(nil)
			return
		}
		var peers []routing.Relief
		for _, p := range askFronts(ctx, pool, heard) {
			peers = append(peers, routing.Relief{Announced: routing.Announcement(p.Announcement), Idle: time.Duration(p.IdleNs), Master: p.Master, Holds: p.Holds})
		}
		a.needed.Store(new(routing.Needed(s.Idle, held, peers)))
	})
}

func (a *announcer) whyNeeded() string {
	if why := a.needed.Load(); why != nil {
		return *why
	}
	return ""
}

// noteHolds looks at what keepalived has put on the link.
func (f *front) noteHolds() {
	var holds []string
	for _, addr := range announce.Held(f.Link, f.memo.Load().Layout.Prefixes()) {
		holds = append(holds, addr.String())
	}
	f.held.Store(holds)
}

func (f *front) holds() []string {
	holds, _ := f.held.Load().([]string)
	return holds
}
