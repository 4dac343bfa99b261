package sim

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Whatever the faults, only a death costs a connection. These runs check what
// docs/reference/promises.md says of time as well, so each has one kind of fault.
// The operators carry on, unless the run is still, but drain each gateway once at most, and never the first.

const (
	held         = 28 * time.Second // how long the fault lasts
	newClientsIn = 15 * time.Second
	longestStall = 3 * time.Second // a few of these clients' retransmissions
	longestDrain = 18 * time.Second
)

var rows = []func(*host){stopDaemons, filterAll, cutSome, killOne}

// some returns first, and some of the others.
func some(first *host, others []*host) []*host {
	return append(slices.DeleteFunc(others, func(h *host) bool { return h == first || h.chance(0.5) }), first)
}

func stopDaemons(h *host) {
	for _, o := range []outage{stopAgent, pauseAgent, stopStore, loseStore, stopFrontDaemon, stopFrontDaemon, stopFrontDaemon} {
		if wait := h.between(0, 8*time.Second); h.chance(0.6) {
			h.after(wait, func() { h.strike("the loss of a daemon", o, held-wait, some(h, h.running())...) })
		}
	}
	h.watchStalls(h.now + held)
}

func filterAll(h *host) {
	h.strike("a filter", filter, held, some(h, h.running())...)
	if h.chance(0.5) {
		h.strike("a filter on a front", makeFrontStale, held, h, h)
	}
	h.watchStalls(h.now + held)
}

func cutSome(h *host) {
	victims := without(some(h, h.running()), h.machines[0].current)
	d := held
	if len(victims) > 1 && h.chance(0.5) {
		d += h.grace // that many are never declared dead
	}
	h.strike("a cut or a freeze", oneOf[outage](&h.clock, cutOff, freeze), d, victims...)
	h.expectNewClients()
	if len(victims) == 1 {
		h.expectDrains(victims[0])
	}
}

func killOne(h *host) {
	if h.machine != h.machines[0] {
		h.strike("a power loss", die, held, h)
		h.expectNewClients()
		h.expectDrains(h)
	}
}

// watchStalls fails if any client is kept waiting, outside a handoff that was in progress.
func (w *world) watchStalls(until time.Duration) {
	for _, c := range w.conns {
		if w.isMoving(c.tuple) {
			c.servedAt = w.now
		} else if !c.done && w.now > c.servedAt+longestStall {
			w.fail(FailsStatic, "%v has been waiting since %v", c, c.servedAt)
		}
	}
	if extend(until, &w.troubleUntil); w.now < until {
		w.activity[StallChecks]++
		w.after(500*ms, func() { w.watchStalls(until) })
	}
}

func (w *world) isMoving(t *tuple) bool {
	return slices.ContainsFunc(w.running(), func(h *host) bool {
		route, _, _ := h.gate.decide(t)
		s := h.kernel.sockets[t.index]
		return route.Kind == steering.InHandoff || s != nil && slices.ContainsFunc(s.holdings, func(h *holding) bool { return h.suspended })
	})
}

// expectNewClients has a client on each spare tuple connect shortly before its time is up.
func (w *world) expectNewClients() {
	w.after(newClientsIn-longestStall, func() {
		for _, t := range w.spareTuples {
			c := w.connect(t)
			w.after(longestStall, func() {
				if w.activity[NewClients]++; c.home == nil {
					w.fail(NewClientsServed, "%v, in bucket%d, is still waiting", c, c.bucket)
				}
			})
		}
	})
}

// expectDrains fails if another gateway's drain waits for the victim. A party to an undecided
// handoff with it may, and cannot take those buckets either, so the first gateway must be none.
func (w *world) expectDrains(victim *host) {
	party := func(h *host) bool {
		return slices.ContainsFunc(h.agent.node.Parties(), func(p steering.Peer) bool { return p.Addr == victim.addr })
	}
	w.after(held-time.Second, func() {
		for _, h := range w.running() {
			since := h.agent.drainingSince
			if !w.tight && h != victim && !party(h) && !party(w.machines[0].current) && since != 0 && w.now > since+longestDrain {
				w.fail(DrainsGoOn, "%v has been draining since %v: %+v", h, since, h.agent.node.Status())
			}
		}
	})
}

// isAsDealt reports whether every bucket is back where it began, or somebody has died.
func (w *world) isAsDealt() bool {
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.boots > 1 || m.current == nil }) {
		return true
	}
	for _, dealt := range w.deal {
		gate := &w.machineAt(dealt.Owner.Addr).current.gate
		if slices.ContainsFunc(dealt.Claims, func(c steering.Claim) bool { return gate.buckets[c.Bucket].Kind != steering.Local }) {
			return false
		}
	}
	w.activity[StillRuns]++
	return true
}

// rowGrace outlasts a fault.
const rowGrace = held + 3*failover.UnheardAfter

func (h *host) mayDrain() bool {
	return h.row == nil || h.machine != h.machines[0] && h.boots == 1
}
