package sim

import (
	"time"
)

var faults = []func(*host){
	killAgent,
	killAgent,
	brief("a pause of its agent", pauseAgent),
	brief("a cut from its peers", cutFromPeers),
	brief("a cut from the store", cutFromStore),
	brief("a store outage", stopStore),
	brief("a stale front", makeFrontStale),
	brief("a front that is cut off", cutFrontOff),
	brief("a freeze", freeze),
	withWorker(func(w *worker) { w.pause(w.briefly()) }),
	withWorker((*worker).loseLink),
	withWorker((*worker).replace),
	withWorker((*worker).replace),
	withWorker((*worker).crash),
	(*host).losePower,
	(*host).losePower,
	brief("the loss of the store", loseStore),
	dieWithStore,
}

func (w *world) injectFaults() {
	if w.healed || len(w.faults) == 0 {
		return
	}
	if h := oneOf(&w.clock, w.machines...).current; h != nil {
		h.suffer(oneOf(&w.clock, w.faults...))
	}
	w.after(w.between(0, w.faultGap), w.injectFaults)
}

// suffer has half of the faults wait for the middle of a handoff.
func (h *host) suffer(fault func(*host)) {
	if h.chance(0.5) || h.still {
		h.activity[Faults]++
		fault(h)
	} else {
		h.agent.fuse, h.agent.fault = 1+h.dice.IntN(oneOf(&h.clock, 10, 40)), fault
	}
}

func killAgent(h *host) { h.agent.kill() }

func (w *world) briefly() time.Duration {
	if w.chance(0.01) {
		return 4 * time.Second // a reservation lapses
	}
	return w.between(0, oneOf(&w.clock, 30*ms, 150*ms, 600*ms))
}

func brief(name string, o outage) func(*host) {
	return func(h *host) { h.strike(name, o, h.briefly(), h) }
}

func withWorker(fault func(*worker)) func(*host) {
	return func(h *host) {
		if len(h.workers) > 0 {
			fault(oneOf(&h.clock, h.workers...))
		}
	}
}

func (w *worker) loseLink() {
	w.logf("%v loses its link", w)
	w.awayUntil = w.now + w.briefly()
	w.link.cut()
}

func (w *worker) replace() {
	if !w.retiring {
		w.logf("%v is to retire", w)
		w.startWorker()
		w.later(w.between(0, 10*ms), w.retire)
	}
}

func (w *worker) crash() {
	w.activity[WorkerCrashes]++
	w.blame()
	w.stop()
	w.after(w.between(0, 100*ms), func() {
		if !w.off {
			w.startWorker()
		}
	})
}

func (h *host) losePower() {
	h.activity[PowerLosses]++
	h.blame()
	h.powerOff()
	if h.chance(0.7) {
		h.after(h.between(0, oneOf(&h.clock, 20*ms, 500*ms)), h.boot)
	}
}

// heal starts no more faults, and lets those under way run out. One machine may stay off.
func (w *world) heal() {
	if w.row != nil && w.now < w.troubleUntil {
		w.after(w.troubleUntil-w.now, w.heal)
		return
	}
	w.logf("healed")
	w.healed, w.healedAt, w.troubles = true, max(w.now, w.troubleUntil), troubles{}
	for _, h := range w.running() {
		h.agent.fuse = 0
		if !h.hasRoom() {
			h.startWorker()
		}
	}
	first := w.dice.IntN(2)
	if w.Seed&survivorSeeds != 0 {
		first = 0 // or none might be left
	}
	for _, m := range w.machines[first:] {
		m.boot()
	}
	w.after(20*ms, w.settle)
}

func (h *host) hasRoom() bool {
	for _, w := range h.workers {
		if w.capacity < ampleCapacity || w.retiring {
			return false
		}
	}
	return len(h.workers) > 0
}
