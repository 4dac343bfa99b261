package handoff

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

type sourceState uint8

const (
	offering sourceState = iota
	yielding
	flushing
	dumping
	voting
	committed // until the target acknowledges
	closing   // until the workers have their verdicts
)

// A source is a handoff from this gateway. This file takes it to the offer and
// from the vote; freeze.go has the part between.
type source struct {
	*Node
	id      ID // the offer's, until the target names the handoff
	request uint64
	peer    steering.Peer
	slot    steering.Slot
	parts   []*bucket
	// followUp says that the stragglers of parts[0] move, and not the bucket.
	followUp bool
	bare     bool   // it is a follow-up that began with no connection to move
	only     *entry // in a follow-up, a straggler that moves alone
	patience int
	floor    steering.Epoch // from the Admit
	extra    time.Duration  // likewise

	state     sourceState
	deadline  time.Duration
	reminder  Message // the offer, which renews the target's reservation if it is repeated
	remindAt  time.Duration
	admitted  time.Duration
	paced     bool // its dump may outlast the reservation
	waited    time.Duration
	loans     loans
	size      int
	stayed    int
	silent    int
	held      bool          // the gate has a record, and routes that point to it
	recovered bool          // after its commit, by a new agent
	repeated  bool          // its commit was not acknowledged at once
	published bool          // the store has been given the commit
	doomed    reason.Reason // why to abort as soon as the dump is done

	// For a commit that is not acknowledged (owed.go).
	committedAt time.Duration
	given       []steering.Claim // of the buckets that it has let go
	noted       bool             // the next agent will know of those
	relieved    bool             // it has no buckets left, and the store keeps it for its target

	// For handshakes that were forgotten (forgotten.go).
	poll    ID
	unheard []WorkerID // those that have yet to answer it
	vote    *Vote      // which waits for them

	expired []steering.Flow // a follow-up's cookies that were given up, and could come back until its hold
}

func (st Start) apply(n *Node) {
	s := &source{Node: n, request: st.Request, patience: min(st.Patience, maxPatience)}
	for _, id := range st.Buckets {
		b := n.bucket(id)
		if n.ready(b) && (len(s.parts) == 0 || b.intent.Target == s.peer) && !slices.Contains(s.parts, b) {
			s.peer = b.intent.Target
			s.parts = append(s.parts, b)
		}
	}
	s.offer()
}

// ready reports whether b's intended move can begin. The stored intent is what lets
// the fleet find the bucket if this gateway or the target dies. A target that has
// yet to list what it holds of b could have two connections for one tuple.
func (n *Node) ready(b *bucket) bool {
	return b.free() && b.intent.Epoch > b.route.Epoch && b.storedAt <= n.publishing.stored &&
		!n.wouldHide(b) && !n.isAwaited(b) && !slices.Contains(b.unlisted, b.intent.Target) && !slices.ContainsFunc(n.sources, func(s *source) bool { return s.mayHaveTaken(b) })
}

// mayHaveTaken reports whether s's target may have connections of b that the store knows
// nothing of. An older agent may have inherited its own buckets, and left no note of which they were.
func (s *source) mayHaveTaken(b *bucket) bool {
	return s.recovered && !s.noted && s.state == committed && b.owned() && b.route.Quiet
}

func (s *source) offer() {
	why := s.obstacle()
	if !why.Given() {
		var ok bool
		if s.slot, ok = s.takeSlot(); !ok {
			why = reason.Overload.Because("too many handoffs are waiting for their targets")
		}
	}
	if why.Given() {
		s.report(Refused, why)
		return
	}
	s.id, s.deadline = s.newID(), s.now+min(offerTimeout<<s.patience, reservationTimeout)
	s.sources = append(s.sources, s)

	offer := Offer{FollowUp: s.followUp, Patient: s.patience > 0}
	if !s.followUp {
		offer.Services = s.Services()
	}
	for _, b := range s.parts {
		b.busy = true
		offer.Claims = append(offer.Claims, steering.Claim{Bucket: b.id, Epoch: b.intent.Epoch})
	}
	for _, e := range s.candidates() {
		offer.Demand = addDemand(offer.Demand, e)
	}
	s.reminder, s.remindAt = Message{From: s.self, To: s.peer, ID: s.id, Body: offer}, s.now+sendingTimeout
	s.do(s.reminder)
}

