package handoff

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A successor does not know which of a bucket's tuples are alive elsewhere: on an
// owner that is only unheard, or on a holder of its stragglers. So it keeps the
// bucket quiet. It serves new clients, resets nobody, and its gate sends the
// holders a copy of every packet that it has no connection for.
//
// The store names every gateway that may be a holder. The successor asks each for
// its list, and the quiet ends when each has answered or is dead, however long that
// takes. A quiet bucket moves like any other, with the names of those still awaited.
//
// The gate remembers that a bucket is quiet, so a new agent asks afresh.

// Unlisted returns the quiet buckets that are waiting for their [Holders].
func (n *Node) Unlisted() []steering.Bucket {
	var buckets []steering.Bucket
	for _, b := range n.split {
		if b.owned() && b.holdersUnknown() {
			buckets = append(buckets, b.id)
		}
	}
	return buckets
}

func (h Holders) apply(n *Node) {
	for _, id := range n.Unlisted() {
		if holders, known := h.Of[id]; known {
			b := n.bucket(id)
			b.awaitLists(appendNew(slices.Clone(holders), n.self))
			b.nextTry = 0
			n.strikeOff(b, n.self)
		} else if likely := h.Likely[id]; len(likely) > 0 {
			n.copyToLikely(n.bucket(id), likely)
		}
	}
}

func (n *Node) copyToLikely(b *bucket, holders []netip.Addr) {
	if len(holders) > 1 {
		b.copied = len(holders)
		n.do(CopyTo{b.id, b.route.Epoch, holders})
	}
	if holders[0] != b.route.Peer {
		n.routeBucket(b, steering.Route{Kind: steering.Local, Epoch: b.route.Epoch, Quiet: true, Peer: holders[0]})
	}
}

// awaitLists forgets the last question. An answer to that could name a connection that has moved since.
func (b *bucket) awaitLists(holders []steering.Peer) {
	b.unlisted, b.answeredBy, b.listID, b.copiedAt = holders, nil, 0, 0
}

// strikeOff stops waiting for some of b's holders, and ends its quiet if they were the last.
func (n *Node) strikeOff(b *bucket, holders ...steering.Peer) {
	if !b.owned() || len(b.unlisted) == 0 {
		return
	}
	b.unlisted = slices.DeleteFunc(b.unlisted, func(p steering.Peer) bool { return slices.Contains(holders, p) })
	route := steering.Route{Kind: steering.Local, Epoch: b.route.Epoch}
	if route.Quiet = len(b.unlisted) > 0; route.Quiet {
		route.Peer = n.copiesGoTo(b)
	} else {
		b.keptFor, b.contested = nil, nil
	}
	if n.copyToAll(b); route != b.route {
		n.routeBucket(b, route)
	}
}

// copiesGoTo prefers a holder that can be heard. Any others get side copies.
func (n *Node) copiesGoTo(b *bucket) netip.Addr {
	switch heard := slices.IndexFunc(b.unlisted, func(p steering.Peer) bool { return !n.isDown(p.Addr) }); {
	case len(b.unlisted) > 0:
		return b.unlisted[max(heard, 0)].Addr
	case b.owned():
		return b.route.Peer
	}
	return netip.Addr{}
}

// wouldHide reports whether b must not move just now. A handshake would stay as a straggler, and no
// copy is made of a straggler's packets. Its SYN may be forged, for a tuple that a holder is serving.
// Or it is from before this gateway lost the bucket, and its client has since connected to a holder.
func (n *Node) wouldHide(b *bucket) bool {
	serving := slices.ContainsFunc(b.unlisted, func(p steering.Peer) bool { return !n.isDown(p.Addr) })
	return len(b.unlisted) > 0 && slices.ContainsFunc(b.entries, func(e *entry) bool { return e.state == handshaking && (serving || e.overtaken) })
}

// copyToAll tells the gate if b has several holders. It then passes no repeated SYN-ACK back to one of them (bpf/handshake/detour.h).
func (n *Node) copyToAll(b *bucket) {
	count := len(b.unlisted)
	if count == 0 || max(count, b.copied) < 2 || count == b.copied && b.copiedAt == b.route.Epoch {
		return
	}
	b.copied, b.copiedAt = count, b.route.Epoch
	all := CopyTo{Bucket: b.id, Epoch: b.route.Epoch}
	for _, p := range b.unlisted {
		if count > 1 {
			all.Holders = append(all.Holders, p.Addr)
		}
	}
	n.do(all)
}

// awaitsOtherThan reports whether some other holder has yet to say anything of b.
func (b *bucket) awaitsOtherThan(holder steering.Peer) bool {
	return slices.ContainsFunc(b.unlisted, func(p steering.Peer) bool { return p != holder && !slices.Contains(b.answeredBy, p) })
}

// askForLists spares the holders that cannot answer. There may be thousands of their buckets.
func (n *Node) askForLists(b *bucket) {
	if n.copyToAll(b); len(b.unlisted) > 0 {
		b.listID = n.newID()
	}
	for _, holder := range b.unlisted {
		if n.mayAnswer(holder.Addr) {
			n.send(holder, b.listID, List{Claim: b.claim(), Rivals: b.rivals(holder)})
		}
	}
}

func (n *Node) mayAnswer(holder netip.Addr) bool {
	return !n.isDown(holder) && (!slices.Contains(n.liveness.Returning, holder) || slices.Contains(n.partlyBack, holder))
}

// notePartlyBack is for a holder that cedes in parts. It stays Returning until its lists have freed room for the rest.
func (n *Node) notePartlyBack(holder netip.Addr) { n.partlyBack = appendNew(n.partlyBack, holder) }

