package handoff

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

type targetState uint8

const (
	reserved targetState = iota
	restoring
	adopting
	voted      // bound by the source's decision
	active     // until its claims are stored
	discarding // until the workers have their verdicts
)

// A target is a handoff to this gateway.
type target struct {
	*Node
	id, offer ID
	peer      steering.Peer
	slot      steering.Slot
	claims    []steering.Claim
	parts     []*bucket // in the order of claims
	followUp  bool
	demand    []Demand // promised, and not yet given to workers
	size      int      // of its snapshots; a guess until they come

	state    targetState
	deadline time.Duration
	admitted time.Duration
	extra    time.Duration // for slow workers to adopt
	askedAt  time.Duration // when they were asked to
	votedAt  time.Duration
	arriving []*entry // in the order of the Restore
	loans    loans
	refused  []Refusal
	doomed   bool   // discard as soon as the restore is done
	storedAt uint64 // the version of the holdings that has its claims
}

func (t *target) receive(body Body) {
	switch body := body.(type) {
	case Prepare:
		if t.state == reserved {
			t.install(body)
		}
	case Decision:
		if !body.Commit {
			t.discard()
		} else if t.state == voted {
			t.activate()
		}
	}
}

func (t *target) tick() {
	if t.now < t.deadline {
		return
	}
	switch t.state {
	case reserved:
		t.discard()
	case adopting:
		t.vote()
	case voted:
		t.send(t.peer, t.id, Query{})
		t.deadline = t.now + retryInterval
	}
}

// install fences the flows, and only then makes their sockets.
func (t *target) install(p Prepare) {
	if flaw := t.flaw(p); flaw != "" {
		t.send(t.peer, t.id, Refuse{Reason: reason.Malformed.Because("malformed prepare: " + flaw)})
		t.discard()
		return
	}
	if excess := t.excess(p); excess.Given() {
		t.send(t.peer, t.id, Refuse{Reason: excess})
		t.discard()
		return
	}
	t.state, t.size = restoring, p.Size()
	t.do(SetRecord{t.slot, steering.Record{Phase: steering.Dormant, ID: uint64(t.id), Peer: t.peer}})
	if t.followUp {
		t.expectStragglers(p)
	} else {
		t.expectBuckets(p)
	}

	for _, c := range p.Conns {
		b := t.bucketOf(c.Flow)
		e := b.entry(c.Flow)
		if e == nil {
			e = b.add(c.Flow)
		} else if !t.followUp {
			t.routeFlow(e, steering.Route{}) // a leftover from an earlier use of the tuple
		}
		t.become(e, gone)
		e.epoch, e.born, e.lent = c.Epoch, c.Born(t.admitted+p.Waited), true
		t.arriving = append(t.arriving, e)
	}
	t.deadline = t.now + max(adoptTimeout, p.Waited) + t.extra + transferTime(t.size) + t.leeway
	t.do(Restore{Handoff: t.id, Conns: p.Conns, Age: max(t.now-t.admitted-p.Waited, 0)})
}

func (t *target) expectBuckets(p Prepare) {
	for i, b := range t.parts {
		quiet := slices.IndexFunc(p.Quiet, func(q Quiet) bool { return q.Bucket == b.id })
		if quiet >= 0 {
			b.awaitLists(slices.Clone(p.Quiet[quiet].Holders))
			b.awaiter = awaiter{holder: t.peer, until: t.now + handshakeTimeout}
		}
		t.routeBucket(b, steering.Route{Kind: steering.InHandoff, Epoch: t.claims[i].Epoch, Slot: t.slot, Quiet: quiet >= 0})
	}
	t.noteStandInsOf(t.parts)
	for _, s := range p.Stragglers {
		if s.Holder != t.self.Addr {
			e := t.afresh(s.Flow)
			e.epoch = s.Epoch
			t.sendAway(e, s.Holder)
		}
	}
	for _, end := range p.Ended {
		if t.flowRoutes >= maxFlowRoutes/2 {
			t.dropped.TimeWaits++
			continue
		}
		e := t.afresh(end.Flow)
		t.become(e, ended)
		e.until, e.born = t.now+min(end.For, timeWait), bornAt(t.admitted+p.Waited, end.Age)
		t.keepQuiet(e)
	}
}

// afresh adds an entry for a flow that an arriving bucket has elsewhere. Any that
// is here already is a straggler which an owner's death struck off the list.
func (t *target) afresh(f steering.Flow) *entry {
	b := t.bucketOf(f)
	if b.entry(f) != nil {
		t.destroy(b, func(e *entry) bool { return e.flow == f })
	}
	return b.add(f)
}

// expectStragglers notes a hold for every flow that the source is giving up, be it a
// connection or one that has ended. The gate hears of it only at the vote. Till then it
// forwards, which fences as well, and still serves the clients if this agent fails.
func (t *target) expectStragglers(p Prepare) {
	for _, e := range t.parts[0].entries {
		if !e.heldBy(t.peer.Addr) || slices.ContainsFunc(p.Stragglers, func(s Straggler) bool { return s.Flow == e.flow }) {
			continue
		}
		held := steering.Route{Kind: steering.InHandoff, Slot: t.slot}
		t.become(e, gone)
		if i := slices.IndexFunc(p.Ended, func(end Ended) bool { return end.Flow == e.flow }); i >= 0 {
			t.become(e, ended)
			e.until, e.born = t.now+min(p.Ended[i].For, timeWait), bornAt(t.admitted+p.Waited, p.Ended[i].Age)
			held.Epoch = e.endOfTimeWait()
		}
		t.set(e, e.state, held)
	}
}

