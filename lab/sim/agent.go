package sim

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/testkit/trace"
)

// An agent is the loop of server/internal/daemon/agent around a real Node. It can be
// preempted or killed between any two actions.
type agent struct {
	process
	node   *handoff.Node
	member *member

	inbox     []func()
	queued    []handoff.Event
	actions   []handoff.Action
	scheduled bool
	tickAt    time.Duration

	// A fault that is to strike after this many more actions.
	fuse  int
	fault func(*host)

	links         map[handoff.WorkerID]*link
	borrowed      map[socketKey]*borrowed
	suspended     map[handoff.Loan]*borrowed
	connecting    map[handoff.ID]*socket
	restored      map[*tuple]handoff.Conn // the last snapshot of each, while its bucket stays here
	undecided     int                     // of the operator's handoffs
	operating     bool
	drainingSince time.Duration // zero unless the operator is draining it
}

func (h *host) startAgent() {
	a := &agent{
		process: process{host: h}, tickAt: math.MaxInt64,
		links: map[handoff.WorkerID]*link{}, borrowed: map[socketKey]*borrowed{}, suspended: map[handoff.Loan]*borrowed{},
		restored: map[*tuple]handoff.Conn{}, connecting: map[handoff.ID]*socket{},
	}
	h.agent, h.gate.undecided = a, nil
	clear(h.gate.reserved)
	h.logf("%v starts an agent", h)
	for _, r := range h.gate.records {
		if r.Phase == steering.Committed && r.Peer != h.self {
			h.gate.committed[handoff.ID(r.ID)] = true
		}
	}
	config := handoff.Config{Self: h.self, Layout: h.layout, Egress: h.legTuples, FirstID: handoff.ID(1000 * h.name()), Routes: h.routes}
	a.node, a.actions = handoff.Recover(config, h.now, h.remains())
	if len(h.gate.records) > 0 {
		h.activity[Recoveries]++
	}
	a.startMember()
	a.startOperator()
}

func (h *host) remains() handoff.Leftovers {
	r := handoff.Leftovers{
		Buckets: map[steering.Bucket]steering.Route{}, Flows: map[steering.Flow]steering.Route{},
		Records: maps.Clone(h.gate.records), SentCookies: h.kernel.sentCookies, StandIns: h.gate.standIns, Owed: h.gate.owed,
		Awaited: h.gate.awaited, Hearing: h.gate.hearing, Ended: h.gate.allEnded(), LastAck: h.gate.lastAck,
		Opening: h.gate.opening, Openings: slices.Clone(h.gate.kept),
	}
	for b, route := range h.gate.buckets {
		if route.Kind != steering.Unknown {
			r.Buckets[steering.Bucket(b)] = route
		}
	}
	for _, t := range h.tuples {
		if route := h.gate.flows[t.index]; route.Kind != steering.Unknown {
			r.Flows[t.flow] = route
		}
		if seen := h.kernel.sight(t); seen.State != handoff.NoSocket {
			r.Sockets = append(r.Sockets, seen)
		}
	}
	return r
}

// kill loses all that was in the agent's memory. A supervisor starts another.
func (a *agent) kill() {
	if a.dead {
		return
	}
	h := a.host
	h.logf("%v loses its agent", h)
	h.activity[AgentKills]++
	a.exit()
	clear(h.gate.held)
	for _, w := range h.workers {
		w.link.cut()
	}
	h.after(max(h.agentUntil-h.now, h.frozenUntil-h.now, 0)+h.between(0, oneOf(&h.clock, 5*ms, 50*ms, 300*ms)), func() {
		if !h.off {
			h.startAgent()
			if h.chance(0.2) && !h.healed {
				h.agent.fuse, h.agent.fault = 1+h.dice.IntN(8), killAgent
			}
		}
	})
}

// do has the loop run f.
func (a *agent) do(f func()) {
	a.inbox = append(a.inbox, f)
	if !a.scheduled {
		a.scheduled = true
		a.later(0, a.loop)
	}
}

