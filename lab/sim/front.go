package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A front is a [steering.Table] that hears of claims late and in any order.
// Its daemon runs a real failure detector (detector.go).
type front struct {
	*world
	index   int
	home    *machine // the gateway whose host it shares, if any
	table   []steerage
	pending []int64 // the revisions on their way
	behind  bool    // it has missed some, and will read everything afresh

	// The store as its daemon last saw it.
	members    fleet.Members
	generation int
	refused    map[netip.Addr]steering.Peer // in the kernel, which needs no daemon
	barred     []steering.Peer              // likewise

	planner      *planner
	detector     *failover.Detector
	last         failover.Evidence
	answers      []failover.Answer
	suspiciousAt time.Duration // when it last found a gateway silent

	reportedUntil time.Duration // no death can go without it

	daemonUntil time.Duration // its daemon is down until then
	storeUntil  time.Duration // it is cut off from the store
	cutUntil    time.Duration // and from everybody
}

type steerage struct {
	owner netip.Addr
	epoch steering.Epoch
}

func (f *front) String() string { return fmt.Sprint("front", f.index+1) }

func (f *front) Steering(b steering.Bucket) (netip.Addr, steering.Epoch) {
	return f.table[b].owner, f.table[b].epoch
}

func (f *front) Steer(b steering.Bucket, owner netip.Addr, e steering.Epoch) {
	f.table[b] = steerage{owner, e}
}

func (f *front) storeBackAt() time.Duration { return max(f.daemonUntil, f.storeUntil, f.cutUntil) }

func (f *front) isCut() bool { return f.now < f.cutUntil }

func (f *front) vouches(m *machine) bool {
	_, refused := f.refused[m.addr]
	return !refused
}

// sure is liveness/standing.h. The routers here use every front that is not cut off. The word of the only front is that of all.
func (f *front) sure() bool {
	return f.now < f.reportedUntil || f.cutUntil == 0 || f.now > f.cutUntil+failover.LateAnswer || len(f.fronts) == 1
}

// see never vouches again for an incarnation that it has refused, though the store forgets.
func (f *front) see(members fleet.Members) {
	before := f.members
	f.members, f.generation = members, f.store.generation
	f.planner.see(f.store.view())
	for _, p := range members.Barred() {
		f.barred = append(without(f.barred, p), p)
	}
	for _, g := range members.Gateways {
		if was, _ := before.At(g.Addr); was.Peer != g.Peer || was.Mode == fleet.Drained && g.Mode != fleet.Drained {
			f.machineAt(g.Addr).countedFrom = f.now
		}
		switch was, refused := f.refused[g.Addr]; {
		case g.Life != fleet.Alive && (!refused || g.Incarnation != fleet.Missing):
			f.refused[g.Addr] = g.Peer
		case g.Life == fleet.Alive && refused && g.Incarnation != fleet.Missing && was != g.Peer:
			delete(f.refused, g.Addr)
		}
	}
	f.keepDead()
}

// notify tells f of a revision, with the holdings that it changed, if any.
func (f *front) notify(h steering.Holdings, revision int64) {
	f.pending = append(f.pending, revision)
	f.after(f.between(0, f.skew), func() {
		if f.pending = without(f.pending, revision); f.now >= f.storeBackAt() && !f.behind {
			f.apply(h)
		} else if !f.behind {
			f.behind = true
			f.catchUp()
		}
	})
}

func (f *front) apply(h steering.Holdings) {
	if f.plant.claims != nil {
		h = f.plant.claims(f, h)
	}
	steering.Merge(f, h)
	f.see(f.store.members)
}

func (f *front) catchUp() {
	f.after(max(f.storeBackAt()-f.now, f.store.downUntil-f.now, 0)+f.between(0, f.skew), func() {
		if f.now < max(f.storeBackAt(), f.store.downUntil) {
			f.catchUp()
			return
		}
		f.behind = false
		f.apply(steering.Holdings{})
		for _, h := range f.store.holdings {
			f.apply(h)
		}
	})
}

// passedOver reports whether a barrier of h's may have gone without f. Such a front costs retransmissions when it returns.
func (f *front) passedOver(h *host) bool {
	return f.behind || f.cutUntil > h.agent.drainingSince && h.agent.drainingSince != 0
}

// frontsHaveReached is a barrier. It passes over a front that nobody hears, if it can ask another.
func (w *world) frontsHaveReached(revision int64) bool {
	stale := func(f *front) bool {
		return !f.isCut() && (f.behind || f.now < f.storeBackAt() || len(f.pending) > 0 && f.pending[0] <= revision)
	}
	return !slices.ContainsFunc(w.fronts, stale) && slices.ContainsFunc(w.fronts, func(f *front) bool { return !f.isCut() })
}
