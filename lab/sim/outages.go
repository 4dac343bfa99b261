package sim

import (
	"slices"
	"time"
)

// These faults may last long enough for a gateway to go unheard, get a successor, and be declared dead.

// paths says until when each of a machine's ways in and out is cut.
type paths struct {
	peersUntil  time.Duration // to other agents
	tunnelUntil time.Duration // to other gates
	storeUntil  time.Duration
	outUntil    time.Duration // to clients
	frozenUntil time.Duration
	fromFront   [maxFronts]time.Duration
	backToFront [maxFronts]time.Duration
}

const maxFronts = 3

func (f *front) reaches(m *machine) bool {
	return (!f.isCut() || f.home == m) && f.now >= m.fromFront[f.index]
}
func (m *machine) reaches(f *front) bool {
	return (!f.isCut() || f.home == m) && m.now >= m.backToFront[f.index]
}

func (m *machine) storeBackAt() time.Duration { return max(m.store.downUntil, m.storeUntil) }
func (m *machine) reachesStore() bool         { return m.now >= m.storeBackAt() }

// An outage lasts until the given time.
type outage func(h *host, until time.Duration)

func extend(until time.Duration, cuts ...*time.Duration) {
	for _, cut := range cuts {
		*cut = max(*cut, until)
	}
}

func cutFromFronts(h *host, until time.Duration) {
	for i := range h.fronts {
		extend(until, &h.fromFront[i], &h.backToFront[i])
	}
}

// cutOneWay leaves the gateway unheard, though it serves its clients and keeps its lease.
func cutOneWay(h *host, until time.Duration) {
	for i := range h.fronts {
		extend(until, &h.backToFront[i])
	}
	if h.chance(0.5) {
		cutFromStore(h, until)
	}
}

func cutOneWayAndFromStore(h *host, until time.Duration) {
	cutOneWay(h, until)
	cutFromStore(h, until)
}

func cutFromOneFront(h *host, until time.Duration) {
	i := h.dice.IntN(len(h.fronts))
	extend(until, &h.fromFront[i], &h.backToFront[i])
}

func cutFromStore(h *host, until time.Duration) { extend(until, &h.storeUntil) }
func cutFromPeers(h *host, until time.Duration) { extend(until, &h.peersUntil) }

// filter lets only the tunnel through.
func filter(h *host, until time.Duration) { extend(until, &h.peersUntil, &h.storeUntil) }

// cutFromTheFleet leaves the gateway its peers, so that handoffs go on behind the fleet's back.
func cutFromTheFleet(h *host, until time.Duration) {
	cutFromFronts(h, until)
	cutFromStore(h, until)
}

func cutOff(h *host, until time.Duration) {
	cutFromFronts(h, until)
	extend(until, &h.peersUntil, &h.storeUntil, &h.tunnelUntil, &h.outUntil)
}

// freeze is a paused virtual machine, whose clock shows how long it was away.
func freeze(h *host, until time.Duration) {
	cutOff(h, until)
	extend(until, &h.frozenUntil)
}

func stopAgent(h *host, until time.Duration) {
	extend(until, &h.agentUntil)
	h.agent.kill()
}

// cutAndStopAnother may leave a handoff with neither party to inherit its bucket.
func cutAndStopAnother(h *host, until time.Duration) {
	oneOf[outage](&h.clock, cutOff, cutFromTheFleet, cutFromFronts)(h, until)
	if others := without(h.running(), h); len(others) > 0 {
		oneOf[outage](&h.clock, stopAgent, pauseAgent, cutFromStore)(oneOf(&h.clock, others...), until+h.between(0, 6*time.Second))
	}
}

func pauseAgent(h *host, until time.Duration) { h.agent.pause(until - h.now) }

func stopStore(h *host, until time.Duration) { extend(until, &h.store.downUntil) }

func loseStore(h *host, until time.Duration) {
	stopStore(h, h.between(h.now, until))
	h.store.wipe()
}

func stopFrontDaemon(h *host, until time.Duration) {
	extend(until, &oneOf(&h.clock, h.fronts...).daemonUntil)
}