func (a *agent) post(ev handoff.Event) { a.do(func() { a.step(ev) }) }

func (a *agent) step(ev handoff.Event) { a.queued = append(a.queued, ev) }

func (a *agent) loop() {
	for ; !a.dead && !a.over; a.work() {
		switch {
		case a.now < a.wakesAt():
			a.later(0, a.loop)
			return
		case len(a.actions) > 0:
			a.act(shift(&a.actions))
			if a.chance(a.preemption) {
				a.later(a.between(0, 3*ms), a.loop)
				return
			}
		case len(a.queued) > 0:
			a.apply(shift(&a.queued))
		case len(a.inbox) == 0:
			a.scheduled = false
			a.armTick()
			return
		case len(a.gate.notes) > 0:
			a.readHandshakes()
		default:
			shift(&a.inbox)()
		}
	}
}

func shift[T any](queue *[]T) T {
	first := (*queue)[0]
	*queue = (*queue)[:copy(*queue, (*queue)[1:])]
	return first
}

func (a *agent) armTick() {
	due := a.now + max(a.node.TickInterval(), a.coarseness)
	interval := due - a.now + a.slack()/2
	if at := a.now + interval; at < a.tickAt {
		a.tickAt = at
		a.later(interval, func() {
			if a.tickAt == at {
				a.tickAt = math.MaxInt64
				a.post(handoff.Tick{Late: a.now - due})
			}
		})
	}
}

func (a *agent) readHandshakes() {
	for _, note := range a.gate.notes {
		a.step(note)
	}
	a.gate.notes = nil
}

func (a *agent) apply(ev handoff.Event) {
	if a.plant.event != nil {
		ev = a.plant.event(a, ev)
	}
	a.actions = a.node.Step(a.now, ev)
	if _, tick := ev.(handoff.Tick); a.tracing() && (len(a.actions) > 0 || !tick) {
		a.logf("%v <- %s", a.host, trace.Describe(ev))
	}
}

func (a *agent) act(action handoff.Action) {
	if a.plant.action != nil {
		if action = a.plant.action(a, action); action == nil {
			return
		}
	}
	if a.tracing() {
		a.logf("%v    -> %s", a.host, trace.Describe(action))
	}
	a.perform(action)
	a.checkSenders()
	a.burnFuse()
}

func (a *agent) burnFuse() {
	if a.fuse--; a.fuse == 0 {
		a.activity[Faults]++
		a.fault(a.host)
	}
}

