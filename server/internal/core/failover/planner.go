package failover

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	// The pause between one census and the next doubles for as long as nothing changes.
	shortestPause, longestPause = 200 * time.Millisecond, 2 * time.Second
	// Each planner leaves the one before it this long to act. From the fifth on they wait alike.
	betweenPlanners, longestTurn = 500 * time.Millisecond, 2 * time.Second
	// Should no planner act, as when all are stopped or of an earlier release, the other daemons do, a few at a time.
	lastResort, betweenOthers = 6 * time.Second, time.Second / placement.PlanningAgents
	// successorsTime is how long the shares are kept for their successors, while none is taken.
	successorsTime = 3 * time.Second
)

// A Planner says when its daemon should read a census, and act on it. A census is megabytes in a large fleet, so
// it first glances at the store, and does nothing if another planner is at work or has finished. That only saves
// work: any number may plan at once, since the store refuses a share that another plan has overtaken.
//
//	See ─> Due ─> Glanced ─> Read ─> Reading.Plan ─> Planned
//	              a Question ──┘
type Planner struct {
	self  placement.Daemon
	view  View
	marks []mark

	dueAt     time.Duration // for the first planner
	failedAt  time.Duration // of the latest death
	pause     time.Duration
	busy      int64 // the last revision at which it knew some planner to be at work
	announced int64
	leads     bool // it made the last writes, and has yet to finish, so those before it have had their turns

	untaken   uint64 // the digest of the shares that were waiting in the last census
	untakenAt time.Duration
}

// A mark is a gateway's being unheard or bypassed, as this daemon first saw it.
type mark struct {
	gateway  fleet.Gateway
	silenced time.Duration // by when its proof for resets has surely run out
	looked   bool
}

func isMarked(g fleet.Gateway) bool { return g.Unheard != 0 || g.Bypassed != 0 }

func (k mark) is(g fleet.Gateway) bool {
	return g.Peer == k.gateway.Peer && g.Unheard == k.gateway.Unheard && g.Bypassed == k.gateway.Bypassed
}

// NewPlanner returns one that waits for its first View.
func NewPlanner(self placement.Daemon) *Planner {
	return &Planner{self: self, dueAt: Never, pause: shortestPause}
}

// Recall takes the marks that an earlier daemon saw, which spares waiting for those afresh.
func (p *Planner) Recall(now time.Duration, v View) {
	p.noteMarks(now, v)
	p.view.Generation = v.Generation
}

// See takes what the store's watch says.
func (p *Planner) See(now time.Duration, v View) {
	before := p.view
	p.noteMarks(now, v)
	if p.view, p.pause = v, shortestPause; before.Generation != v.Generation {
		p.busy, p.announced, p.leads = 0, 0, false
	}
	if p.dueAt != Never {
		p.dueBy(now + shortestPause) // some gateway may have become fit to inherit
	}
	if len(before.Members.Gateways) == 0 || before.Generation != v.Generation || v.Stage != fleet.Whole {
		p.dueBy(now)
	}
	for _, dead := range v.Members.DeadSince(before.Members) {
		// A roll reboots every gateway, and the drained seldom leave anything.
		was, _ := before.Members.At(dead.Addr)
		is, _ := v.Members.At(dead.Addr)
		if was.Mode != fleet.Drained || is.Mode != fleet.Drained {
			p.dueAt, p.failedAt = min(p.dueAt, now), max(p.failedAt, now)
		} else if p.dueAt > now && p.turn() < lastResort {
			p.dueBy(now)
		}
	}
}

func (p *Planner) noteMarks(now time.Duration, v View) {
	known := p.marks
	if p.marks = nil; p.view.Generation != v.Generation {
		known = nil
	}
	for _, g := range v.Members.Gateways {
		if !isMarked(g) {
			continue
		} else if i := slices.IndexFunc(known, func(k mark) bool { return k.is(g) }); i >= 0 {
			p.marks = append(p.marks, known[i])
		} else {
			p.marks = append(p.marks, mark{gateway: g, silenced: now - v.Age + ProofOver, looked: g.Mode == fleet.Drained})
		}
	}
}

func (p *Planner) dueBy(at time.Duration) { p.dueAt = min(p.dueAt, at) }

// turn is how long it leaves the work to others.
func (p *Planner) turn() time.Duration {
	switch place, plans := placement.Place(p.view.Members, p.self); {
	case p.leads:
		return 0
	case plans:
		return min(time.Duration(place)*betweenPlanners, longestTurn)
	default:
		return lastResort + time.Duration(place+1)*betweenOthers
	}
}

