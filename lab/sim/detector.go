package sim

import (
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A report is a front's, for as long as its lease in the store lasts.
type report struct {
	failover.Report
	until time.Duration
}

// round is a front's daemon: it sends heartbeats, reports on them, and stores verdicts.
// Once the fleet is at rest nothing can go unheard, so the rounds end and the leases last.
func (f *front) round() {
	if f.closing {
		return
	}
	f.after(failover.Round+f.between(0, 2*ms), f.round)
	if f.now < f.daemonUntil {
		f.detector, f.answers = failover.NewDetector(f.grace), nil
		return
	}
	var silent []string
	for _, other := range f.fronts {
		if other != f && (other.isCut() || f.isCut()) {
			silent = append(silent, other.String())
		}
	}
	f.detector.MissFronts(silent)
	h := f.detector.Round(f.members, f.answers, f.last, f.wasDead, f.bucketsOf) // nothing here makes hearsay
	if f.answers = f.answers[:0]; len(h.Suspects) > 0 {
		f.suspiciousAt = f.now
	}
	for _, p := range h.Ping {
		if host := f.machineAt(p.Addr).current; host != nil && host.gate.heartbeat(f) {
			f.answers = append(f.answers, failover.Answer{Peer: host.self})
		}
	}
	if f.now < max(f.storeBackAt(), f.store.downUntil) || f.generation != f.store.generation {
		f.last = failover.Evidence{}
		return
	}
	f.store.reports[f.index] = report{h.Report, f.now + presenceTTL}
	if failover.KnowsDeaths(f.members, f.store.members) || f.now < f.reportedUntil {
		f.reportedUntil = f.now + presenceTTL
	}
	f.markDyingAgain()
	f.last = f.evidence(h)
	for _, v := range failover.Verdicts(failover.Accused(f.members, h), h, f.last) {
		f.after(f.between(0, oneOf(&f.clock, f.latency, f.latency, 200*ms)), f.store.judge(v))
	}
}

// markDyingAgain repeats a verdict that the store has lost.
func (f *front) markDyingAgain() {
	for _, seen := range f.members.Gateways {
		m := f.machineAt(seen.Addr)
		if g := f.store.gateway(m); g.Peer == f.refused[m.addr] && g.Incarnation != fleet.Missing && g.Peer == seen.Peer && g.Life == fleet.Alive {
			if h := m.current; h != nil && h.self == g.Peer {
				h.blame()
			}
			g.Life = fleet.Dying
			f.store.putGateway(g)
		}
	}
}

func (f *front) wasDead(g fleet.Gateway) bool { return !f.vouches(f.machineAt(g.Addr)) }

func (f *front) bucketsOf(gateway netip.Addr) (n uint64) {
	for _, s := range f.table {
		if s.owner == gateway {
			n++
		}
	}
	return n
}

func (f *front) evidence(h failover.Hearing) failover.Evidence {
	if len(failover.Accused(f.members, h)) == 0 {
		return failover.Evidence{}
	}
	e := failover.Evidence{Revision: f.store.revision, Fronts: map[string]*failover.Report{}, Present: f.store.present()}
	for _, m := range f.machines {
		if f.now >= m.presentUntil {
			e.Away = append(e.Away, m.label)
		}
		if s := m.sighted; s.mark == f.store.gateway(m).Unheard {
			e.Sightings = append(e.Sightings, failover.Sighting{Of: m.label, By: m.label, Revision: s.mark + s.writes})
		}
	}
	for i, r := range f.store.reports {
		if e.Fronts[f.fronts[i].String()] = nil; f.now < r.until {
			e.Fronts[f.fronts[i].String()] = &r.Report
		}
	}
	return e
}

// A sighting counts an agent's writes since its gateway was marked as unheard.
type sighting struct{ mark, writes int64 }

func (m *machine) speakForItself() {
	if mark := m.store.gateway(m).Unheard; mark != m.sighted.mark {
		m.sighted = sighting{mark: mark}
	}
	m.sighted.writes++
}

// judge returns the write that stores a verdict, unless the record has changed.
func (s *store) judge(v failover.Verdict) func() {
	generation, m := s.generation, s.machineAt(v.From.Addr)
	return func() {
		if s.generation == generation && s.gateway(m) == v.From {
			m.noteVerdict(v)
			s.putGateway(v.To)
		}
	}
}

// declareDead is 'relay dead', from an operator who knows that the host is off.
func (m *machine) declareDead() {
	if g := m.store.gateway(m); m.current == nil && g.Unheard != 0 && g.Life != fleet.Dead && m.now >= m.store.downUntil {
		g.Life = fleet.Dead
		m.activity[OperatorsWords]++
		m.store.putGateway(g)
	}
}
