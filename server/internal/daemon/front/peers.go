package front

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

const (
	compareEvery = 500 * time.Millisecond
	comparedWith = 5 // peers, at most
	// Fronts notice a fault that they all share a moment apart, so one comparison changes nothing.
	changeAfter = 3

	// Silence is counted in pings, so a front that is short of CPU is slower to report it, never quicker.
	pingEvery    = 250 * time.Millisecond
	unheardAfter = 6
)

// view returns what this front can reach.
func (f *front) view() routing.View {
	seen, unheard := f.seen.Load(), f.unheardNames()
	return routing.View{
		HasStore: f.Store.Reachable(), Generation: string(seen.Generation), Changed: f.changed.Load(),
		Gates: int(f.gates.Load()), Unheard: len(unheard), Names: unheard,
	}
}

func (f *front) unheardNames() []string {
	names, _ := f.unheardGates.Load().([]string)
	return names
}

// countGates leaves out drained gateways, which may be off on purpose.
func (f *front) countGates(h failover.Hearing) {
	var all int64
	var missing []string
	var refused bool
	for _, g := range f.members().Gateways {
		if g.Life == fleet.Alive && g.Mode != fleet.Drained && g.Incarnation != fleet.NeverBooted {
			if all++; slices.Contains(h.Suspects, g.Peer) {
				missing = append(missing, g.Name)
			}
			refused = refused || slices.Contains(h.Refusing, g.Peer)
		}
	}
	f.gates.Store(all)
	f.unheardGates.Store(missing)
	f.unwelcome.Store(refused)
}

// compare finds out whether this front's trouble is its own. While it has none, it asks nobody.
func (f *front) compare(ctx context.Context) {
	pool := wire.NewFrontPool(f.Identity, nil)
	defer pool.Close()
	streak := 0
	every(ctx, compareEvery, func() {
		was, why := f.announcer.trouble(), ""
		if f.unwelcome.Load() { // no peer need confirm that, and new fronts would outvote the old
			why = "a gateway drops its packets, since that gateway's agent has yet to hear of it"
		} else if !f.view().Sound() {
			peers := f.peers()
			views := askViews(ctx, pool, peers[:min(len(peers), comparedWith)])
			why = routing.Trouble(f.view(), was != "", views, min(len(peers), comparedWith))
		}
		if streak++; (why == "") == (was == "") || streak >= changeAfter {
			streak = 0
			f.announcer.setTrouble(why)
		}
	})
}

// peers returns the other fronts that are not drained, beginning after this one, so that each is asked by as many.
func (f *front) peers() []fleet.Front {
	all := f.members().Fronts
	self := max(slices.IndexFunc(all, func(p fleet.Front) bool { return p.Name == f.Name }), 0)
	return slices.DeleteFunc(slices.Concat(all[self:], all[:self]), func(p fleet.Front) bool { return p.Name == f.Name || p.Mode == fleet.Drained })
}

func askViews(ctx context.Context, pool *wire.Pool, peers []fleet.Front) (views []routing.View) {
	for _, s := range askFronts(ctx, pool, peers) {
		views = append(views, routing.View{
			HasStore: s.HasStore, Generation: s.Generation, Changed: s.Changed, Gates: int(s.Gates), Unheard: int(s.UnheardGates), Names: s.UnheardNames,
		})
	}
	return views
}

// askFronts returns the answers that come in time.
func askFronts(ctx context.Context, pool *wire.Pool, peers []fleet.Front) []*wire.FrontStatus {
	ctx, cancel := context.WithTimeout(ctx, compareEvery)
	defer cancel()
	var asking sync.WaitGroup
	answers := make([]*wire.FrontStatus, len(peers))
	for i, p := range peers {
		asking.Go(func() { answers[i], _ = pool.FrontStatus(ctx, p.Addr) })
	}
	asking.Wait()
	return slices.DeleteFunc(answers, func(s *wire.FrontStatus) bool { return s == nil })
}

// pingPeers tells barriers and the detector which fronts' kernels this one cannot hear.
func (f *front) pingPeers(ctx context.Context, pinger *datapath.Pinger) {
	type silence struct{ answers, questions int } // in pings
	missed := map[fleet.Front]silence{}
	every(ctx, pingEvery, func() {
		askers, err := f.path.Askers()
		if err != nil {
			f.fail(err)
		}
		answers, before := pinger.Answers(), missed
		missed = map[fleet.Front]silence{}
		var unheard, silent []string
		for _, p := range f.peers() {
			var s silence
			if !slices.ContainsFunc(answers, func(a datapath.Answer) bool { return a.Addr == p.Addr }) {
				s.answers = before[p].answers + 1
			}
			if !slices.Contains(askers, p.Addr) {
				s.questions = before[p].questions + 1
			}
			if missed[p] = s; s.answers > unheardAfter {
				unheard = append(unheard, p.Name)
			}
			if min(s.answers, s.questions) > int(failover.UnheardAfter/pingEvery) {
				silent = append(silent, p.Name)
			}
			pinger.Ping(p.Addr)
		}
		f.missesPeer.Store(len(unheard) > 0 || f.members().HasStrayFront())
		f.silentPeers.Store(&silent)
		were := f.progress.get().Unheard
		f.progress.setUnheard(unheard)
		if slices.ContainsFunc(were, func(name string) bool { return !slices.Contains(unheard, name) }) {
			replace(f.peerBack, struct{}{})
		}
	})
}