// heldFlows returns the flows that are held one by one: a follow-up's, and
// those of a bucket that was inherited after the vote.
func (t *target) heldFlows() (held []*entry) {
	for _, b := range t.parts {
		for _, e := range b.entries {
			if e.route.Kind == steering.InHandoff {
				held = append(held, e)
			}
		}
	}
	return held
}

func (r Restored) apply(n *Node) {
	t := n.target(r.Handoff)
	if t == nil || t.state != restoring {
		return
	}
	t.state, t.demand, t.askedAt = adopting, nil, n.now
	picker := picker{Node: n}
	for i, e := range t.arriving {
		l := &loan{Loan: Loan{Handoff: t.id, Socket: r.Results[i].Socket}, entry: e}
		w := picker.next(e.flow.Service)
		switch {
		case r.Results[i].Failed.Given():
			t.refuse(l, r.Results[i].Failed)
		case w == nil:
			t.refuse(l, reason.Overload.Because("no worker for "+e.flow.Service.String()+" has room"))
		default:
			l.Worker = w.id
			t.serve(e, w, l.Socket)
			t.loans = append(t.loans, l)
			t.do(Adopt{l.Loan, e.flow})
		}
	}
	t.arriving = nil
	if t.doomed {
		t.discard()
	} else if len(t.loans) == 0 {
		t.vote()
	}
}

func (t *target) answered(a Answered) {
	l := t.loans.unanswered(a)
	if l == nil || t.state != adopting {
		return
	}
	l.answered = true
	if a.Declined.Given() {
		t.refuse(l, a.Declined)
	}
	if t.loans.allAnswered() {
		t.vote()
	}
}

// refuse leaves one connection with the source, as a straggler.
func (t *target) refuse(l *loan, why reason.Reason) {
	t.loans = remove(t.loans, l)
	t.refused = append(t.refused, Refusal{l.entry.flow, why})
	l.entry.lent = false
	if l.Socket != 0 {
		// By its tuple first: if this agent died before the Release, the next
		// would find the socket suspended and take it for a live one.
		t.do(Destroy{[]steering.Flow{l.entry.flow}})
		t.release(t.id, []Loan{l.Loan}, true)
	}
	t.sendAway(l.entry, t.peer.Addr)
}

func (t *target) vote() {
	t.missed(t.loans, t.askedAt)
	late := t.loans.where(func(l *loan) bool { return !l.answered || l.entry.state != served })
	for _, l := range late {
		t.refuse(l, reason.Timeout.Because("a worker did not adopt it in time"))
	}
	if t.followUp {
		for _, e := range t.heldFlows() {
			t.do(SetFlow{e.flow, e.route})
		}
	}
	t.state, t.votedAt, t.deadline = voted, t.now, t.now+retryInterval
	t.send(t.peer, t.id, Vote{t.refused})
}

func (t *target) activate() {
	t.state = active
	// First, or what was held for them would be replayed to no socket, and draw a reset.
	for _, e := range t.heldFlows() {
		if e.state == ended {
			t.keepQuiet(e)
		}
	}
	t.do(SetPhase{t.slot, steering.Active})
	t.resume(t.id, t.loans.giveBack())
	t.loans = nil
	t.takeOver()
}

// takeOver makes the routes of an active handoff permanent, and has its claims stored.
func (t *target) takeOver() {
	for _, e := range t.heldFlows() {
		t.routeFlow(e, steering.Route{})
	}
	for _, b := range t.parts {
		t.own(b, b.route.Epoch)
		if !t.followUp {
			t.touch(b)
			b.nextTry = 0
		}
	}
	if !t.followUp {
		t.storedAt = t.publishing.change()
	}
	t.finishIfDone()
}

// discard gives the handoff up. After the vote, only the source's word or its
// death may lead here.
func (t *target) discard() {
	switch t.state {
	case active, discarding:
		return
	case restoring:
		t.doomed = true
		return
	case adopting, voted:
		t.unwind()
	}
	t.state, t.demand = discarding, nil
	t.finishIfDone()
}

// unwind points the routes at the source, which keeps the epoch that the attempt used up.
func (t *target) unwind() {
	for _, e := range t.heldFlows() {
		if e.live() {
			t.do(Destroy{[]steering.Flow{e.flow}})
		}
		e.lent = false
		t.sendAway(e, t.peer.Addr)
	}
	for _, b := range t.parts {
		if b.route.Kind == steering.InHandoff {
			t.destroy(b, func(e *entry) bool { return !e.pinned() })
			t.forward(b, t.peer.Addr, b.route.Epoch)
		}
	}
	t.release(t.id, t.loans.names(), true)
	t.loans = nil
}

func (t *target) finishIfDone() {
	if t.state < active || t.unsettled[t.id] > 0 || t.storedAt > t.publishing.stored {
		return
	}
	for _, b := range t.parts {
		b.busy = false
		t.forget(b, func(e *entry) bool { return e.state == gone && b.owned() })
	}
	t.freeSlot(t.slot)
	t.targets = remove(t.targets, t)
	if t.state == active {
		t.send(t.peer, t.id, Ack{})
	}
}
