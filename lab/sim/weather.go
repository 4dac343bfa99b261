package sim

import (
	"slices"
	"time"
)

// The weather is drawn for each run. Most troubles are off in any one, so that
// those which are on get deep into the protocol before another stops it.
type weather struct {
	troubles
	latency      time.Duration // of the network, the store and the kernel
	skew         time.Duration // of the store's watchers
	coarseness   time.Duration // of the agents' timers
	grace        time.Duration
	sharedHosts  int           // each is a gateway and a front
	span         time.Duration // of the faults
	sloth        time.Duration // a factor on the clients' timers, which keeps a long run cheap
	restlessness time.Duration // the longest that an operator waits
	faultGap     time.Duration
	faults       []func(*host)
	row          func(*host) // the only fault, in a run that checks a row of table.go
	gateways     int         // or zero for a few
	chatty       bool        // clients send so often that most freezes hold packets
	still        bool        // the operators do nothing

	drains, churn, cookies, ghosts, bigQueues, pacing, noBeacons, desertions, relapses float64
	stopsAnAgent                                                                       bool // as a gateway goes with the store

	inPlace bool // in_place.go
	tight   bool // and leave no room to come to rest
	crowd   int  // more clients, for whom the gates' maps are too small (room.go)

	dials, tornVerdicts float64 // only with legs (legs.go)
}

// Troubles are chances, and end when the world is healed.
type troubles struct {
	packets, messages                                                                                                                                       lossiness
	slowApps, declines, cramped, repairFails, ambiguity, preemption, oldSnapshots, forgeries, impatience, haste, slowEnds, slowLinks, slowRepair, tornLinks float64
}

type lossiness struct{ loss, repeat, late float64 }

// wrongfulSeeds is the first seed whose weather is made to have running gateways declared dead.
const wrongfulSeeds = 1 << 62

// desertedSeeds is the first seed whose targets go away for long, just as a drain commits to them.
const desertedSeeds = 1 << 61

// skippedSeeds is the first seed whose gateways go, for long, just as the store loses its contents.
const skippedSeeds = 1 << 60

// GroupSeeds is the first seed whose clients get legs. Added to one of the above, it gives that weather legs too.
const GroupSeeds = 1 << 59

// zoneSeeds is the first seed that loses two gateways of five, for about three grace periods.
const zoneSeeds = 1 << 58

// hostSeeds is the first seed that loses a host which is its own front.
const hostSeeds = 1 << 57

// survivorSeeds is the first seed in which a gateway returns just as all the others go off for good.
const survivorSeeds = 1 << 54

// Chance seldom cuts a link while a socket is on loan, or moves a connection that has ended. So one seed in so many aims at each.
// The seed itself says which, since to draw it would change every other schedule.
const aimedEvery = 8

