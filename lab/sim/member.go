package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/testkit/trace"
)

// A member runs a real failover.Member in its agent's loop, and carries its
// requests to the store (requests.go). It decides nothing itself.
type member struct {
	*agent
	machine *failover.Member

	registration registration
	admission    handoff.Admission
	watching     bool // a view is on its way
	called       bool // and it will say so
	planner      *planner
}

func (a *agent) startMember() {
	m := &member{agent: a, machine: failover.NewMember(failover.Config{Name: a.label, Self: a.self, Buckets: a.layout.Buckets})}
	a.member = m
	m.planner = a.newPlanner(placement.Daemon{Addr: a.self.Addr}, a.later, a.reachesStore)
	m.reviewAdmission()
	m.watch()
	m.tick()
}

func (m *member) mode() fleet.Mode { return m.registration.gateway.Mode }

func (m *member) tick() {
	if m.reachesStore() {
		m.presentUntil = m.now + presenceTTL
		m.speakForItself()
	}
	m.nudge()
	m.later(min(100*ms+m.slack(), time.Second), m.tick)
}

func (m *member) nudge() { m.do(func() { m.feed(failover.Tick{}) }) }

func (m *member) tell(in failover.Input) {
	m.do(func() { m.feed(in) })
	m.nudge()
}

func (m *member) feed(in failover.Input) {
	out := m.machine.Step(m.now, m.node, in)
	if m.gate.toldOfDeath && m.wasBlamed && !m.doomed && !out.Dead {
		// A front remembers a death that the store has lost. That death has had its excuses, and gives only the one that any does.
		m.excuseGreeted()
		m.restart()
		return
	}
	if out.Dead || m.gate.toldOfDeath {
		m.beReborn()
		return
	}
	for _, ev := range out.Events {
		if c, ok := ev.(handoff.Confirmed); ok && len(c.Handoffs) > 0 && m.node.InDoubt(0) {
			m.activity[Confirmations]++
		}
		m.step(ev)
	}
	m.reviewAdmission()
	if out.ResetsUntil == 0 && out.LeasedUntil == 0 && out.Request == nil {
		return
	}
	m.inbox = slices.Insert(m.inbox, 0, func() {
		m.gate.leasedUntil = max(m.gate.leasedUntil, out.LeasedUntil) // as if it were always reached
		m.gate.resetsUntil = max(m.gate.resetsUntil, out.ResetsUntil)
		if out.Request != nil {
			m.request(out.Request)
		}
	})
}

func (m *member) request(r failover.Request) {
	if q, asks := r.(failover.Review); asks {
		m.ask(q)
		return
	}
	before, after, answer := m.registration, m.registration, failover.Input(nil)
	m.call(func(s *store) (err error) {
		answer, err = s.serve(m.host, r, before)
		if _, joining := r.(failover.Join); joining || err == nil && isWrite(r) {
			after = s.registrationOf(m.host)
		}
		return err
	}, func(err error) {
		if _, routine := r.(failover.Check); m.tracing() && (!routine || err != nil) {
			m.logf("%v asked the store %T: %v", m.host, r, err)
		}
		switch {
		case errors.Is(err, errDead):
			m.beReborn()
		case err != nil:
			m.tell(failover.Failed{Unanswered: errors.Is(err, errUnavailable)})
		default:
			m.do(func() {
				m.registration = after
				m.noteJoined(after.generation)
			})
			m.tell(answer)
		}
	})
}

func isWrite(r failover.Request) bool {
	_, ok := r.(failover.Write)
	return ok
}

// watch brings the view up to date, when the store can be reached.
func (m *member) watch() {
	if m.watching {
		return
	}
	m.watching = true
	m.later(max(m.storeBackAt()-m.now, 0)+m.between(0, m.skew), func() {
		if m.watching = false; !m.reachesStore() {
			m.watch()
			return
		}
		view := m.store.view()
		view.Called, m.called = m.called, false
		m.planner.see(view)
		if m.tracing() {
			m.logf("%v sees %s", m.host, trace.Describe(view))
		}
		m.tell(view)
	})
}

func (m *member) reviewAdmission() {
	admission := handoff.Admission{Draining: m.mode() == fleet.Draining, Hurried: true, Limited: true} // which has it go round more owners
	if m.mode() != fleet.Serving {
		admission.Closed = reason.NotServing.Because("it is not serving")
	}
	if admission != m.admission {
		m.admission = admission
		m.step(admission)
	}
}

// beReborn ends an incarnation that has been declared dead, which is as good as a reboot.
func (h *host) beReborn() {
	h.logf("%v learns that it is dead", h)
	if !h.doomed {
		h.fail(NoReset, "%v ends its connections, though nobody declared it dead", h)
	}
	h.blame()
	h.restart()
}

func (h *host) restart() {
	h.powerOff()
	h.after(h.between(0, 50*ms), h.boot)
}
