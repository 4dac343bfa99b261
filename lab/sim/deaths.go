package sim

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A death excuses resets, so each must itself be justified. That is judged by
// the network as it really was, and never by what a detector believes.

// A silence is the truth about how long no front could have heard a machine.
type silence struct {
	heardAt     time.Duration // when it last answered a heartbeat
	countedFrom time.Duration // when a front last learned that it is new, or undrained
	graceFrom   time.Duration
	extra       time.Duration // that it has had since, as one of many
	overdueAt   time.Duration // when its grace period was last seen to be over
}

// lateVerdict is how old the reports behind a verdict may be.
const lateVerdict = presenceTTL + time.Second

func (w *world) observeSilences() {
	if w.closing {
		return
	}
	lost := 0
	for _, m := range w.machines {
		g := w.store.gateway(m)
		counts := !slices.ContainsFunc(w.fronts, func(f *front) bool {
			seen, _ := f.members.At(m.addr)
			return !f.vouches(m) || seen.Mode == fleet.Drained
		})
		if counts && g.Life == fleet.Alive && g.Mode != fleet.Drained && w.now > max(m.heardAt, m.countedFrom)+failover.UnheardAfter+time.Second {
			lost++
		}
	}
	for _, m := range w.machines {
		switch {
		case lost > 1 && 2*lost >= len(w.machines):
			m.graceFrom, m.extra = w.now, 0
		case m.heardAt > m.graceFrom:
			m.graceFrom, m.extra = m.heardAt, 0
		case lost > 1: // of so few, that is more than a tenth
			m.extra += failover.Round / 2 * 2 / 3
		}
		if w.now >= m.graceFrom+m.extra+w.grace-time.Second {
			m.overdueAt = w.now
		}
	}
	w.after(failover.Round/2, w.observeSilences)
}

// noteVerdict runs before a front's verdict is stored.
func (m *machine) noteVerdict(v failover.Verdict) {
	h := m.current
	if h != nil && v.From.Peer != h.self && v.From.Incarnation != fleet.Missing {
		h = nil // it is about an earlier life
	}
	switch {
	case v.To.Life != fleet.Alive && h != nil && !slices.Contains(v.From.Incarnations(), h.self) && !h.joined:
		h.unclaimed = append(h.unclaimed, h.judge(v))
	case v.To.Life != fleet.Alive && h != nil:
		h.judge(v).apply()
	case v.To.Returning:
		m.activity[Returns]++
	case v.From.Unheard == 0:
		m.activity[Unhearings]++
	}
}

// A sentence is a verdict of death, as it was judged when it was stored.
type sentence struct {
	generation int
	apply      func()
}

func (h *host) judge(v failover.Verdict) sentence {
	generation, heardAt, graceFrom := h.store.generation, h.heardAt, h.graceFrom
	again := v.From.Incarnation == fleet.Missing && h.doomed // the store lost the first verdict
	early := !again && (h.overdueAt == 0 || h.now > h.overdueAt+lateVerdict)
	return sentence{generation, func() {
		if v.To.Life == fleet.Dead {
			h.buriedIn = generation
		} else if h.activity[FalseDeaths]++; early {
			h.fail(Grace, "%v is declared dying; a front could last hear it at %v, and its grace began at %v", h, heardAt, graceFrom)
		}
		h.blame()
	}}
}

// noteJoined runs when h hears that a store has registered it. If that store has been lost since,
// then the verdicts on the gateway that went missing were about h, and not about an earlier life.
func (h *host) noteJoined(generation int) {
	for _, s := range h.unclaimed {
		if generation < s.generation && s.generation == h.store.generation {
			s.apply()
		}
	}
	h.joined, h.unclaimed = true, nil
}
