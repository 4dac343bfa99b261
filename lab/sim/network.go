package sim

import (
	"net/netip"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A packet is a client's segment in the tunnel.
type packet struct {
	segment
	epoch   steering.Epoch
	hops    int
	copy    bool // from a successor that has no connection for it
	refused bool // it is a copy, and its maker's kernel answered the original with a reset
}

// carry delivers something after a delay, perhaps twice, or never. It reports which.
func (w *world) carry(l lossiness, deliver func()) (lost bool) {
	if w.chance(l.repeat) {
		w.after(w.between(0, 150*ms), deliver)
	}
	switch {
	case w.chance(l.loss):
		return true
	case w.chance(l.late):
		w.after(w.between(0, 150*ms), deliver)
	default:
		w.after(w.between(50*µs, w.latency), deliver)
	}
	return false
}

func (h *host) toClient(s segment) {
	if h.now >= h.outUntil {
		h.carry(h.packets, func() { s.conn.receive(s) })
	}
}

// toFront may pick another front for each packet, as a router does when it rehashes.
func (w *world) toFront(s segment) {
	f := oneOf(&w.clock, w.fronts...)
	to := f.table[s.conn.bucket]
	if to.epoch == 0 || f.isCut() {
		return
	}
	m := w.machineAt(to.owner)
	vouched, sent := f.vouches(m), w.now
	arrive := func() {
		if h := m.current; h != nil && f.reaches(m) {
			h.gate.hearFrom(f, vouched, sent)
			h.gate.ingress(packet{segment: s, epoch: to.epoch})
		}
	}
	if w.now < m.frozenUntil && w.chance(0.1) {
		w.after(m.frozenUntil-w.now, arrive) // a paused machine wakes to old packets
	} else {
		w.carry(w.packets, arrive)
	}
}

func (h *host) tunnel(to netip.Addr, p packet) {
	m := h.machineAt(to)
	if h.now < h.tunnelUntil {
		return
	}
	h.carry(h.packets, func() {
		if m.current != nil && m.now >= m.tunnelUntil {
			m.current.gate.ingress(p)
		}
	})
}

// ask is a call, whose question and answer may each be lost.
func (a *agent) ask(q handoff.Ask) {
	to := a.machineAt(q.Target)
	if a.now < a.peersUntil || a.now < to.peersUntil {
		return
	}
	a.carry(a.messages, func() {
		if to.current == nil {
			return
		}
		target, audit := to.current.agent, &handoff.Audit{Source: a.self.Addr, Questions: q.Questions}
		target.do(func() {
			audit.Absent = len(target.node.Unlinked(target.beacons())) > 0
			target.step(audit)
			target.do(func() {
				a.carry(a.messages, func() { a.post(handoff.Stated{Target: q.Target, Statement: audit.Statement}) })
			})
		})
	})
}

func (a *agent) send(m handoff.Message) {
	to := a.machineAt(m.To.Addr)
	cut := a.now < a.peersUntil || a.now < to.peersUntil
	lost := cut || a.carry(a.messages, func() {
		if to.current != nil {
			to.current.agent.post(to.current.agent.withOldSnapshots(m))
		}
	})
	if lost {
		a.activity[LostMessages]++
	}
	// A call can also fail after its message has arrived.
	if (lost || to.current == nil || to.current.agent.dead) && a.chance(0.5) || a.chance(a.messages.loss/4) {
		a.later(a.between(0, 30*ms), func() { a.post(handoff.Unreachable{ID: m.ID, Error: "the call failed"}) })
	}
}
