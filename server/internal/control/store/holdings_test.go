package store_test

import (
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestFrontsMostlyHearOnlyOfNewClaimsAndReadersSeeThemAll(t *testing.T) {
	e, gw1, _ := startFleet(t)
	await := e.follow()
	await(func(store.Update) bool { return true })
	h, updates, small := gw1.Holdings, 0, 0
	for epoch := steering.Epoch(2); epoch < 40; epoch++ { // which outgrows the log twice
		claim := steering.Claim{Bucket: h.Claims[0].Bucket, Epoch: epoch}
		h.Intents = []steering.Intent{{Claim: claim, Target: peer(2, 7)}}
		e.check(e.publish(gw1, h))
		h.Claims, h.Intents = append([]steering.Claim{claim}, h.Claims[1:]...), nil
		e.check(e.publish(gw1, h))

		latest := func(u store.Update) steering.Holdings { return u.Holdings[len(u.Holdings)-1] } // a watch that begins late gets both writes at once
		u := await(func(u store.Update) bool { updates++; return slices.Contains(latest(u).Claims, claim) })
		if latest(u).Len() == 1 {
			small++
		}
		if epoch%3 == 0 {
			gw1 = e.join(joinRequest(1, 7))
		}
		census, _, err := e.Census(e.ctx, buckets)
		e.check(err)
		loaded := e.follow()(func(store.Update) bool { return true })
		for _, got := range []steering.Holdings{gw1.Holdings, census.Holdings[0], loaded.Holdings[0]} {
			if got.Len() != h.Len() || !slices.Contains(got.Claims, claim) {
				t.Fatalf("read %+v, want %+v", got, h)
			}
		}
	}
	if updates > 38+2 || small < 38-2 {
		t.Errorf("38 new claims took %d updates, of which %d had that claim alone", updates, small)
	}
}

func TestAWriteThatChangesNothingStillStopsALateOne(t *testing.T) {
	e, stale, _ := startFleet(t)
	for range 40 {
		current := e.join(joinRequest(1, 7))
		e.check(e.publish(current, current.Holdings))
		e.expect(e.publish(stale, stale.Holdings), store.ErrConflict)
		e.expect(e.publish(stale, steering.Holdings{Owner: peer(1, 7)}), store.ErrConflict)
		stale = current
	}
}

func TestATargetAcknowledgesOnlyItsOwnCommits(t *testing.T) {
	e, gw1, _ := startFleet(t)
	h := gw1.Holdings
	h.Commits = []steering.Commit{{Target: peer(2, 7), ID: 1 << 63}, {Target: peer(3, 7), ID: 5}}
	e.check(e.publish(gw1, h))
	e.check(e.Acknowledge(e.ctx, h.Owner, peer(3, 7), buckets))
	got, err := e.Holdings(e.ctx, h.Owner, buckets)
	e.check(err)
	if !slices.Equal(got.Commits, h.Commits[:1]) || len(got.Claims) != len(h.Claims) {
		t.Errorf("read %+v", got)
	}
}