func (s *source) obstacle() reason.Reason {
	switch {
	case len(s.parts) == 0:
		return reason.Busy.Because("its buckets are busy")
	case s.liveness.Unsure && !s.followUp:
		return reason.Stale.Because("it has yet to learn whether others have taken its buckets")
	case s.isDown(s.peer.Addr):
		return reason.Unreachable.Because("the target is down")
	case s.now < s.blindUntil && !s.followUp:
		return reason.Restart.Because("handshakes from before the agent restarted may be unfinished")
	case s.flowRoutes > maxFlowRoutes && !s.followUp:
		return reason.Overload.Because("too many stragglers are waiting")
	case !s.followUp:
		return s.abandoning()
	}
	return reason.Reason{}
}

func (s *source) isWith(p steering.Peer) bool {
	return s.peer == p || s.peer == steering.Peer{Addr: p.Addr}
}

func (s *source) receive(m Message) {
	switch body := m.Body.(type) {
	case Admit:
		if s.state == offering {
			s.id, s.peer, s.floor = body.Handoff, m.From, body.Floor
			s.extra = min(max(body.Extra, 0), maxAdoptTime)
			s.yield()
		}
	case Refuse:
		offering := s.state == offering
		s.abort(body.Reason)
		if offering && s.followUp {
			s.followUpRefused(body.Reason)
			s.redirect(s.parts[0], body)
		}
	case Vote:
		if s.state == voting && s.vote == nil {
			s.vote, s.deadline = &body, min(s.now, s.deadline)+pollTimeout
			s.countVote()
		}
	case Query:
		if s.state == committed {
			s.send(s.peer, s.id, Decision{Commit: true})
		}
	case Ack:
		if s.state == committed {
			s.close()
		}
	}
}

func (u Unreachable) apply(n *Node) {
	if s := n.source(u.ID); s != nil {
		s.abort(reason.Unreachable.Because("the target is unreachable: " + u.Error))
	}
}

// A target cannot vote on what it has not got. An abort would only send the same
// snapshots again, behind these, until the link carried nothing else.
func (e Sending) apply(n *Node) {
	s := n.source(e.Handoff)
	if s == nil || s.state != voting || s.vote != nil {
		return
	}
	s.deadline = max(s.deadline, s.now+sendingTimeout+s.extra+transferTime(s.size))
	s.remind()
}

// remind renews the target's reservation.
func (s *source) remind() {
	if s.now >= s.remindAt {
		s.remindAt = s.now + sendingTimeout
		s.do(s.reminder)
	}
}

func (s *source) tick() {
	if s.now < s.deadline {
		return
	}
	switch s.state {
	case offering:
		s.abort(reason.Timeout.Because("the target did not answer the offer"))
	case yielding:
		s.hold()
	case dumping:
		if s.paced {
			s.remind()
		}
	case voting:
		if s.vote != nil {
			s.do(ListSockets{})
			return
		}
		s.abort(reason.Timeout.Because("the target did not vote in time"))
	case committed:
		s.repeated = true
		s.announce()
		s.publishCommit()
	}
}

func (s *source) voted(v Vote) {
	// A vote that has waited out a pause of this agent no longer shows that the target is alive.
	if s.now > s.deadline+staleVote {
		s.abort(reason.Timeout.Because("the agent was too slow to count the vote"))
		return
	}
	if !s.followUp && len(v.Refused) > 0 && len(v.Refused) == len(s.loans) {
		s.noteRejected(v.Refused)
		s.abort(reason.ConnectionsRefused.Because("the target refused every connection: " + v.Refused[0].Reason.Text))
		return
	}
	if s.followUp && len(v.Refused) > 0 {
		s.noteRefusal(slices.ContainsFunc(v.Refused, func(r Refusal) bool { return r.Reason.Code != reason.Timeout }))
	}
	for _, r := range v.Refused {
		if l := find(s.loans, func(l *loan) bool { return l.entry.flow == r.Flow }); l != nil {
			s.leaveBehind(l, refusedByTarget(r.Reason))
		}
	}
	s.commit()
}

