package handoff

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// stragglers is the scope of a follow-up. Its parts stay with their owner, which is the target.
type stragglers struct {
	expired []steering.Flow // cookies that were given up, and could come back until the hold
}

func (*stragglers) given(*source) []*bucket        { return nil }
func (*stragglers) obstacle(*source) reason.Reason { return reason.Reason{} }

func (*stragglers) offer(s *source) Offer {
	return Offer{FollowUp: true, Demand: s.demandForOpenings(s.parts[0])}
}

// refused takes note if the owner lacks the workers or the room. A refusal names no bucket, so those that shared one ask again, each alone.
func (*stragglers) refused(s *source, r Refuse) {
	if len(s.parts) > 1 {
		return
	}
	if why := r.Reason; why.Code == reason.NoWorker || why.Code == reason.NotOptedIn || why.Code == reason.Overload {
		s.noteRefusal(true)
		for _, e := range s.candidates() {
			e.setStays(refusedByTarget(why))
		}
	}
	s.redirect(s.parts[0], r)
}

func (sc *stragglers) hold(s *source) {
	for _, e := range entriesOf(s.parts) {
		if e.state == gone && e.cookie != 0 && e.route.Kind == steering.Local {
			sc.expired = append(sc.expired, e.flow)
		}
		if !e.unforwarded && (!e.live() || s.carries(e)) {
			s.routeFlow(e, steering.Route{Kind: steering.InHandoff, Slot: s.slot})
		}
	}
	s.holdOpenings(s.parts[0]) // a bucket that has any goes alone
}

func (*stragglers) flushed(*source) {}

func (sc *stragglers) fenced(s *source, dump *Dump) {
	flows := slices.Clip(sc.expired)
	for _, m := range s.unfinished {
		flows = append(flows, m.flow)
	}
	if len(flows) > 0 {
		s.askKernel(flows...) // a handshake leaves no note when it finishes
	}
	for _, l := range s.loans {
		if s.movesEnded(l.entry) {
			dump.Ended = append(dump.Ended, l.Socket)
			for _, e := range l.members {
				s.noteLingering(e.flow)
			}
		}
	}
	// So long a wait must freeze nobody else, and a bucket's hold would take in its new clients.
	if dump.Paced = dump.Insist && find(s.loans, func(l *loan) bool { return !l.entry.mayBePaced() }) == nil; dump.Paced {
		s.turn = paced
	}
}

// movesEnded is for a connection that has ended, which only a follow-up moves, since most are closed before one begins.
// Its flow goes with it, so it waits while the tuple's next client may hold a SYN cookie of this host's.
func (s *source) movesEnded(e *entry) bool {
	return e.foundEnded && s.now >= max(e.cookie, s.missedLateUntil)
}

func (e *entry) mayBePaced() bool { return e.tries > insistAfter && e.stays.Code == reason.Socket }

func (sc *stragglers) dumped(s *source) {
	for _, f := range sc.expired {
		if e := s.bucketOf(f).entry(f); e != nil && e.live() {
			s.pin(e)
		}
	}
}

func (*stragglers) objection(s *source, refused []Refusal) reason.Reason {
	s.noteRefusal(slices.ContainsFunc(refused, func(r Refusal) bool { return r.Reason.Code != reason.Timeout }))
	return reason.Reason{}
}

func (*stragglers) decided(s *source, d Decided) {
	for _, b := range s.parts {
		if d.Outcome == Aborted {
			b.aborts++
		}
		if b.apart = d.Outcome != Committed; b.apart {
			b.nextTry = s.now + retryInterval + time.Duration(s.lastID%16)*time.Millisecond
		} else if b.aborts = 0; d.Moved == 0 && d.Stayed > 0 {
			// The owner cannot move the bucket during a follow-up, so leave it as long again.
			b.nextTry = s.now + min(d.Frozen, recallInterval)
		}
	}
}

func (*stragglers) undo(s *source, b *bucket) {
	for _, e := range b.entries {
		s.pin(e)
	}
}

func (*stragglers) finish(s *source, b *bucket) {
	if s.held && !b.holdsStragglers() {
		s.publishing.change() // or a successor would wait to hear from this gateway
	}
}

func (*stragglers) closed(*Node, steering.Peer) reason.Reason { return reason.Reason{} }

func (*stragglers) check(n *Node, holder steering.Peer, c steering.Claim) Refuse {
	b := n.bucket(c.Bucket)
	if b.route.Kind == steering.Forward {
		return Refuse{Reason: reason.Stale.Because("the bucket has moved on"), Owner: b.route.Peer, Epoch: b.route.Epoch}
	}
	if !b.owned() {
		// It has booted since. Whoever owns the bucket will ask the holder.
		return Refuse{Reason: reason.Stale.Because("it knows nothing of the bucket")}
	}
	if b.route.Quiet && (len(b.unlisted) == 0 || slices.Contains(b.unlisted, holder)) {
		return Refuse{Reason: reason.Busy.Because("it has yet to hear which stragglers there are")}
	}
	if find(b.entries, func(e *entry) bool { return e.heldBy(holder.Addr) }) != nil {
		return Refuse{}
	}
	if n.liveness.Unsure { // if it was skipped, others may have served the bucket meanwhile
		return Refuse{Reason: reason.Busy.Because("it has yet to learn what happened while it was away")}
	}
	return Refuse{Reason: reason.Stale.Because("it lists no such stragglers"), Disowned: true}
}

// screen deals with groups that the owner lists only in part, since their other sockets had ended when it was told.
// It lists those too. If it has used one's tuple again, that group stays where it is for now.
func (*stragglers) screen(t *target, p Prepare) Prepare {
	p.Conns = slices.DeleteFunc(slices.Clone(p.Conns), func(c Conn) bool {
		b := t.bucketOf(c.Flow)
		unlisted := slices.DeleteFunc(c.Flows(), func(f steering.Flow) bool {
			e := b.entry(f)
			return e != nil && e.heldBy(t.peer.Addr)
		})
		if len(unlisted) > len(c.Legs) || !slices.Contains(t.parts, b) {
			return false // which is a flaw
		}
		if slices.ContainsFunc(unlisted, func(f steering.Flow) bool { return b.entry(f) != nil || t.bucketOf(f) != b }) {
			t.refused = append(t.refused, Refusal{c.Flow, reason.Busy.Because("one of its connections has ended, and another now has the same addresses")})
			for _, f := range c.Flows() {
				p.Stragglers = append(slices.Clip(p.Stragglers), Straggler{Flow: f, Holder: t.peer.Addr})
			}
			return true
		}
		for _, f := range unlisted {
			t.sendAway(b.entryOrNew(f), t.peer.Addr)
		}
		return false
	})
	return p
}

func (*stragglers) mayArrive(t *target, e *entry, at steering.Epoch) bool {
	return e != nil && e.heldBy(t.peer.Addr) && at > e.epoch
}

// expect notes a hold for every flow that the source is giving up, be it a
// connection or one that has ended. The gate hears of it only at the vote. Till then it
// forwards, which fences as well, and still serves the clients if this agent fails.
func (*stragglers) expect(t *target, p Prepare) {
	for _, e := range entriesOf(t.parts) {
		if !e.heldBy(t.peer.Addr) || slices.ContainsFunc(p.Stragglers, func(s Straggler) bool { return s.Flow == e.flow }) {
			continue
		}
		t.become(e, gone)
		t.set(e, gone, steering.Route{Kind: steering.InHandoff, Slot: t.slot})
	}
}
