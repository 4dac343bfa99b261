package front

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

const (
	tellEvery = time.Second
	// tellAfter is how many times a daemon must fail to answer. One that is only restarting will read the store.
	tellAfter = 3
	// Claims go in small bursts, 25,000 a second.
	claimBurst, claimPause = 128, 5 * time.Millisecond
)

// tellWards sends this front's claims to the fronts that have no daemon, while a gateway is down.
// Nothing acknowledges them, so it sends them all, again and again.
func (f *front) tellWards(ctx context.Context, pinger *datapath.Pinger) {
	pool := wire.NewFrontPool(f.Identity.Client, nil)
	defer pool.Close()
	view := func(p fleet.Front) *routing.View {
		for _, v := range askViews(ctx, pool, []fleet.Front{p}) {
			return &v
		}
		return nil
	}
	var missed map[fleet.Front]int
	every(ctx, tellEvery, func() {
		before := missed
		if missed = nil; !routing.NeedsClaims(f.members()) {
			return
		}
		_, off := f.progress.get()
		missed = map[fleet.Front]int{}
		wards := routing.Wards(slices.DeleteFunc(f.peers(), func(p fleet.Front) bool { return slices.Contains(off, p.Name) }), view)
		for _, p := range wards {
			missed[p] = before[p] + 1
		}
		f.sendClaims(ctx, pinger, slices.DeleteFunc(wards, func(p fleet.Front) bool { return missed[p] < tellAfter }))
	})
}

func (f *front) sendClaims(ctx context.Context, pinger *datapath.Pinger, to []fleet.Front) {
	for b := range steering.Bucket(f.memo.Load().Layout.Buckets) {
		if len(to) == 0 || ctx.Err() != nil {
			return
		}
		if owner, epoch := f.path.Steering(b); owner.IsValid() {
			for _, p := range to {
				pinger.Claim(p.Addr, b, owner, epoch)
			}
		}
		if b%claimBurst == 0 {
			time.Sleep(claimPause)
		}
	}
}