func drawWeather(c *clock, seed uint64) weather {
	sometimes := func(p float64) float64 { return oneOf(c, 0, 0, p/4, p) }
	rarely := func(p float64) float64 { return oneOf(c, 0, 0, 0, 0, 0, p) } // these keep connections from moving
	lossy := func() lossiness { return lossiness{sometimes(0.15), sometimes(0.2), sometimes(0.2)} }
	w := weather{
		troubles: troubles{
			packets: lossy(), messages: lossy(), slowApps: sometimes(0.4), declines: sometimes(0.4), cramped: sometimes(0.8),
			repairFails: sometimes(0.3), ambiguity: sometimes(0.2), preemption: sometimes(0.5), oldSnapshots: sometimes(0.8), haste: rarely(0.7), slowEnds: rarely(0.7), slowLinks: rarely(0.05), slowRepair: rarely(0.1),
			forgeries: sometimes(0.05),
		},
		latency: oneOf(c, 200*µs, ms, 4*ms), skew: oneOf(c, ms, 30*ms, 200*ms), coarseness: oneOf(c, 2*ms, 5*ms, 10*ms),
		grace: 4 * time.Second, span: c.between(300*ms, oneOf(c, 700*ms, 1800*ms)), sloth: 1,
		restlessness: oneOf(c, 10*ms, 40*ms, 200*ms), faultGap: oneOf(c, 40*ms, 120*ms, 400*ms),
		drains: sometimes(0.3), churn: oneOf(c, 0, 0.3, 0.9), cookies: sometimes(1), ghosts: sometimes(0.1), bigQueues: sometimes(0.4),
		pacing: sometimes(0.8), noBeacons: sometimes(1),
	}
	if c.chance(0.4) {
		oneOf(c, themes...)(&w)
	}
	w.addFaults(c, faults, oneOf(c, 0.2, 0.4))
	switch kind := c.dice.Float64(); {
	case seed >= wrongfulSeeds:
		w.lengthen(c)
		w.outlastTheGrace(c, pastTheGrace)
	case seed >= desertedSeeds:
		w.lengthen(c)
		w.desert(c)
	case seed >= skippedSeeds:
		w.lengthen(c)
		w.goWithTheStore(c)
	case seed&zoneSeeds != 0:
		w.lengthen(c)
		w.outlastTheGrace(c, loseZone)
		w.gateways, w.grace = 5, 5*time.Second
	case seed&hostSeeds != 0:
		w.lengthen(c)
		w.outlastTheGrace(c, loseHost)
		w.gateways, w.sharedHosts, w.grace = 3, 3, 5*time.Second
	case seed&survivorSeeds != 0:
		w.lengthen(c)
		w.outlastTheGrace(c, outliveTheOthers)
		w.span = c.between(9*time.Second, 15*time.Second)
	case kind < 0.06:
		w.chooseRow(c)
	case kind < 0.3:
		w.lengthen(c)
	case seed%aimedEvery == 0:
		w.tornLinks, w.restlessness, w.chatty = 0.8, 10*ms, true
	case seed%aimedEvery == 1:
		w.outlastConnections()
	}
	if seed&GroupSeeds != 0 {
		w.addLegs(c)
	}
	w.inPlace = seed&inPlaceSeeds != 0
	if seed&crowdedSeeds != 0 {
		w.crowd = 8
	}
	return w
}

// outlastConnections has applications keep connections that have ended, while agents die and buckets keep moving.
func (w *weather) outlastConnections() {
	w.churn, w.slowEnds, w.restlessness, w.preemption = 1, 1, 10*ms, 0.5
	w.faults = append(w.faults, killAgent, killAgent)
}

func (w *weather) addFaults(c *clock, from []func(*host), share float64) {
	for _, fault := range from {
		if c.chance(share) {
			w.faults = append(w.faults, fault)
		}
	}
}

// lengthen makes a run long enough for failover, with the same few events spread out.
func (w *weather) lengthen(c *clock) {
	w.faults = nil
	w.addFaults(c, faults, oneOf(c, 0, 0.1, 0.2))
	w.addFaults(c, complications, oneOf(c, 0, 0.1, 0.3))
	for range 1 + len(w.faults)/2 {
		w.faults = append(w.faults, oneOf(c, unhearings...))
	}
	w.grace, w.span, w.faultGap = c.between(4*time.Second, 12*time.Second), c.between(5*time.Second, 25*time.Second), oneOf[time.Duration](c, 2, 5, 12)*time.Second
	w.sloth, w.coarseness, w.restlessness = 8, oneOf(c, 10*ms, 30*ms), oneOf(c, 500*ms, 2*time.Second, 8*time.Second)
	w.forgeries, w.impatience = oneOf(c, 0, 0.1), oneOf(c, 0, 0.03, 0.2)
	if c.chance(0.5) {
		oneOf(c, longThemes...)(w)
	}
}

// outlastTheGrace has only one fault that keeps gateways unheard, since no grace period runs while half are.
func (w *weather) outlastTheGrace(c *clock, absence func(*host)) {
	w.faults = nil
	w.addFaults(c, faults, oneOf(c, 0, 0.1, 0.2))
	w.addFaults(c, complications, oneOf(c, 0, 0.1))
	for range 1 + len(w.faults) {
		w.faults = append(w.faults, absence)
	}
	w.grace, w.span, w.faultGap = 4*time.Second, c.between(15*time.Second, 30*time.Second), oneOf[time.Duration](c, 2, 5)*time.Second
}