func (a *agent) perform(action handoff.Action) {
	switch do := action.(type) {
	case handoff.SetRecord:
		a.gate.setRecord(do.Slot, do.Record)
	case handoff.SetPhase:
		a.gate.setPhase(do.Slot, do.Phase)
	case handoff.SetBucket:
		a.gate.setBucket(do.Bucket, do.Route)
		maps.DeleteFunc(a.restored, func(t *tuple, _ handoff.Conn) bool { return t.bucket == do.Bucket })
	case handoff.SetFlow:
		if do.Route.Kind == steering.Forward && a.gate.buckets[a.tupleOf(do.Flow).bucket].Quiet {
			a.activity[Relistings]++
		}
		a.gate.flows[a.tupleOf(do.Flow).index] = do.Route
		a.checkRoom()
	case handoff.KeepEnded:
		for _, e := range do.Ended {
			a.gate.ended[e.Key()] = e
		}
	case handoff.ForgetEnded:
		for _, key := range do.Keys {
			delete(a.gate.ended, key)
		}
	case handoff.Reserve:
		a.gate.reserved[do.Flow] = do.Until
	case handoff.FenceSynAcks:
		a.gate.undecided = do.Flows
	case handoff.CopyTo:
		a.gate.holders[do.Bucket] = do
	case handoff.AwaitLatecomers:
		a.gate.awaited[do.Bucket], a.gate.taken[do.Bucket] = do.Until, do.Taken
	case handoff.StopAwaiting:
		delete(a.gate.awaited, do.Bucket)
	case handoff.Flush:
		a.readHandshakes()
		a.step(handoff.Flushed(do))
	case handoff.Look:
		a.look(do.Flows)
	case handoff.ListSockets:
		a.listSockets(do)
	case handoff.Destroy:
		for _, f := range do.Flows {
			a.kernel.destroy(a.tupleOf(f))
		}
	case handoff.KeepOpening:
		a.keepOpening(do.Opening)
	case handoff.ForgetOpening:
		a.gate.forgetOpening(do.OpeningKey)
	case handoff.ReadAcks:
		a.step(handoff.Acknowledged{Keys: a.gate.acked})
		a.gate.acked = nil
	case handoff.Prompt:
		a.prompt(do.Opening)
	case handoff.Establish:
		a.establish(do)
	case handoff.SendKeepalive:
		if s := a.kernel.sockets[a.tupleOf(do.Flow).index]; s != nil && s.state == handoff.Open {
			s.send(true)
		}
	case handoff.Yield:
		a.yield(do)
	case handoff.Connect:
		a.connectLeg(do)
	case handoff.Dialed:
		a.dialed(do)
	case handoff.Poll:
		a.links[do.Worker].tell(nil, func(w *worker) { w.yield(handoff.Loan{Handoff: do.ID, Worker: do.Worker}, false) })
	case handoff.Ask:
		a.ask(do)
	case handoff.PassReceipt: // no simulated worker waits for one
	case handoff.Survey:
		a.step(handoff.Surveyed{Beacons: a.beacons()})
	case handoff.Dump:
		a.dump(do)
	case handoff.Restore:
		a.restore(do)
	case handoff.Adopt:
		a.adopt(do)
	case handoff.Resume:
		a.resume(do)
	case handoff.Release:
		a.release(do)
	case handoff.Message:
		if o, ok := do.Body.(handoff.Offer); ok && o.FollowUp && len(o.Claims) > 1 {
			a.activity[SharedFollowUps]++
		}
		if held, ok := do.Body.(handoff.Held); ok && do.ID == 0 && !held.Reclaim {
			a.activity[PartedCessions]++
		}
		a.send(do)
	case handoff.Publish:
		a.member.nudge()
	case handoff.NoteStandIns:
		a.gate.standIns = do.StandIns
	case handoff.NoteOwed:
		a.gate.owed = do.Owed
	case handoff.Decided:
		a.decided(do)
	default:
		panic(fmt.Sprintf("no way to perform %T", action))
	}
}

func (a *agent) look(flows []steering.Flow) {
	seen := make([]handoff.Observation, len(flows))
	for i, f := range flows {
		seen[i] = a.kernel.sight(a.tupleOf(f))
	}
	a.step(handoff.Observed{Observations: seen})
}

func (a *agent) listSockets(do handoff.ListSockets) {
	if do.IfQueued && len(a.kernel.backlog) == 0 && len(a.node.Unlinked(a.beacons())) == 0 {
		return
	}
	listed := handoff.Listed{Took: ms}
	for _, t := range a.tuples {
		switch a.kernel.sight(t).State {
		case handoff.Open:
			listed.Flows = append(listed.Flows, t.flow)
		case handoff.TimeWait:
			listed.Ended = append(listed.Ended, t.flow)
		}
	}
	a.step(listed)
}

func (a *agent) beacons() (beacons []string) {
	for _, w := range a.workers {
		if w.beacon != "" {
			beacons = append(beacons, w.beacon)
		}
	}
	return beacons
}

func (a *agent) decided(d handoff.Decided) {
	if d.Request != 0 {
		a.undecided--
	}
	switch {
	case d.Outcome == handoff.Refused:
		a.activity[Refusals]++
	case d.Outcome == handoff.Aborted:
		a.activity[Aborts]++
	case d.Request == 0:
		a.activity[FollowUps]++
	default:
		a.activity[Commits]++
	}
	a.activity[MovedConnections] += d.Moved
	a.activity[Stragglers] += d.Stayed
}
