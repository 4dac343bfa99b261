package sim

import (
	"slices"

	"github.com/tidewater/relay/internal/handoff"
	"github.com/tidewater/relay/internal/steering"
)

// A connection may be reset only if it is excused, and only a death excuses it:
//
//   - of the worker or the host that has it;
//   - of the owner of its bucket, which keeps the list of stragglers;
//   - of a source that has committed, before its target has heard;
//   - of a target, or its worker, whose vote the source then commits on.
//
// This is worked out from the gates and kernels, and never from what a Node believes.

// An attempt is how far a handoff has come.
type attempt struct{ committed, activated bool }

func (w *world) attempt(id uint64) *attempt {
	if w.attempts[handoff.ID(id)] == nil {
		w.attempts[handoff.ID(id)] = &attempt{}
	}
	return w.attempts[handoff.ID(id)]
}

func (c *conn) excuse(why string) {
	if !c.excused {
		c.logf("%v is excused: %s", c, why)
		c.excused = true
	}
}

func (c *conn) strand(why string) {
	c.stranded = true
	c.excuse(why)
}

// noteSent follows a SYN-ACK or a reset. A holder answers for a tuple until it
// learns that no owner lists it, which is the ruin of the tuple's next connection too.
func (h *host) noteSent(s segment) {
	c := s.conn
	if s.syn {
		c.greeters = append(c.greeters, h)
	}
	_, _, byFlow := h.gate.decide(c.tuple)
	leftover := byFlow && h.gate.routed[c.index] < c.number
	if c.stranded && leftover && h.gate.buckets[c.bucket].Kind != steering.Local {
		c.excuse("its tuple was a straggler of an owner that died")
	}
}

func (w *worker) blame() {
	for _, h := range w.held {
		if s := h.socket; !h.checking {
			if s.bereaved = true; s == s.conn.home {
				s.conn.excuse("its worker died")
			}
		}
	}
}

func (h *host) blame() {
	h.doomed = true
	for _, r := range h.gate.records {
		if r.Phase == steering.Dormant && !h.attempt(r.ID).committed {
			h.activity[DeathsBeforeCommit]++
		}
	}
	for _, c := range h.conns {
		if c.home != nil && c.home.host == h || c.home == nil && slices.Contains(c.greeters, h) {
			c.excuse("its host died")
		}
		if flow := h.gate.flows[c.index]; h.answersFor(h.gate.buckets[c.bucket]) || flow.Kind == steering.InHandoff && h.answersFor(flow) {
			c.strand("its bucket's owner died")
		}
	}
}

func (h *host) answersFor(route steering.Route) bool {
	if route.Kind != steering.InHandoff {
		return route.Kind == steering.Local
	}
	switch r := h.gate.records[route.Slot]; r.Phase {
	case steering.Dormant:
		return h.attempt(r.ID).committed
	case steering.Committed:
		return !h.attempt(r.ID).activated
	}
	return true
}

// noteDecision follows a commit or an activation in the gate.
func (h *host) noteDecision(slot steering.Slot, r steering.Record) {
	if r.Peer == h.self {
		h.activity[Transfers]++
		return
	}
	if r.Phase == steering.Active {
		h.attempt(r.ID).activated = true
		return
	}
	h.attempt(r.ID).committed = true
	target := h.machineAt(r.Peer.Addr).current
	follows := func(route steering.Route) bool { return route.Kind == steering.InHandoff && route.Slot == slot }
	for _, c := range h.conns {
		if route, _, _ := h.gate.decide(c.tuple); follows(route) {
			c.moveHome(handoff.ID(r.ID))
		} else if !follows(h.gate.buckets[c.bucket]) {
			continue
		}
		if h.doomed || target == nil || target.self != r.Peer || target.doomed {
			c.strand("a party to its commit died")
		}
	}
}

func (c *conn) moveHome(id handoff.ID) {
	for _, s := range c.sockets {
		if s.restoredBy == id {
			if c.home = s; s.bereaved {
				c.excuse("the worker that adopted it died")
			}
		}
	}
}
