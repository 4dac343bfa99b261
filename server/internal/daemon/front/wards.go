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
	// Claims go in small bursts, about 100,000 a second.
	claimBurst, claimPause = 128, time.Millisecond
)

// tellWards sends this front's claims to the fronts that have no daemon or no store, from when a gateway is lost or draining until
// they have both. Nothing acknowledges them, so it sends them all, again and again. members are those that it last knew.
func (f *front) tellWards(ctx context.Context, pinger *datapath.Pinger, members fleet.Members) {
	pool := wire.NewFrontPool(f.Identity, nil)
	defer pool.Close()
	var missed map[fleet.Front]int // it has every ward
	begun := false                 // until then, a gateway may have been lost that it has not heard of
	everyOrWhen(ctx, tellEvery, f.peerBack, func() {
		before, was := missed, members
		if members = f.members(); begun && len(before) == 0 && !routing.NeedsClaims(was, members) {
			return
		}
		begun = f.table.position().Number > 0
		off := f.progress.get().Unheard
		wards, later := routing.Wards(f.view(), f.peers(), func(p fleet.Front) *routing.View {
			if !slices.Contains(off, p.Name) {
				for _, v := range askViews(ctx, pool, []fleet.Front{p}) {
					return &v
				}
			}
			return nil
		})
		missed = map[fleet.Front]int{}
		for _, p := range later {
			missed[p] = 0
		}
		for _, p := range wards {
			missed[p] = missedAgain(before[p], slices.Contains(off, p.Name))
		}
		if wards = slices.DeleteFunc(wards, func(p fleet.Front) bool { return missed[p] < tellAfter }); len(wards) > 0 {
			f.sendClaims(ctx, pinger, f.history.toTell(f.memo.Load().Layout.Buckets), wards)
		}
	})
}

// missedAgain counts a call that a ward has not answered. One that is off may come back as it was, and is then told at once.
func missedAgain(missed int, off bool) int {
	if off {
		return tellAfter - 1
	}
	return missed + 1
}

func (f *front) sendClaims(ctx context.Context, pinger *datapath.Pinger, buckets []steering.Bucket, to []fleet.Front) {
	for i, b := range buckets {
		if ctx.Err() != nil {
			return
		}
		if owner, epoch := f.path.Steering(b); owner.IsValid() {
			for _, p := range to {
				pinger.Claim(p.Addr, p.ClaimKey, b, owner, epoch)
			}
		}
		if i%claimBurst == 0 {
			time.Sleep(claimPause)
		}
	}
}
