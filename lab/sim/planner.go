package sim

import (
	"errors"
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A planner runs a real failover.Planner in a front's daemon or an agent, as package planner does.
type planner struct {
	*world
	self         placement.Daemon
	later        func(time.Duration, func()) // as its process does
	reachesStore func() bool

	machine *failover.Planner
	view    failover.View
	busy    bool
	wakeAt  time.Duration
	waiting []question
}

type question struct {
	failover.Review
	answer func(failover.Input)
}

func (w *world) newPlanner(self placement.Daemon, later func(time.Duration, func()), reachesStore func() bool) *planner {
	return &planner{world: w, self: self, later: later, reachesStore: reachesStore, machine: failover.NewPlanner(self), wakeAt: failover.Never}
}

func (f *front) addr() netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 1, byte(f.index)}) }

// startPlanner gives it one that is paused for as long as its daemon is down. See restart for one that dies.
func (f *front) startPlanner() {
	var later func(time.Duration, func())
	later = func(d time.Duration, run func()) {
		f.after(d, func() {
			if f.now < f.daemonUntil {
				later(f.daemonUntil-f.now, run)
			} else {
				run()
			}
		})
	}
	f.planner = f.newPlanner(placement.Daemon{Addr: f.addr(), Front: true}, later, func() bool { return f.now >= max(f.storeBackAt(), f.store.downUntil) })
}

func (p *planner) see(v failover.View) {
	p.view = v
	p.machine.See(p.now, v)
	p.schedule()
}

func (p *planner) schedule() {
	at := p.machine.NextAt()
	if len(p.waiting) > 0 {
		at = p.now
	}
	if !p.busy && at < p.wakeAt {
		p.wakeAt = at
		p.later(max(at-p.now, 0), func() {
			if p.wakeAt == at {
				p.wakeAt = failover.Never
				p.work()
			}
		})
	}
}

func (p *planner) work() {
	switch {
	case p.busy:
	case len(p.waiting) > 0:
		p.busy = true
		p.count()
	case p.machine.Due(p.now):
		var g failover.Glance
		p.busy = true
		p.call(p.machine.Generation(), func(s *store) error { g = s.glance(); return nil }, func(err error) {
			if err == nil && p.machine.Glanced(p.now, g) {
				p.announce(g)
				return
			} else if err != nil {
				p.machine.Failed(p.now)
			}
			p.rest()
		})
	default:
		p.schedule()
	}
}

// announce goes on to the census whatever comes of it. A real planner that has been overtaken glances again.
func (p *planner) announce(g failover.Glance) {
	if !p.machine.Announces(g) {
		p.count()
		return
	}
	var revision int64
	p.call(p.machine.Generation(), func(s *store) error {
		if s.reportRevision > g.BusyAt {
			return errConflict
		}
		revision = s.report(g.SettledAt)
		return nil
	}, func(err error) {
		if err == nil {
			p.machine.Announced(revision)
		}
		p.count()
	})
}

func (p *planner) rest() {
	p.busy = false
	p.schedule()
}

func (p *planner) count() {
	asked, generation, reading := p.waiting, p.machine.Generation(), p.machine.Read(p.now, p.layout.Buckets)
	p.waiting = nil
	var reviews []failover.Review
	for _, q := range asked {
		reviews = append(reviews, q.Review)
	}
	var plan *failover.Plan
	p.call(generation, func(s *store) (err error) { plan, err = s.plan(reading, reviews); return err }, func(err error) {
		if err != nil {
			p.machine.Failed(p.now)
			for _, q := range asked {
				q.answer(failover.Failed{})
			}
			p.rest()
			return
		}
		p.carryOut(generation, plan, func(reported int64) {
			p.machine.Planned(p.now, plan, reported)
			for i, q := range asked {
				if q.Generation == generation {
					q.answer(plan.Answers[i])
				} else {
					q.answer(failover.Failed{})
				}
			}
			p.rest()
		})
	})
}

// carryOut makes a plan's writes one by one. Before each the planner may die, or be held up until another has acted.
func (p *planner) carryOut(generation string, plan *failover.Plan, done func(reported int64)) {
	calls, writes := plan.Calls, []func(*store) error{}
	if len(plan.Shares) > 0 {
		writes = append(writes, func(s *store) error { return s.beginDealing(plan) })
	}
	for _, share := range plan.Shares {
		writes, calls = append(writes, func(s *store) error { return s.deal(plan, share) }), append(calls, share.To.Peer)
	}
	writes = append(writes, p.store.chores(plan, calls)...)
	var failed error
	var next func(int)
	next = func(i int) {
		var reported int64
		switch {
		case i == len(writes) && (failed != nil || plan.Report == 0):
			done(0)
		case i == len(writes):
			p.call(generation, func(s *store) error { reported = s.report(plan.Report); return nil }, func(error) { done(reported) })
		case p.mayFail() && p.chance(0.04):
			p.restart()
		default:
			var delay time.Duration
			if p.mayFail() && p.chance(0.1) {
				delay = p.between(0, 2500*ms)
			}
			p.later(delay, func() {
				p.call(generation, writes[i], func(err error) { failed = errors.Join(failed, err); next(i + 1) })
			})
		}
	}
	next(0)
}

// mayFail spares the runs that are timed, each of which has one kind of fault.
func (w *world) mayFail() bool { return !w.healed && w.row == nil }

// restart loses all that the planner knew, and the questions that it had taken.
func (p *planner) restart() {
	p.logf("the planner at %v dies", p.self.Addr)
	p.activity[AbandonedPlans]++
	p.machine = failover.NewPlanner(p.self)
	p.later(p.between(0, time.Second), func() {
		p.busy = false
		p.see(p.view)
	})
}

// call is process.call, within a generation.
func (p *planner) call(generation string, f func(*store) error, done func(error)) {
	p.callStore(p.later, p.reachesStore(), requestTimeout, func(s *store) error {
		if s.view().Generation != generation {
			return errConflict
		}
		return f(s)
	}, done)
}

// ask puts a question to the agent's own planner, or to any other, as in a large fleet.
func (m *member) ask(q failover.Review) {
	p, answered := m.planner, false
	if m.mayFail() && m.chance(0.5) {
		p = oneOf(&m.clock, m.fronts...).planner
	}
	answer := func(in failover.Input) {
		m.later(m.between(0, m.latency), func() {
			if !answered {
				answered = true
				m.tell(in)
			}
		})
	}
	if p != m.planner || m.mayFail() {
		m.later(requestTimeout, func() { answer(failover.Failed{}) })
	}
	m.after(m.between(0, m.latency), func() {
		p.waiting = append(p.waiting, question{q, answer})
		p.schedule()
	})
}

// mayStop has a successor's agent stop before it can take its share.
func (w *world) mayStop(successor steering.Peer) {
	if h := w.machineAt(successor.Addr).current; h != nil && w.mayFail() && w.chance(0.1) {
		w.activity[UntakenShares]++
		h.strike("the loss of a successor's agent", oneOf[outage](&w.clock, stopAgent, pauseAgent), w.between(0, 12*time.Second), h)
	}
}