// A question is a List. Those of one epoch come from one gateway.
type question struct {
	epoch steering.Epoch
	id    ID
}

// follows allows for a new agent, whose IDs rise from a random start.
func (q question) follows(p question) bool {
	const overtakenBy = 1 << 24 // more IDs than an agent uses while a message is on its way
	return q.epoch == p.epoch && p.id-q.id > overtakenBy
}

// list answers once any handoff of the bucket is over, for only then is it
// certain what stays. From then on no flow can be added to those.
func (n *Node) list(owner steering.Peer, id ID, l List) {
	b := n.learnOwner(owner.Addr, l.Claim)
	if b == nil || b.awaiting && n.now < n.awaitedUntil(b) {
		return
	}
	n.stopAwaiting(b)
	b.mayBeQuiet, b.returnedBy = true, n.now+giveBackTimeout
	if n.listed >= maxListed {
		return // it will be asked again
	}
	n.listed += len(b.entries) + len(b.ended)
	// A handshake that the owner cannot have heard of is listed, to be judged in its turn.
	q := question{l.Claim.Epoch, id}
	superseded := func(e *entry) bool { return slices.Contains(l.Superseded, e.flow) }
	var flows []steering.Flow
	for _, e := range b.toList(owner) {
		n.doubt(e)
		flows = append(flows, e.flow)
	}
	judged := func(e *entry) bool { return superseded(e) && q.follows(e.named) }
	sealed := map[*entry]steering.Route{} // with the route that each had
	for _, e := range b.entries {
		if judged(e) && n.takesNoSyn(e.route) {
			sealed[e], flows = e.route, appendNew(flows, e.flow)
			n.sealForVerdict(e, heldSeal)
		}
	}
	fresh := q.epoch != b.answered.epoch || q.follows(b.answered) // else the owner may go by an earlier answer
	if fresh {
		b.answered = q
	}
	n.look(flows, func(seen kernelStates) {
		n.abandon(b, func(e *entry) bool {
			route, ok := sealed[e]
			// A connection that has opened since it was listed is listed again, for a flood may have hidden its handshake.
			return ok && judged(e) && n.takesNoSyn(route) && (e.namedOpen || seen[e.flow] != Open)
		})
		held := Held{Claim: l.Claim, Ended: append(n.standsInFor(b), n.lingeringIn(b)...), Reclaim: n.wantsBack(b)}
		for _, e := range b.toList(owner) {
			if superseded(e) || e.route.IsSealed(n.now+ownerSilence) { // a pause or a crash may have left one held
				n.sealForVerdict(e, verdictSeal)
			}
			if seen[e.flow] == HalfOpen {
				e.until = n.now + handshakeTimeout // it cannot follow its bucket until the owner has taken this list
			}
			open := seen[e.flow] == Open
			if fresh && (e.named.epoch != q.epoch || open && !e.namedOpen) {
				e.named, e.namedOpen = q, open
			}
			if n.stateOf(e, seen) == TimeWait {
				held.Ended = append(held.Ended, n.asEnded(e))
			}
			h := HeldFlow{Flow: e.flow, State: n.stateOf(e, seen), Age: n.age(e), Answered: e.openingAt(e.acked) >= 0}
			if open && slices.Contains(l.Rivals, e.flow) {
				h.Hearing, h.Oldest = n.hearingFor(e, owner), e.state == served && max(e.since, e.born) < b.soleAt
			}
			held.Flows = append(held.Flows, h)
		}
		n.send(owner, id, held)
	})
}

// A listing is a holder's answer to a List.
type listing struct {
	Held
	holder steering.Peer
	id     ID
}

// askedAbout returns nil unless l answers the latest List for its bucket, and no handoff is in its way. An
// answer to an earlier one could name a tuple that the holder has since given up.
func (n *Node) askedAbout(l listing) *bucket {
	if uint32(l.Claim.Bucket) >= n.layout.Buckets {
		return nil
	}
	b := n.bucket(l.Claim.Bucket)
	isHeld := func(h HeldFlow) bool { e := b.entry(h.Flow); return e != nil && e.route.Kind == steering.InHandoff }
	busy := b.busy && (!n.takesAnother(b, l.holder.Addr) || slices.ContainsFunc(l.Flows, isHeld))
	if busy || l.id != b.listID || !slices.Contains(b.unlisted, l.holder) {
		return nil
	}
	return b
}

// takeList forwards a holder's stragglers to it.
func (n *Node) takeList(b *bucket, l listing, seen kernelStates) {
	holder := l.holder
	b.answeredBy = appendNew(b.answeredBy, holder)
	n.keepEnded(l.Ended...)
	// What it leaves out, it does not have. Else two holders that each have what the other is thought to would wait for each other.
	for _, e := range b.entries {
		if e.heldBy(holder.Addr) {
			e.listedAs, e.listedAt = NoSocket, n.now
		}
	}
	var superseded []steering.Flow
	complete := true
	for _, h := range l.Flows {
		if n.bucketOf(h.Flow) != b {
			continue
		}
		switch n.winner(b, h, holder, seen) {
		case theHolder:
			n.yieldTuple(b, h, holder, seen)
		case theOwner:
			superseded = append(superseded, h.Flow)
		case nobodyYet:
			complete = false
		}
	}
	if len(superseded) > 0 {
		b.listID = n.newID()
		n.send(holder, b.listID, List{Claim: b.claim(), Superseded: superseded, Rivals: b.rivals(holder)})
	} else if complete {
		n.strikeOff(b, holder)
		if l.Reclaim {
			n.owe(b, holder)
		}
	}
}