func (s *source) commit() {
	// From this write on the connections are the target's, whatever happens here.
	s.do(SetPhase{s.slot, steering.Committed})
	s.state, s.committedAt = committed, s.now
	s.departures++
	s.announce()
	s.report(Committed, reason.Reason{})

	s.release(s.id, s.loans.names(), true)
	s.endTimeWaits()
	for _, b := range s.parts {
		if !s.followUp {
			b.heardUntil = s.now + ownerSilence
		}
		s.forget(b, func(e *entry) bool { return !e.pinned() && e.route.Kind != steering.InHandoff })
	}
	for _, l := range s.loans {
		if l.entry.state != forgotten {
			s.become(l.entry, gone)
		}
	}
	s.loans = nil
}

// endTimeWaits removes what is left of the ended connections that a commit gave
// up. Should their bucket return, it would answer for a tuple's next connection.
func (s *source) endTimeWaits() {
	var flows []steering.Flow
	for _, b := range s.parts {
		for _, e := range b.entries {
			if e.state == ended && !e.pinned() && e.route.Kind != steering.Quiet {
				flows = append(flows, e.flow)
			}
		}
	}
	if len(flows) > 0 {
		s.do(Destroy{flows})
	}
}

func (s *source) announce() {
	s.send(s.peer, s.id, Decision{Commit: true})
	s.deadline = s.now + 4*retryInterval
}

// abort does nothing once the handoff is decided.
func (s *source) abort(why reason.Reason) {
	switch s.state {
	case committed, closing:
		return
	case flushing, dumping:
		s.doomed = why
		return
	case offering:
		s.report(Refused, why)
	default:
		if s.held {
			s.do(SetPhase{s.slot, steering.Aborted})
		}
		s.send(s.peer, s.id, Decision{})
		s.report(Aborted, why)
		s.resume(s.id, s.loans.giveBack())
	}
	if s.held {
		s.reclaim()
	}
	s.state = closing
	s.finishIfDone()
}

// reclaim points the routes of an aborted handoff back here. The buckets keep
// the epoch that the attempt used up.
func (s *source) reclaim() {
	for _, b := range s.parts {
		if !s.followUp {
			s.own(b, b.route.Epoch)
			s.withdrawIntent(b)
			continue
		}
		for _, e := range b.entries {
			s.pin(e)
		}
	}
}

// close ends a committed handoff that the target will never ask about again.
func (s *source) close() {
	s.state = closing
	s.finishIfDone()
}

func (s *source) finishIfDone() {
	if s.state != closing || s.unsettled[s.id] > 0 {
		return
	}
	for _, b := range s.parts {
		s.leave(b)
	}
	if s.recovered || s.published {
		s.publishing.change()
	}
	s.freeSlot(s.slot)
	if s.sources = remove(s.sources, s); s.noted {
		s.noteOwed()
	}
}

// leave points b's routes past the handoff's record.
func (s *source) leave(b *bucket) {
	b.busy = false
	if b.route.Kind == steering.InHandoff {
		s.forward(b, s.peer.Addr, b.route.Epoch)
	}
	s.withdrawIntent(b)
	s.forget(b, func(e *entry) bool {
		return e.route.Kind == steering.InHandoff || !e.pinned() && (!b.owned() || e.state == gone)
	})
	if s.followUp && s.held && !b.holdsStragglers() {
		s.publishing.change() // or a successor would wait to hear from this gateway
	}
}

func (s *source) report(outcome Outcome, why reason.Reason) {
	d := Decided{ID: s.id, Request: s.request, Target: s.peer, Outcome: outcome, Reason: why}
	if outcome != Refused {
		d.Frozen, d.Silent = s.now-s.admitted, s.silent
	}
	if outcome == Committed {
		d.Moved, d.Stayed = len(s.loans), s.stayed
		if s.followUp && d.Moved == 0 && d.Stayed > 0 {
			// The owner cannot move the bucket during a follow-up, so leave it as long again.
			s.parts[0].nextTry = s.now + min(d.Frozen, recallInterval)
		}
	} else if s.followUp {
		s.parts[0].nextTry = s.now + retryInterval + time.Duration(s.lastID%16)*time.Millisecond
	}
	if s.followUp && outcome == Aborted {
		s.parts[0].aborts++
	} else if s.followUp && outcome == Committed {
		s.parts[0].aborts = 0
	}
	s.do(d)
}