// Generation is that of the store which it may read and write. It is empty until its first View.
func (p *Planner) Generation() string {
	if len(p.view.Members.Gateways) == 0 {
		return ""
	}
	return p.view.Generation
}

// NextAt returns when it is next due, which may be [Never].
func (p *Planner) NextAt() time.Duration {
	at, latest := p.dueAt, p.failedAt
	for _, k := range p.marks {
		if !k.looked {
			at, latest = min(at, k.silenced), max(latest, k.silenced)
		}
	}
	if at == Never || p.Generation() == "" || !p.view.hasCensus() {
		return Never
	}
	turn := p.turn()
	if turn == 0 {
		return at
	}
	// A later failure gives the others their turns afresh, but failures that keep coming do not put it off for ever.
	return min(max(at, latest), at+turn+ProofOver) + turn
}

// Due reports whether to glance at the store now. [Planner.Glanced] or [Planner.Failed] must then follow.
func (p *Planner) Due(now time.Duration) bool {
	if now < p.NextAt() {
		return false
	}
	p.begin(now)
	return true
}

func (p *Planner) begin(now time.Duration) {
	p.dueAt = Never
	for i, k := range p.marks {
		p.marks[i].looked = k.looked || now >= k.silenced
	}
}

// A Glance is what the store says of the planners' work, without a census.
type Glance struct {
	// FailedAt is the revision of the last change to the stage, or to a gateway for which [NeedsPlan] holds.
	FailedAt int64
	// SettledAt is that of the last census which left nothing to do. It is [Unsettled] if a later one did leave something.
	SettledAt int64
	// BusyAt is that of the last write by any planner.
	BusyAt int64
}

// Unsettled is below every revision.
const Unsettled = -1

// NeedsPlan reports whether an owner of stored holdings has failed. g is the gateway at its address.
func NeedsPlan(m fleet.Members, g fleet.Gateway, owner steering.Peer) bool {
	return isMarked(g) && g.Mode != fleet.Drained || (g.Peer != owner || g.Down()) && m.IsDead(owner)
}

// Glanced reports whether to read a census.
func (p *Planner) Glanced(now time.Duration, g Glance) bool {
	p.leads = p.leads && g.BusyAt <= p.busy && g.SettledAt < g.FailedAt
	if g.SettledAt >= g.FailedAt {
		return false
	}
	if g.BusyAt > max(p.busy, g.FailedAt) && p.turn() > 0 {
		p.busy = g.BusyAt
		p.dueBy(now)
		return false
	}
	return true
}

// Announces reports whether to tell the others before it reads the census that g calls for, which may take longer than they wait.
// It does so once for each failure, and the first planner only if none has, so one that is stuck cannot keep them waiting.
func (p *Planner) Announces(g Glance) bool {
	return g.BusyAt < g.FailedAt || p.announced < g.FailedAt && p.turn() > 0
}

// Announced takes the revision at which it did.
func (p *Planner) Announced(revision int64) { p.announced, p.busy = revision, max(p.busy, revision) }

// Read comes before a census, whether that is due or a gateway has asked. [Planner.Planned] or [Planner.Failed] must follow.
func (p *Planner) Read(now time.Duration, buckets uint32) Reading {
	p.begin(now)
	r := Reading{buckets: buckets}
	for _, k := range p.marks {
		if now >= k.silenced {
			r.silenced = append(r.silenced, k)
		}
	}
	if now >= p.untakenAt+successorsTime {
		r.overdue = p.untaken
	}
	return r
}

// Planned takes a plan that has been tried, and the revision of its report, or zero if it made none.
func (p *Planner) Planned(now time.Duration, plan *Plan, reported int64) {
	p.leads = !plan.settled && reported != 0 && (p.leads || plan.HasWrites())
	if plan.untaken != p.untaken {
		p.untaken, p.untakenAt, p.pause = plan.untaken, now, shortestPause
	}
	if p.busy = max(p.busy, reported); !plan.settled || reported == 0 && plan.HasWrites() {
		p.Failed(now)
	}
	if overdueAt := p.untakenAt + successorsTime; p.untaken != 0 && now < overdueAt {
		p.dueBy(overdueAt - p.turn())
	}
}

// Failed has it try again after a pause.
func (p *Planner) Failed(now time.Duration) {
	p.dueBy(now + p.pause)
	p.pause = min(2*p.pause, longestPause)
}
