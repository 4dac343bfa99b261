package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"runtime/debug"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Options say which schedule to run, and how.
type Options struct {
	Seed  uint64
	Trace io.Writer // gets every step, if it is not nil

	plant plant
	theme func(*weather) // on top of what the seed draws
}

// A plant is a bug, made by changing what goes into or comes out of the real code.
type plant struct {
	shortcut shortcut
	event    func(*agent, handoff.Event) handoff.Event
	action   func(*agent, handoff.Action) handoff.Action // nil drops it
	claims   func(*front, steering.Holdings) steering.Holdings
	// muteFronts do not say whom they steer to, as those of the last release do not.
	muteFronts bool
}

// A world is one run.
type world struct {
	clock
	Options
	weather

	layout      steering.Layout
	routes      handoff.RouteBounds // zero for the real ones, which no run can fill
	tuples      []*tuple
	spareTuples []*tuple // of those, the ones that are kept for new clients
	legTuples   egress   // likewise, for legs
	conns       []*conn
	machines    []*machine
	fronts      []*front
	store       *store
	deal        []steering.Holdings

	troubleUntil time.Duration // when the last outage ends
	hiddenUntil  time.Duration // when the last of pastTheGrace's does
	healedAt     time.Duration
	healed       bool
	closing      bool // the clients are to finish
	over         bool
	steps        int
	lastName     uint64
	greeted      []*conn // every client whose SYN was answered, forged or not
	snapshots    []snapshot
	attempts     map[handoff.ID]*attempt
	threads      []func() // to stop them

	activity  Activity
	violation *Violation
}

// Run runs one schedule. It returns what happened, and the first promise that was broken, if any.
func Run(o Options) (Activity, *Violation) {
	w := &world{Options: o, attempts: map[handoff.ID]*attempt{}, activity: Activity{}}
	w.dice = rand.New(rand.NewPCG(o.Seed, 0))
	w.run()
	for _, stop := range w.threads {
		stop()
	}
	return w.activity, w.violation
}

func (w *world) run() {
	defer func() {
		if r := recover(); r != nil {
			w.fail(NoPanic, "%v\n%s", r, debug.Stack())
		}
	}()
	w.build()
	w.after(w.between(10*ms, 40*ms)*w.sloth, w.injectFaults)
	if w.row != nil {
		w.after(w.between(time.Second, 3*time.Second), func() { oneOf(&w.clock, w.running()...).suffer(w.row) })
	}
	w.after(w.span, w.heal)
	for !w.over {
		w.advance()
		w.work()
	}
}

// maxSteps is many times what the longest run takes.
const maxSteps = 3_000_000

// work counts a step, so that a run which goes round in circles ends.
func (w *world) work() {
	if w.steps++; w.steps > maxSteps {
		w.fail(Settles, "it is still busy after %d steps", maxSteps)
	}
}

func (w *world) build() {
	w.weather = drawWeather(&w.clock, w.Seed)
	if w.theme != nil {
		w.theme(&w.weather)
	}
	w.logf("weather %+v", w.weather)
	w.layout = steering.Layout{VIPs: []netip.Addr{service.Addr()}, Buckets: oneOf[uint32](&w.clock, 2, 4, 4, 8)}
	w.layout.HashKey[0] = byte(w.dice.Uint32())
	for i := range max(w.sharedHosts, 1+w.dice.IntN(maxFronts)) {
		f := &front{world: w, index: i, table: make([]steerage, w.layout.Buckets), detector: failover.NewDetector(w.grace)}
		f.refused = map[netip.Addr]steering.Peer{}
		f.startPlanner()
		w.fronts = append(w.fronts, f)
		w.after(w.between(0, failover.Round), f.round)
	}
	for range 3 + w.dice.IntN(7) + w.crowd {
		t := w.addTuple()
		w.after(w.between(0, oneOf(&w.clock, 20*ms, 300*ms)), func() { w.connect(t) })
	}
	if w.row != nil {
		w.spareTuples = []*tuple{w.addTuple(), w.addTuple(), w.addTuple(), w.addTuple()}
	}
	if w.dials > 0 {
		w.addLegTuples()
	}
	if w.crowd > 0 {
		w.shrinkMaps()
	}
	for i := range max(w.gateways, oneOf(&w.clock, 2, 3, 3, 4)) {
		w.addMachine(i + 1)
	}
	for i := range w.sharedHosts {
		w.fronts[i].home = w.machines[i]
	}
	w.openStore()
	for _, m := range w.machines {
		m.boot()
	}
	w.observeSilences()
}

// name returns a number that nothing else in this run has.
func (w *world) name() uint64 {
	w.lastName++
	return w.lastName
}

// slack makes timers later the longer the world has been healed, so that the
// minutes that it takes to forget everything cost few steps.
func (w *world) slack() time.Duration {
	switch slack := max(w.now-w.healedAt, 0) / 8; {
	case !w.healed:
		return 0
	case !w.closing:
		return min(slack, 400*ms)
	default:
		return slack
	}
}

func (w *world) tracing() bool { return w.Trace != nil }

func (w *world) logf(format string, args ...any) {
	if w.tracing() {
		fmt.Fprintf(w.Trace, "%10.3fms %s\n", float64(w.now)/float64(ms), fmt.Sprintf(format, args...))
	}
}