func makeFrontStale(h *host, until time.Duration) {
	extend(until, &oneOf(&h.clock, h.fronts...).storeUntil)
}

// cutFrontOff ends with a front that steers by an old table for a moment.
func cutFrontOff(h *host, until time.Duration) {
	f := oneOf(&h.clock, h.fronts...)
	extend(until, &f.cutUntil)
	extend(until+h.between(0, 500*ms), &f.storeUntil)
}

// die ends with a reboot, or with an operator's word.
func die(h *host, until time.Duration) {
	h.activity[PowerLosses]++
	h.blame()
	h.powerOff()
	h.after(until-h.now, oneOf(&h.clock, h.boot, h.boot, h.declareDead))
}

// feedBoth has a gateway go unheard, while a front that will not learn of its successor still reaches it.
func feedBoth(h *host) {
	d := h.between(8*time.Second, 16*time.Second)
	h.strike("a cut on its way to the fronts", cutOneWay, d, h)
	h.strike("a stale front", makeFrontStale, h.between(d/2, d+2*time.Second), h)
}

// pastTheGrace hides a gateway for about as long as it takes to be declared dead, or longer, if no other is in trouble.
func pastTheGrace(h *host) {
	if h.now >= h.hiddenUntil {
		d := h.grace + h.between(5*time.Second, 12*time.Second)
		h.hiddenUntil = h.now + d
		h.strike("a long absence", oneOf[outage](&h.clock, cutOff, freeze, cutFromTheFleet), d, h)
	}
}

// loseZone is pastTheGrace for two at once.
func loseZone(h *host) {
	if others := without(h.running(), h); h.now >= h.hiddenUntil && len(others) > 0 {
		d := 3*h.grace + h.between(0, 12*time.Second) - 4*time.Second
		h.hiddenUntil = h.now + d
		h.strike("the loss of its zone", oneOf[outage](&h.clock, cutOff, freeze, cutFromTheFleet, die), d, h, oneOf(&h.clock, others...))
	}
}

// loseHost is pastTheGrace for a gateway and the front on its host, which still hear each other.
func loseHost(h *host) {
	i := slices.IndexFunc(h.fronts, func(f *front) bool { return f.home == h.machine })
	if i < 0 || h.now < h.hiddenUntil {
		return
	}
	f, how, d := h.fronts[i], oneOf[outage](&h.clock, cutOff, freeze, die), h.grace+h.between(0, 12*time.Second)
	h.hiddenUntil = h.now + d
	h.strike("the loss of its host", func(h *host, until time.Duration) {
		how(h, until)
		h.fromFront[i], h.backToFront[i] = 0, 0
		extend(until, &f.cutUntil)
		extend(until+h.between(0, 3*time.Second), &f.storeUntil)
		extend(h.frozenUntil, &f.daemonUntil)
	}, d, h)
}

// outliveTheOthers has a gateway go unheard, and its successors go off at about the time that it returns. None of them boots again.
func outliveTheOthers(h *host) {
	if h.hiddenUntil != 0 {
		return
	}
	d := h.between(3*time.Second, 7*time.Second)
	h.hiddenUntil = h.now + d
	h.strike("an absence", oneOf[outage](&h.clock, cutOff, freeze, cutFromTheFleet, cutOneWay), d, h)
	for _, m := range without(slices.Clone(h.machines), h.machine) {
		offAt, wordAt := d-h.between(0, 2*time.Second)+h.between(0, time.Second), d+h.between(2*time.Second, 10*time.Second)
		extend(h.now+wordAt, &h.troubleUntil)
		h.after(offAt, m.scrap)
		h.after(wordAt, m.insistOnDeath)
	}
}

func (m *machine) scrap() {
	if m.scrapped = true; m.current != nil {
		m.activity[PowerLosses]++
		m.current.blame()
		m.current.powerOff()
	}
}

// insistOnDeath is an operator who says so again whenever the store has not taken it, or has lost it.
func (m *machine) insistOnDeath() {
	if m.declareDead(); !m.closing {
		m.after(time.Second, m.insistOnDeath)
	}
}

