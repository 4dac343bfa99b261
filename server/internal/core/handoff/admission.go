package handoff

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func (e Admission) apply(n *Node) {
	begins := e.Draining && !n.admission.Draining
	if n.admission = e; begins {
		n.drainingSince = n.now
		for _, b := range n.split {
			n.renewSeals(b)
		}
	}
}

// offered reserves room for a handoff to this gateway, or refuses it.
func (n *Node) offered(m Message, o Offer) {
	if t := find(n.targets, func(t *target) bool { return t.offer == m.ID && t.peer == m.From }); t != nil {
		if t.state == reserved {
			t.deadline = n.now + reservationTimeout // a repeat says that the snapshots are still coming
		}
		return
	}
	if refuse := n.checkOffer(m.From, o); refuse.Reason.Given() {
		n.send(m.From, m.ID, refuse)
		return
	}
	slot, ok := n.takeSlot()
	if !ok {
		n.send(m.From, m.ID, Refuse{Reason: reason.Overload.Because("it has too many handoffs under way")})
		return
	}
	t := &target{
		Node: n, id: n.newID(), offer: m.ID, peer: m.From, slot: slot,
		claims: o.Claims, followUp: o.FollowUp, demand: o.Demand, size: likelySize(o.Demand),
		admitted: n.now, deadline: n.now + reservationTimeout,
	}
	if o.Patient || o.FollowUp {
		t.extra = n.extraTime(o.Demand)
	}
	for _, c := range o.Claims {
		b := n.bucket(c.Bucket)
		b.busy = true
		t.parts = append(t.parts, b)
	}
	n.targets = append(n.targets, t)
	n.send(m.From, m.ID, Admit{Handoff: t.id, Floor: t.floor(), Extra: t.extra})
}

func (t *target) floor() (floor steering.Epoch) {
	for _, e := range t.parts[0].entries {
		if t.followUp && e.heldBy(t.peer.Addr) {
			floor = max(floor, e.epoch)
		}
	}
	return floor
}

// checkOffer returns a Refuse with no Reason if the offer can be admitted.
func (n *Node) checkOffer(from steering.Peer, o Offer) Refuse {
	switch {
	case len(o.Claims) == 0 || o.FollowUp && len(o.Claims) > 1:
		return Refuse{Reason: reason.Malformed.Because("malformed offer: wrong number of buckets")}
	case from.Addr == n.self.Addr || n.isDown(from.Addr):
		return Refuse{Reason: reason.Unreachable.Because("the source is not a live peer")}
	case !o.FollowUp && n.admission.Closed.Given():
		return Refuse{Reason: n.admission.Closed}
	case !o.FollowUp && slices.Contains(n.liveness.Missing, from.Addr):
		return Refuse{Reason: reason.NoStore.Because("the store has lost the source's intents")}
	case !o.FollowUp && slices.Contains(n.liveness.Returning, from.Addr):
		// If it was skipped, whoever adopted the bucket knew nothing of this offer.
		return Refuse{Reason: reason.NoStore.Because("the source has yet to learn which buckets it has lost")}
	case len(n.targets) >= maxIncoming || !o.FollowUp && n.flowRoutes > maxFlowRoutes:
		return Refuse{Reason: reason.Overload.Because("it has too many handoffs under way")}
	}
	for i, c := range o.Claims {
		if uint32(c.Bucket) >= n.layout.Buckets || i > 0 && slices.ContainsFunc(o.Claims[:i], sameBucket(c)) {
			return Refuse{Reason: reason.Malformed.Becausef("malformed offer: bad bucket %d", c.Bucket)}
		}
		b := n.bucket(c.Bucket)
		switch {
		case b.busy:
			return Refuse{Reason: reason.Busy.Because("a bucket is still in another handoff")}
		case o.FollowUp:
			if refuse := checkFollowUp(b, from); refuse.Disowned && n.liveness.Unsure {
				// If it was skipped, others may have served the bucket meanwhile.
				return Refuse{Reason: reason.Busy.Because("it has yet to learn what happened while it was away")}
			} else if refuse.Reason.Given() {
				return refuse
			}
		case b.owned() || c.Epoch <= b.route.Epoch || c.Epoch > steering.MaxEpoch:
			return Refuse{Reason: reason.Stale.Becausef("epoch %d of bucket %d is stale", c.Epoch, c.Bucket)}
		}
	}
	return Refuse{Reason: cmp.Or(n.shortage(o.Demand), n.unfit(o))}
}

func sameBucket(c steering.Claim) func(steering.Claim) bool {
	return func(other steering.Claim) bool { return other.Bucket == c.Bucket }
}

func checkFollowUp(b *bucket, holder steering.Peer) Refuse {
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
	if find(b.entries, func(e *entry) bool { return e.heldBy(holder.Addr) }) == nil {
		return Refuse{Reason: reason.Stale.Because("it lists no such stragglers"), Disowned: true}
	}
	return Refuse{}
}

// shortage says what is lacking to take on demand, if anything.
func (n *Node) shortage(demand []Demand) reason.Reason {
	if totalConns(demand) > max(n.spareLoans(), 0) {
		return reason.Overload.Because("its agent is out of descriptors")
	}
	if n.incomingBytes()+likelySize(demand) > maxIncomingBytes {
		return reason.Overload.Because("it has no memory for more snapshots")
	}
	promised := 0
	for _, t := range n.targets {
		promised += totalConns(t.demand)
	}
	for _, d := range demand {
		if why := n.mismatch(d); why.Given() {
			return why
		}
		promised += d.Conns
		room, workers := 0, 0
		for _, w := range n.workers {
			if w.takes(d.Port) {
				workers++
				room += max(w.process.room, 0)
			}
		}
		switch {
		case workers == 0 && find(n.workers, func(w *worker) bool { return w.port == d.Port && w.stationary }) != nil:
			return reason.NotOptedIn.Becausef("its server on port %d has not opted in to moves", d.Port)
		case workers == 0:
			return noWorkerFor(d.Port)
		case promised > room:
			return noRoomFor(d.Port)
		}
	}
	return reason.Reason{}
}

// flaw says what is wrong with a Prepare, if anything. It changes nothing.
func (t *target) flaw(p Prepare) string {
	if len(p.Conns) > maxLoansPerHandoff {
		return "too many connections"
	}
	flows := make([]steering.Flow, 0, len(p.Conns)+len(p.Stragglers)+len(p.Ended))
	for _, c := range p.Conns {
		flows = append(flows, c.Flow)
	}
	for _, s := range p.Stragglers {
		flows = append(flows, s.Flow)
	}
	for _, e := range p.Ended {
		flows = append(flows, e.Flow)
	}
	seen := make(map[steering.Flow]bool, len(flows))
	for _, f := range flows {
		if seen[f] || !slices.Contains(t.parts, t.bucketOf(f)) {
			return fmt.Sprintf("%v is repeated, or is not in an offered bucket", f)
		}
		seen[f] = true
	}
	for _, c := range p.Conns {
		e := t.bucketOf(c.Flow).entry(c.Flow)
		if t.followUp && (e == nil || !e.heldBy(t.peer.Addr) || c.Epoch <= e.epoch) || !t.followUp && e != nil && e.live() {
			return fmt.Sprintf("epoch %d of %v is stale", c.Epoch, c.Flow)
		}
	}
	return ""
}