// desert leaves few other faults, so that a drain has time to go round its target.
func (w *weather) desert(c *clock) {
	w.faults = []func(*host){killAgent}
	w.addFaults(c, faults, oneOf(c, 0, 0.1, 0.2))
	w.addFaults(c, complications, oneOf(c, 0, 0, 0.1))
	w.addFaults(c, []func(*host){brief("the loss of the store", loseStore)}, oneOf(c, 0, 1.0))
	w.desertions, w.drains, w.declines = oneOf(c, 0.2, 0.6), 0.9, oneOf(c, 0, 0.2, 0.5)
	w.grace, w.span, w.faultGap, w.restlessness = 30*time.Second, c.between(20*time.Second, 35*time.Second), oneOf[time.Duration](c, 4, 12)*time.Second, 2*time.Second
}

// goWithTheStore leaves a grace period that is long enough for the others to go on without the missing gateway.
func (w *weather) goWithTheStore(c *clock) {
	w.faults, w.relapses = nil, oneOf(c, 0, 0.7)
	w.addFaults(c, faults, oneOf(c, 0, 0.1, 0.2))
	w.addFaults(c, slices.Concat(complications, unhearings), oneOf(c, 0, 0.1))
	for range 1 + len(w.faults)/2 {
		w.faults = append(w.faults, hideWithStore)
	}
	w.grace, w.span, w.faultGap = c.between(6*time.Second, 20*time.Second), c.between(10*time.Second, 30*time.Second), oneOf[time.Duration](c, 2, 5, 12)*time.Second
}

func (w *weather) chooseRow(c *clock) {
	*w = weather{
		troubles: troubles{declines: w.declines, preemption: w.preemption, forgeries: w.forgeries},
		latency:  w.latency, skew: w.skew, coarseness: 20 * ms, grace: rowGrace, span: held, sloth: 4,
		restlessness: oneOf(c, 2*time.Second, 6*time.Second), drains: oneOf(c, 0, 0.5), churn: oneOf(c, 0, 0.3),
		row: oneOf(c, rows...), still: c.chance(0.3),
	}
}

// A theme brings together troubles that would seldom meet by chance.
var themes = []func(*weather){
	func(w *weather) { // drains that end while connections do
		w.drains, w.churn, w.slowEnds, w.noBeacons, w.restlessness = 0.8, 0.9, 1, 0.3, 10*ms
		w.slowLinks *= 4
	},
	func(w *weather) { // stragglers, whose follow-ups fail
		w.declines, w.repairFails, w.slowApps, w.oldSnapshots, w.messages = 0.3, 0.3, 0.2, 0.5, lossiness{0.1, 0.2, 0.2}
	},
	func(w *weather) { // tuples that end, and are used again, in the middle of handoffs
		w.churn, w.cookies, w.slowApps, w.packets, w.restlessness = 1, 0.5, 0.2, lossiness{0.15, 0.1, 0.3}, 10*ms
	},
	func(w *weather) { // agents that die between any two actions
		w.faults, w.faultGap, w.preemption, w.declines, w.restlessness = []func(*host){killAgent, killAgent, killAgent}, 40*ms, 0.5, 0.2, 10*ms
	},
}

var longThemes = []func(*weather){
	func(w *weather) { // a gateway and its successor both get the same tuples
		w.faults = []func(*host){feedBoth, feedBoth, killAgent}
		w.churn, w.impatience, w.forgeries, w.cookies, w.packets, w.faultGap = 0.9, 0.3, 0.2, 0.4, lossiness{0.25, 0.1, 0.2}, 12*time.Second
	},
	func(w *weather) { // the store is lost in the middle of a failover
		w.faults = []func(*host){lasting("a cut", cutOff), lasting("a power loss", die), brief("the loss of the store", loseStore), dieWithStore}
		w.faultGap, w.declines = 6*time.Second, 0.4
	},
	func(w *weather) { // handoffs are cut short, or go on behind the fleet's back
		w.faults = []func(*host){lasting("a cut", cutOff), lasting("a cut from the fronts and the store", cutFromTheFleet), killAgent}
		w.faultGap, w.restlessness, w.slowRepair, w.declines = 4*time.Second, 300*ms, 0.1, 0.2
	},
	func(w *weather) { // neither party to a handoff can inherit its buckets
		w.faults = []func(*host){lasting("a cut, and the loss of another's agent", cutAndStopAnother)}
		w.faultGap, w.restlessness = 12*time.Second, 300*ms
	},
}
