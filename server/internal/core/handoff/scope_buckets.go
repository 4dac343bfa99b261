package handoff

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// buckets is the scope of a handoff that gives its parts a new owner.
type buckets struct{}

func (buckets) given(s *source) []*bucket { return s.parts }

func (buckets) obstacle(s *source) reason.Reason {
	switch {
	case s.liveness.Unsure:
		return reason.Stale.Because("it has yet to learn whether others have taken its buckets")
	case s.isDown(s.peer.Addr):
		return targetDown
	case s.now < s.blindUntil:
		return reason.Restart.Because("handshakes from before the agent restarted may be unfinished")
	case !s.hasRoomToBegin():
		return tooManyStragglers
	}
	return s.abandoning()
}

func (buckets) offer(s *source) Offer {
	return Offer{Services: s.Services(), AllServices: s.parts[0].needsAll}
}

func (buckets) refused(*source, Refuse) {}

func (buckets) hold(s *source) {
	for _, b := range s.parts {
		s.routeBucket(b, steering.Route{Kind: steering.InHandoff, Epoch: b.intent.Epoch, Slot: s.slot, Quiet: b.route.Quiet})
	}
	if !s.findUnseen(s.parts...) {
		s.pollForUnseen()
	}
}

func (buckets) flushed(s *source) {
	for _, b := range s.parts {
		if s.wouldHide(b) {
			s.doomed = reason.Handshake.Because("a handshake has begun in a bucket that is shared with a gateway that has no agent")
		}
		s.awaitLatecomers(b, s.peer, b.route.Epoch)
	}
}

func (buckets) fenced(*source, *Dump) {}
func (buckets) dumped(*source)        {}

func (buckets) objection(s *source, refused []Refusal) reason.Reason {
	if len(refused) != len(s.loans) {
		return reason.Reason{}
	}
	s.noteRejected(refused)
	return reason.ConnectionsRefused.Because("the target refused every connection: " + refused[0].Reason.Text)
}

func (buckets) decided(s *source, d Decided) {
	if d.Outcome == Committed {
		s.noteGivenBack(d.Moved)
	}
}

// undo leaves b with the epoch that the attempt used up.
func (buckets) undo(s *source, b *bucket) {
	s.own(b, b.route.Epoch)
	s.withdrawIntent(b)
}

func (buckets) finish(*source, *bucket) {}

func (buckets) closed(n *Node, from steering.Peer) reason.Reason {
	switch {
	case n.admission.Closed.Given():
		return n.admission.Closed
	case slices.Contains(n.liveness.Missing, from.Addr):
		return reason.NoStore.Because("the store has lost the source's intents")
	case slices.Contains(n.liveness.Returning, from.Addr):
		// If it was skipped, whoever adopted the bucket knew nothing of this offer.
		return reason.NoStore.Because("the source has yet to learn which buckets it has lost")
	}
	return reason.Reason{}
}

func (buckets) check(n *Node, _ steering.Peer, c steering.Claim) Refuse {
	if b := n.bucket(c.Bucket); b.owned() || c.Epoch <= b.route.Epoch || c.Epoch > steering.MaxEpoch {
		return Refuse{Reason: reason.Stale.Becausef("epoch %d of bucket %d is stale", c.Epoch, c.Bucket)}
	}
	return Refuse{}
}

func (buckets) screen(_ *target, p Prepare) Prepare { return p }

func (buckets) mayArrive(_ *target, e *entry, _ steering.Epoch) bool { return e == nil || !e.live() }

func (buckets) expect(t *target, p Prepare) {
	for i, b := range t.parts {
		quiet := slices.IndexFunc(p.Quiet, func(q Quiet) bool { return q.Bucket == b.id })
		if quiet >= 0 {
			b.awaitLists(slices.Clone(p.Quiet[quiet].Holders))
			b.awaiter = t.peer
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
	if !slices.ContainsFunc(t.parts, func(b *bucket) bool { return len(b.entries) > 0 }) {
		return
	}
	for _, c := range p.Conns {
		if e := t.bucketOf(c.Flow).entry(c.Flow); e != nil {
			t.routeFlow(e, steering.Route{}) // a leftover from an earlier use of the tuple
		}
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
