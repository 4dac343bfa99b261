// Package planner runs a [failover.Planner] in a front's daemon or an agent, and carries gateways' questions to
// one. Every daemon has one, and nearly all of them never read a census.
//
//	the store's watch ─> See ─┐
//	Review, here or called ───┴─> Run: glance, census, plan, writes, answers
package planner

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
)

// A Planner is safe for concurrent use.
type Planner struct {
	wire.UnimplementedPlannerServer
	self    placement.Daemon
	store   *store.Store
	buckets uint32
	log     *slog.Logger
	born    time.Time
	wakeUp  chan struct{}

	mu       sync.Mutex
	machine  *failover.Planner
	waiting  []*question
	censuses uint64
}

type question struct {
	failover.Review
	asker  context.Context
	answer failover.Reviewed
	done   chan error
}

var errOtherGeneration = errors.New("the planner has not seen that generation of the store")

// New returns a planner that does nothing until it is run, and has seen the fleet.
func New(self placement.Daemon, s *store.Store, buckets uint32, log *slog.Logger) *Planner {
	return &Planner{self: self, store: s, buckets: buckets, log: log, born: time.Now(), wakeUp: make(chan struct{}, 1), machine: failover.NewPlanner(self)}
}

func (p *Planner) with(f func(now time.Duration)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f(time.Since(p.born))
}

// Recall takes the fleet as an earlier daemon knew it.
func (p *Planner) Recall(v failover.View) {
	p.with(func(now time.Duration) { p.machine.Recall(now, v) })
}

// See takes news of the members. The daemon must have reminded that generation of the store.
func (p *Planner) See(u store.Update) {
	p.with(func(now time.Duration) {
		p.machine.See(now, failover.View{Generation: string(u.Generation), Stage: u.Stage, Members: u.Members})
	})
	p.wake()
}

var censusesMetric = monitor.Describe("relay_censuses_total", "How often this daemon has read every gateway's holdings, as a planner.")

// Sample adds its metrics.
func (p *Planner) Sample(s *monitor.Sample) { s.Counter(censusesMetric, p.Censuses()) }

// Censuses returns how many it has read.
func (p *Planner) Censuses() (n uint64) {
	p.with(func(time.Duration) { n = p.censuses })
	return n
}

func (p *Planner) wake() {
	select {
	case p.wakeUp <- struct{}{}:
	default:
	}
}

// answer waits for the next census, which all who ask meanwhile share.
func (p *Planner) answer(ctx context.Context, r failover.Review) (failover.Reviewed, error) {
	q := &question{Review: r, asker: ctx, done: make(chan error, 1)}
	p.with(func(time.Duration) { p.waiting = append(p.waiting, q) })
	p.wake()
	select {
	case err := <-q.done:
		return q.answer, err
	case <-ctx.Done():
		return failover.Reviewed{}, ctx.Err()
	}
}

// Run returns when ctx ends.
func (p *Planner) Run(ctx context.Context) {
	for ctx.Err() == nil {
		var asked, due bool
		var wait time.Duration
		var s *store.Store
		p.with(func(now time.Duration) {
			if asked, s = len(p.waiting) > 0, p.store.In(store.Generation(p.machine.Generation())); !asked {
				due, wait = p.machine.Due(now), min(p.machine.NextAt(), now+time.Hour)-now
			}
		})
		if asked || due && p.glance(ctx, s) {
			p.plan(ctx)
		} else if !due {
			select {
			case <-ctx.Done():
			case <-p.wakeUp:
			case <-time.After(wait):
			}
		}
	}
}

// glance reports whether a census is needed. The daemon's follower reports trouble with the store.
func (p *Planner) glance(ctx context.Context, s *store.Store) (needed bool) {
	g, err := s.Glance(ctx)
	var announces bool
	p.with(func(now time.Duration) {
		if err != nil {
			p.machine.Failed(now)
		} else {
			needed = p.machine.Glanced(now, g)
			announces = needed && p.machine.Announces(g)
		}
	})
	if !announces {
		return needed
	}
	revision, err := s.Announce(ctx, g) // if that fails, others may read a census too
	if errors.Is(err, store.ErrConflict) {
		return p.glance(ctx, s)
	}
	p.with(func(time.Duration) { p.machine.Announced(revision) })
	return true
}

func (p *Planner) plan(ctx context.Context) {
	var asked []*question
	var generation string
	var reading failover.Reading
	p.with(func(now time.Duration) {
		asked, p.waiting, generation, reading = p.waiting, nil, p.machine.Generation(), p.machine.Read(now, p.buckets)
	})
	var reviews []failover.Review
	asked = slices.DeleteFunc(asked, func(q *question) bool {
		if q.asker.Err() != nil || q.Generation != generation {
			q.done <- errOtherGeneration
			return true
		}
		reviews = append(reviews, q.Review)
		return false
	})
	plan, reported, err := p.planIn(ctx, generation, reading, reviews)
	p.with(func(now time.Duration) {
		if err != nil {
			p.machine.Failed(now)
		} else {
			p.censuses++
			p.machine.Planned(now, plan, reported)
		}
	})
	for i, q := range asked {
		if err == nil {
			q.answer = plan.Answers[i]
		}
		q.done <- err
	}
}

// planIn fails only if there is no census. The answers are true whatever becomes of the writes.
func (p *Planner) planIn(ctx context.Context, generation string, r failover.Reading, reviews []failover.Review) (_ *failover.Plan, reported int64, _ error) {
	if generation == "" {
		return nil, 0, errOtherGeneration
	}
	s, began := p.store.In(store.Generation(generation)), time.Now()
	census, revision, err := s.Census(ctx, p.buckets)
	if err != nil {
		return nil, 0, err
	}
	plan := r.Plan(census, revision, reviews)
	planned := time.Now()
	outcome, err := s.CarryOut(ctx, plan, p.buckets)
	p.log.Debug("read a census", "questions", len(reviews), "shares", len(plan.Shares), "planning", planned.Sub(began), "writing", time.Since(planned), "error", err)
	if err != nil && !errors.Is(err, store.ErrConflict) && !errors.Is(err, store.ErrUnreachable) && ctx.Err() == nil {
		p.log.Warn("could not store a plan; it will be made again", "error", err)
	}
	p.logOutcome(outcome)
	return plan, outcome.Reported, nil
}

func (p *Planner) logOutcome(o store.Outcome) {
	buckets := 0
	for _, share := range o.Dealt {
		buckets += len(share.Claims)
	}
	if buckets > 0 {
		p.log.Warn("dealt out the buckets of gateways that are unheard or dead, or have no agent", "buckets", buckets, "successors", len(o.Dealt))
	}
	for _, g := range o.Bypassed {
		p.log.Warn("buckets are waiting for a gateway's agent, so others will take them", "gateway", g.Name)
	}
}