// dieWithStore leaves nothing stored to say what the gateway was doing.
func dieWithStore(h *host) {
	h.strike("the loss of the store", loseStore, h.briefly(), h)
	h.strike("a power loss", die, h.briefly(), h)
}

// hideWithStore keeps a gateway, or a few, from putting their claims back.
func hideWithStore(h *host) {
	if h.now >= h.hiddenUntil || h.chance(0.1) {
		d := h.between(5*time.Second, 18*time.Second)
		h.hiddenUntil = h.now + d
		h.strike("the loss of the store", loseStore, h.briefly(), h)
		if h.stopsAnAgent {
			h.strike("a stopped agent", stopAgent, h.between(3*time.Second, 18*time.Second), oneOf(&h.clock, h.running()...))
		}
		gone := slices.DeleteFunc(h.running(), func(other *host) bool { return other != h && h.chance(0.85) })
		h.strike("an absence", oneOf[outage](&h.clock, cutOff, freeze, cutFromTheFleet, cutOneWayAndFromStore, die), d, gone...)
	}
}

// mayLoseTheStoreAgain runs as a gateway raises its claims after a loss, so that perhaps nobody else sees them.
func (h *host) mayLoseTheStoreAgain() {
	if h.relapses == 0 || h.healed || !h.chance(h.relapses) {
		return
	}
	h.relapses = 0
	h.after(h.between(0, 4*h.latency), func() {
		if !h.off && !h.healed {
			h.hiddenUntil = 0
			hideWithStore(h)
		}
	})
}

// mayBeDesertedBy runs at each commit. One target at a time goes away, and most often from one that carries connections.
func (h *host) mayBeDesertedBy(target *host, carries bool) {
	odds := h.desertions / 4
	if carries {
		odds = 1
	}
	if h.desertions == 0 || h.healed || target == nil || h.now < h.hiddenUntil || !h.chance(odds) {
		return
	}
	d := h.between(6*time.Second, 28*time.Second)
	h.hiddenUntil = h.now + d
	h.after(0, func() {
		if !target.off && !h.healed {
			h.strike("an absence after a commit", oneOf[outage](&h.clock, stopAgent, stopAgent, pauseAgent, filter, cutOff, freeze, die), d, target)
		}
	})
}

// strike begins an outage on each of hosts.
func (w *world) strike(name string, o outage, d time.Duration, hosts ...*host) {
	for _, h := range slices.Clone(hosts) {
		w.logf("%v suffers %s for %v", h, name, d)
		o(h, w.now+d)
	}
	extend(w.now+d, &w.troubleUntil)
}

// lasting makes a fault of an outage. It may strike several gateways at once.
func lasting(name string, o outage) func(*host) {
	return func(h *host) {
		hosts := []*host{h}
		if h.chance(0.25) {
			hosts = slices.DeleteFunc(h.running(), func(other *host) bool { return other != h && h.chance(0.4) })
		}
		h.strike(name, o, h.between(0, oneOf(&h.clock, 5*time.Second, 12*time.Second, 12*time.Second+h.grace)), hosts...)
	}
}

// Of these, one from the first list is in every long run.
var (
	unhearings = []func(*host){
		lasting("a cut", cutOff),
		lasting("a freeze", freeze),
		lasting("a cut from the fronts", cutFromFronts),
		lasting("a cut from the fronts and the store", cutFromTheFleet),
		lasting("a cut on its way to the fronts", cutOneWay),
		lasting("a power loss", die),
		lasting("a cut, and the loss of another's agent", cutAndStopAnother),
	}
	complications = []func(*host){
		lasting("a cut from one front", cutFromOneFront),
		lasting("a cut from the store", cutFromStore),
		lasting("a cut from its peers", cutFromPeers),
		lasting("a filter", filter),
		lasting("the loss of its agent", stopAgent),
		lasting("a pause of its agent", pauseAgent),
		lasting("a store outage", stopStore),
		lasting("the loss of the store", loseStore),
		lasting("the loss of a front's daemon", stopFrontDaemon),
		lasting("a stale front", makeFrontStale),
		lasting("a stale front", makeFrontStale),
		lasting("a front that is cut off", cutFrontOff),
	}
)
