package front

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/kernel/announce"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// contest carries out a [routing.Contest] whenever this front is a master that cannot hear a peer.
func (f *front) contest(ctx context.Context, pinger *datapath.Pinger) {
	a, vips := f.announcer, f.memo.Load().Layout.VIPs
	i := slices.IndexFunc(vips, netip.Addr.Is4)
	if i < 0 {
		return
	}
	returned := func() uint64 {
		counters, _ := f.path.Counters() // if that fails, none has ever come back
		return counters["questions_returned"]
	}
	claims, failures := rate.NewLimiter(1, 4), rate.Sometimes{Interval: time.Minute} // the rival may be preferred too
	var c routing.Contest
	asks := func() bool { return f.missesPeer.Load() && c.Asks(f.path.Announcement(), a.master.Load()) }
	every(ctx, compareEvery, func() {
		if !asks() {
			return
		}
		router, known := announce.Router(f.Link, vips[i])
		for before := returned(); known && asks(); {
			pinger.AskWhoServes(vips[i], router)
			if time.Sleep(routing.AskEvery); ctx.Err() != nil {
				return
			}
			now, claim := returned(), false
			c, claim = c.After(f.path.Announcement(), now > before, now > 0)
			before = now
			a.setYielding(c.Yields())
			if claim && claims.Allow() {
				if err := announce.Claim(f.Link, vips); err != nil {
					failures.Do(func() { f.Log.Warn("could not claim the VIPs back from another master", "error", err) })
				}
				router, known = announce.Router(f.Link, vips[i]) // or that may have changed
			}
		}
		c = routing.Contest{}
		a.setYielding(false)
	})
}

func (a *announcer) setYielding(yields bool) {
	if a.yielding.Swap(yields) != yields && yields {
		a.log.Warn("the router sends clients to a master that keepalived cannot hear; leaving it the VIPs for now")
	}
}
