package drain

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/pace"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	// lookInterval is how often an evictor asks what is in the way.
	lookInterval = 250 * time.Millisecond
	// keptGrace is how long an application may keep a connection that it could hand off. It ends just before a drain would give up.
	keptGrace = stallTimeout - 5*time.Second
	// evictBurst is how far behind its rate an evictor may fall, and still catch up.
	evictBurst = 10 * time.Millisecond
)

// evictTerms are what the requests for a drain have said of eviction, taken together.
type evictTerms struct {
	gap   time.Duration // between evictions; zero if there may be none
	with  []string      // the gateways that share that rate
	limit time.Duration // of the request that must be done first, if any must
	end   time.Time     // of that limit
}

func (t evictTerms) and(r Request) evictTerms {
	if r.Evict > 0 {
		t.gap, t.with = time.Second/time.Duration(r.Evict), r.With
	}
	if limit := cmp.Or(r.Deadline, r.Within); limit > 0 && (t.limit == 0 || limit < time.Until(t.end)) {
		t.limit, t.end = limit, time.Now().Add(limit)
	}
	return t
}

// An evictor ends the stragglers that cannot move, once they have had time to end by themselves.
type evictor struct {
	evictTerms
	look          func() Inventory
	since         map[steering.Flow]time.Time // when each was first found unable to move
	due           []steering.Flow
	obstacles     map[steering.Flow]handoff.Obstacle // at the last look
	ended         map[steering.Flow]bool
	looked, next  time.Time
	unclosedSince time.Time
	sharers, turn int64 // how many gateways share the rate, and this one's place among them
}

// evict does what is due. It waits until no bucket is left, so that no client can come back here.
func (op *Operation) evict(ctx context.Context, e *evictor, s State) {
	op.mu.Lock()
	e.evictTerms = op.evictTerms
	op.mu.Unlock()
	if e.gap > 0 && len(s.Unclosed) > 0 {
		e.unclosedSince = cmp.Or(e.unclosedSince, time.Now())
		if grace, _ := e.graces(); time.Since(e.unclosedSince) >= grace { // no client is reset, so no rate applies
			op.evicted.Add(int64(op.gateway.GiveUpUnclosed()))
		}
	}
	if e.gap == 0 || s.Buckets > 0 || s.Stragglers == 0 {
		return
	}
	if time.Since(e.looked) > lookInterval {
		if op.shareRate(e); e.look != nil {
			e.findDue(e.look())
		}
		// A new one each time, since each shows only the requests that are older than itself.
		e.look, e.looked = op.gateway.Inventories(ctx), time.Now()
	}
	now := time.Now()
	if now.Sub(e.next) > evictBurst {
		e.next = now
	}
	for ; len(e.due) > 0 && !e.next.After(now) && ctx.Err() == nil; e.due = e.due[1:] {
		f, evict := e.due[0], op.gateway.Evict
		if e.obstacles[f].MayHaveEnded() { // an open one may yet move
			evict = op.gateway.EvictEnded
		}
		if evict(f) && !e.ended[f] { // a pair may need a second call, for its leg
			e.ended[f] = true
			op.evicted.Add(1)
			e.next = e.turnFrom(e.next.Add(e.gap))
		}
	}
}

// shareRate counts the gateways of the same command that are not yet empty.
func (op *Operation) shareRate(e *evictor) {
	if e.sharers, e.turn = 1, 0; len(e.with) < 2 {
		return
	}
	for _, g := range op.gateway.Known() {
		if g.Mode != fleet.Drained && g.Life != fleet.Dead && slices.Contains(e.with, g.Name) {
			if e.sharers++; g.Addr.Less(op.self) {
				e.turn++
			}
		}
	}
}

// turnFrom returns this gateway's first turn from then on. Turns go by the clock, so they need no messages.
// Clocks that disagree only bunch them: the rate holds all the same.
func (e *evictor) turnFrom(t time.Time) time.Time {
	if e.sharers == 1 {
		return t
	}
	round := e.sharers * int64(e.gap)
	return t.Add(time.Duration((e.turn*int64(e.gap) + round - t.UnixNano()%round) % round))
}

// findDue puts first those that can never move.
func (e *evictor) findDue(inv Inventory) {
	now, was := time.Now(), e.since
	e.obstacles = inv.Obstacles
	if len(e.due) == 0 && now.After(e.next) {
		e.next = e.turnFrom(now)
	}
	var pinned, kept []steering.Flow
	if e.since = map[steering.Flow]time.Time{}; e.ended == nil {
		e.ended = map[steering.Flow]bool{}
	}
	for flow, o := range inv.Obstacles {
		// One that waits for a slow worker or for its target could move, so it is neither, however long that takes.
		switch code, allAnswer := o.Why.Code, len(inv.Absent) == 0; {
		case inv.Delivering[flow]: // its client may have left, and would never know of the loss
			continue
		case o.Declined && allAnswer && o.Why.Text != workerlink.Staying, !o.Tried && code == reason.Busy, o.MayHaveEnded() && allAnswer:
			kept = append(kept, flow)
		case !o.Tried && (code == reason.NotOptedIn || code == reason.Other || code == reason.Socket),
			o.Why == handoff.Unattended && allAnswer && slices.Contains(inv.OpenPorts, flow.Service.Port()):
			pinned = append(pinned, flow)
		default:
			continue
		}
		e.since[flow] = cmp.Or(was[flow], now)
	}
	pinnedFor, keptFor := e.graces()
	after := func(grace time.Duration, flows []steering.Flow) []steering.Flow {
		return slices.DeleteFunc(flows, func(f steering.Flow) bool { return now.Sub(e.since[f]) < grace })
	}
	e.due = append(after(pinnedFor, pinned), after(keptFor, kept)...)
}

// graces says how long a connection has to end. One that is only kept may yet move, so it has all the time that can be spared.
func (e *evictor) graces() (pinned, kept time.Duration) {
	if e.limit == 0 {
		return stationaryGrace, keptGrace
	}
	needed := time.Duration(int64(len(e.since))*e.sharers)*e.gap + min(2*pace.ForFronts, e.limit/4)
	if needed > time.Until(e.end)*9/10 { // for now: most of those may be requests that are about to end
		return 0, min(keptGrace, e.limit/5)
	}
	return min(stationaryGrace, e.limit/5), e.limit
}
