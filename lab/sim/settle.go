package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	// restTimeout allows for a few handshakes that nobody finishes.
	restTimeout = 50 * time.Second
	// forgetTimeout allows for TIME_WAIT, and for a transfer's record.
	forgetTimeout = 5 * time.Minute
)

// settle waits for the fleet to come to rest, has the clients finish, and
// waits for the last trace of them to go.
func (w *world) settle() {
	if w.now < w.healedAt {
		w.after(w.healedAt-w.now, w.settle)
		return
	}
	unrest, timeout := w.unrest(), restTimeout+w.grace
	if w.closing {
		unrest, timeout = cmp.Or(unrest, w.unfinished(), w.leftovers()), forgetTimeout
	}
	late := w.now > w.healedAt+timeout
	waived := late && w.tight // one bucket's flows may not fit, but the clients must still finish
	if waived {
		unrest = ""
		if w.closing {
			unrest = w.unfinished()
		}
	}
	switch {
	case unrest != "" && late:
		w.fail(Settles, "%s", unrest)
	case unrest != "":
	case !w.closing && w.still && !waived && !w.isAsDealt():
		if late {
			w.fail(TakesBack, "the store has %v", w.store.holdings)
		}
	case !w.closing:
		w.logf("at rest")
		w.closing = true
	default:
		for _, c := range w.conns {
			c.checkFinished()
		}
		w.over = true
	}
	w.after(50*ms+2*w.slack(), w.settle)
}

// unrest names something that is still under way, if anything is.
func (w *world) unrest() string {
	for _, h := range w.running() {
		if unrest := h.unrest(); unrest != "" {
			return h.String() + ": " + unrest
		}
	}
	if w.store.stage != fleet.Whole {
		return "the store is not restored"
	}
	if slices.ContainsFunc(w.fronts, func(f *front) bool { return f.suspiciousAt != 0 && w.now < f.suspiciousAt+time.Second }) {
		return "a verdict may be on its way"
	}
	for _, m := range w.machines {
		if g := w.store.gateway(m); m.current == nil && g.Life != fleet.Dead || m.current != nil && (g.Peer != m.current.self || !g.Current()) {
			return fmt.Sprintf("the store has %+v", g)
		}
	}
	for _, h := range w.store.holdings {
		if len(h.Intents) > 0 || w.store.members.IsDead(h.Owner) {
			return fmt.Sprintf("the store has intents, or claims of the dead: %v", h)
		}
	}
	for b, title := range w.store.census().Ownerships(w.layout.Buckets) {
		if owner := w.machineAt(cmp.Or(title.Owner.Addr, w.machines[0].addr)).current; owner == nil || owner.self != title.Owner {
			return fmt.Sprintf("bucket%d has no live owner in the store", b)
		}
		for _, h := range w.running() {
			route := h.gate.buckets[b]
			if owns := h.self == title.Owner; owns != (route.Kind == steering.Local) || owns && route.Epoch != title.Epoch || route.Quiet {
				return fmt.Sprintf("the store has bucket%d as %v, and %v has it as %v", b, title, h, route)
			}
		}
		for _, f := range w.fronts {
			if f.table[b].owner != title.Owner.Addr {
				return fmt.Sprintf("the store has bucket%d as %v, and a front has it as %v", b, title, f.table[b])
			}
		}
	}
	return ""
}

func (h *host) unrest() string {
	a := h.agent
	if a.dead || a.operating || h.doomed {
		return "its agent is down, or its operator is not done"
	}
	held := 0
	for _, w := range h.workers {
		if w.retiring || slices.ContainsFunc(w.held, func(h *holding) bool { return h.suspended }) {
			return w.String() + " is retiring, or has a suspended socket"
		}
		held += len(w.groups())
	}
	switch s := a.node.Status(); {
	case s.Handoffs+s.Stragglers > 0 || !s.Stored || s.Connections != held:
		return fmt.Sprintf("its workers hold %d sockets, and its status is %+v", held, s)
	case len(a.descriptors)+len(a.borrowed)+len(a.suspended) > 0:
		return "its agent holds a socket"
	case slices.ContainsFunc(h.gate.flows, func(r steering.Route) bool { return r.Kind != steering.Unknown }):
		return "it has a route for a straggler"
	}
	return ""
}

// unfinished names a client that is still waiting. With no room for its bucket's lists, one that is already lost may get no reset.
func (w *world) unfinished() string {
	for _, c := range w.conns {
		if !c.done && (!w.tight || !c.excused) {
			return c.String() + " has not finished"
		}
	}
	return ""
}

// leftovers names something that has outlived the clients, if anything has.
func (w *world) leftovers() string {
	for _, h := range w.running() {
		switch {
		case len(h.gate.records) > 0:
			return h.String() + " has a slot in use"
		case slices.ContainsFunc(h.gate.flows, func(r steering.Route) bool { return r.Kind != steering.Unknown }):
			return h.String() + " has a route for a flow"
		case slices.ContainsFunc(h.kernel.sockets, func(s *socket) bool { return s != nil && s.state == handoff.Open }):
			return h.String() + " has an open socket"
		case h.agent.node.Status().Connections > 0:
			return h.String() + " counts a connection"
		}
	}
	return ""
}
