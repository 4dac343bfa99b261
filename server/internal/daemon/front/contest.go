package front

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/kernel/announce"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// yieldAhead is how long a front goes on yielding if its daemon stops.
const yieldAhead = 2 * time.Second

// contest carries out a [routing.Contest] whenever this front is a master that cannot hear a peer.
func (f *front) contest(ctx context.Context, pinger *datapath.Pinger) {
	a, vips := f.announcer, f.memo.Load().Layout.Singles()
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
	// follow claims the VIPs when it ceases to yield, since the router has heard nothing from here meanwhile.
	follow := func(next routing.Contest, claim bool) (claimed bool) {
		var err error
		if next.Yields() {
			err = f.path.Yield(yieldAhead)
		} else if c.Yields() {
			err, claim = f.path.Yield(0), true
		}
		c = next
		a.setYielding(c.Yields())
		if claimed = claim && claims.Allow(); claimed {
			err = errors.Join(err, announce.Claim(f.Link, vips))
		}
		if err != nil {
			failures.Do(func() { f.Log.Warn("could not settle with another master who has the VIPs", "error", err) })
		}
		return claimed
	}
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
			now := returned()
			if follow(c.After(f.path.Announcement(), now > before, now > 0)) {
				router, known = announce.Router(f.Link, vips[i]) // or that may have changed
			}
			before = now
		}
		follow(routing.Contest{}, false)
	})
}

func (a *announcer) setYielding(yields bool) {
	if a.yielding.Swap(yields) != yields && yields {
		a.log.Warn("the router sends clients to a master that keepalived cannot hear; leaving it the VIPs for now")
	}
}
