package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A connection may be reset only if it is excused, and only a death excuses it:
//
//   - of the worker or the host that has it;
//   - of the owner of its bucket, once both ends have closed it, if that had a route or numbers for it;
//   - of a source that has committed, before its target has heard;
//   - of a target, or its worker, whose vote the source then commits on.
//
// An owner's death does not excuse its stragglers, nor a new connection on one's tuple.
// Nor does being unheard excuse anything, and deaths.go checks that each death is due.
//
// The rest are the limits that docs/reference/promises.md lists: a handshake that is slow, or
// that a dead gateway answered; the last bytes of a worker without a beacon. A client may also give up.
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

// slowHandshake is how long a handshake is sure to be waited for.
const slowHandshake = 10 * time.Second

// noteGreeting follows a SYN-ACK. A client's time counts from its own first.
func (h *host) noteGreeting(c *conn) {
	if h.doomed && c.home == nil {
		c.excuse("a stale front sent its SYN to a gateway that is declared dead")
	}
	if c.greeters = append(c.greeters, h); len(c.greeters) > 1 || c.ghost {
		return
	}
	h.after(slowHandshake, func() {
		if c.slow = c.home == nil; c.slow && c.cookie {
			c.excuse("its SYN cookie came back too late")
		}
	})
}

// excuseGreeted is for a dead gateway, whose SYN-ACKs need no lease. A client that has had anything more from it must survive.
func (h *host) excuseGreeted() {
	for _, c := range h.conns {
		if slices.Contains(c.greeters, h) && (c.home == nil || c.home.host == h) && c.promised == (endpoint{}) {
			c.excuse("a gateway that is declared dead answered its SYN, and nothing else")
		}
	}
}

// giveUp runs when a kernel or an agent ends s.
func (s *socket) giveUp() {
	if s.conn.slow && s.conn.home == nil {
		s.conn.excuse("its handshake took too long")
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
	h.doomed, h.wasBlamed = true, true
	for _, r := range h.gate.records {
		if r.Phase == steering.Dormant && !h.attempt(r.ID).committed {
			h.activity[DeathsBeforeCommit]++
		}
	}
	for _, c := range h.conns {
		if c.home != nil && c.home.host == h || c.home == nil && slices.Contains(c.greeters, h) {
			c.excuse("its host died")
		}
		if c.home != nil && h.owesDecision(c) {
			c.excuse("its source died before the commit had left")
		}
		if c.home != nil && c.home.finished() && h.standsInFor(c) {
			c.excuse("the owner that stood in for its TIME_WAIT died")
		}
	}
}

func (h *host) standsInFor(c *conn) bool {
	kind := h.gate.buckets[c.bucket].Kind
	return (kind == steering.Local || kind == steering.InHandoff) &&
		(h.gate.flows[c.index].Kind != steering.Unknown || h.gate.knowsEnded(c) || h.gate.mayHaveEnded(c.tuple))
}

// owesDecision reports whether h has committed c to a target that has not heard.
func (h *host) owesDecision(c *conn) bool {
	for _, r := range h.gate.records {
		if handoff.ID(r.ID) == c.home.restoredBy && r.Phase == steering.Committed && !h.attempt(r.ID).activated {
			return true
		}
	}
	return false
}

// noteDecision follows a commit or an activation in the gate.
func (h *host) noteDecision(slot steering.Slot, r steering.Record) {
	if r.Peer == h.self {
		h.activity[Transfers]++
		return
	}
	if r.Phase == steering.Active {
		if h.attempt(r.ID).activated = true; r.Peer.Addr == h.addr {
			h.noteFinished(handoff.ID(r.ID))
		}
		return
	}
	h.attempt(r.ID).committed = true
	target := h.machineAt(r.Peer.Addr).current
	h.mayBeDesertedBy(target, slices.ContainsFunc(h.conns, func(c *conn) bool {
		return slices.ContainsFunc(c.sockets, func(s *socket) bool { return s.restoredBy == handoff.ID(r.ID) })
	}))
	for _, c := range h.conns {
		if !h.givesUp(c, slot, handoff.ID(r.ID)) {
			continue
		}
		c.moveHome(handoff.ID(r.ID))
		if h.doomed || target == nil || target.self != r.Peer || target.doomed {
			c.excuse("a party to its commit died")
		}
	}
}

// givesUp reports whether the commit of id takes c from h. One that has ended may have no route here, and goes with its group.
// That the target has restored it proves nothing, for it may then have refused the group.
func (h *host) givesUp(c *conn, slot steering.Slot, id handoff.ID) bool {
	follows := func(c *conn) bool {
		route, _, _ := h.gate.decide(c.tuple)
		return route.Kind == steering.InHandoff && route.Slot == slot
	}
	if !slices.ContainsFunc(c.sockets, func(s *socket) bool { return s.ended && s.restoredBy == id }) {
		return follows(c)
	}
	client := cmp.Or(c.client, c)
	return slices.ContainsFunc(append([]*conn{client}, client.legs...), func(member *conn) bool {
		return follows(member) && slices.ContainsFunc(member.sockets, func(s *socket) bool { return s.restoredBy == id })
	})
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

// countCommitsLeft runs when a drained host is powered off, which excuses nothing.
func (h *host) countCommitsLeft() {
	for _, c := range h.conns {
		if c.home != nil && h.owesDecision(c) {
			h.activity[CommitsLeft]++
		}
	}
}
