package handoff

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func (e *entry) heldBy(holder netip.Addr) bool { return e.state == away && e.route.Peer == holder }

// holdsStragglers reports whether b is another gateway's, and has stragglers here.
func (b *bucket) holdsStragglers() bool {
	return b.awaiting || !b.owned() && slices.ContainsFunc(b.entries, func(e *entry) bool { return e.pinned() || e.route.Kind == steering.InHandoff })
}

// tendStragglers brings stragglers and their buckets together again.
func (n *Node) tendStragglers() {
	followUps, bareOnes := n.running(usual), n.running(bare)
	// All at once they would overflow the agent's queue, and the same buckets' would be lost every time.
	recalls, waiting := max(minRecalls, len(n.split)/16), 0
	split := slices.Clone(n.split)
	var begun []*bucket
	for i, b := range split {
		switch {
		case n.now < b.nextTry || b.busy && !n.takesAnother(b, netip.Addr{}):
		case b.owned() && recalls == 0:
			waiting = cmp.Or(waiting, i)
		case b.owned():
			recalls--
			n.recall(b)
			n.askForLists(b)
		case b.awaiting: // its owner takes no follow-up before the list
			if n.now >= n.awaitedUntil(b)+ownerSilence {
				n.stopAwaiting(b)
			}
		case n.isDown(b.route.Peer):
			// Wait for the successor to make itself known.
		case n.awaitsReturn(b):
			n.askBack(b)
		case b.tally.onlyOfAFlood():
			if bareOnes < n.ration(maxBareFollowUps) && n.followUp(b) {
				bareOnes++
			}
		case followUps < n.ration(maxFollowUps) && n.followUp(b, split[i+1:]...):
			followUps, begun = followUps+1, append(begun, b)
		}
	}
	if waiting > 0 {
		n.split = slices.Concat(n.split[waiting:], n.split[:waiting]) // they go first next time
	}
	for _, b := range begun { // or a few that keep failing would take every turn
		n.split = append(remove(n.split, b), b)
	}
	n.split = slices.DeleteFunc(n.split, func(b *bucket) bool {
		b.isSplit = b.busy || b.awaiting || b.recalled || !b.owned() && n.awaitsReturn(b) || b.route.Quiet ||
			slices.ContainsFunc(b.entries, func(e *entry) bool { return e.pinned() || e.state == away })
		return !b.isSplit
	})
}

// A turn says among which handoffs one is counted. Each kind of follow-up has its own bound.
type turn uint8

const (
	ordered turn = iota // by a Start, whose sender sets the pace
	usual
	paced // it can take seconds
	bare  // it began with no connection, so it freezes nobody, and a flood needs one for every bucket
)

// running counts the handoffs that are undecided.
func (n *Node) running(t turn) (count int) {
	for _, s := range n.sources {
		if s.turn == t && s.state < committed {
			count++
		}
	}
	return count
}

// recall keeps the holders of b's stragglers told who owns it.
func (n *Node) recall(b *bucket) {
	b.recalled, b.nextTry = false, n.now+recallInterval
	var told []netip.Addr
	for _, e := range b.entries {
		if e.state == away && !slices.Contains(told, e.route.Peer) && !n.isDown(e.route.Peer) {
			told = append(told, e.route.Peer)
			n.send(steering.Peer{Addr: e.route.Peer}, 0, Recall{b.claim()})
		}
	}
}

// recalled has a follow-up sent even if nothing is left here, as after a
// reboot, so that the owner's list never outlives its stragglers.
func (n *Node) recalled(owner netip.Addr, c steering.Claim) {
	b := n.learnOwner(owner, c)
	if met := n.met.byID[c.Bucket]; met != nil {
		n.renewSeals(met)
	}
	if b != nil {
		b.recalled = true
		n.markSplit(b)
		if n.awaitsReturn(b) {
			n.send(steering.Peer{Addr: owner}, 0, Held{Claim: c, Reclaim: true})
		}
	}
}

// learnOwner points a bucket at the maker of a claim. It returns nil if the
// claim is stale, or the bucket is in a handoff.
func (n *Node) learnOwner(owner netip.Addr, c steering.Claim) *bucket {
	if uint32(c.Bucket) >= n.layout.Buckets || c.Epoch > steering.MaxEpoch {
		return nil
	}
	b := n.bucket(c.Bucket)
	b.hearFromOwner(n.now)
	news := c.Epoch > b.route.Epoch
	if s := n.sourceOf(b); news && s != nil && !s.givesBuckets() && s.state == offering {
		s.abort(reason.Stale.Because("the bucket has a new owner"))
	}
	if b.owned() || b.busy || c.Epoch < b.route.Epoch {
		return nil
	}
	if n.forward(b, owner, c.Epoch); news {
		b.nextTry = 0
	}
	return b
}

// followUp starts a follow-up for b, if there is anything to move or to tell. Some of the others may share it.
func (n *Node) followUp(b *bucket, others ...*bucket) bool {
	news := b.hasOpenings || b.hasNews()
	if !news && b.tally.unfinished+b.tally.over == len(b.entries) {
		return false
	}
	s := &source{Node: n, scope: &stragglers{}, turn: usual, parts: []*bucket{b}, peer: steering.Peer{Addr: b.route.Peer}}
	if len(s.candidates()) == 0 {
		if s.mayCarry() > 0 {
			s.only = find(b.entries, n.mayLeave)
		}
		if s.only == nil && !news {
			return false
		}
	}
	if movers := s.candidates(); b.tally.onlyOfAFlood() {
		s.turn = bare
	} else if len(movers) > 0 && find(movers, func(e *entry) bool { return !e.mayBePaced() }) == nil {
		s.turn = paced
	}
	if s.turn == paced && n.running(paced) >= n.ration(maxFollowUps) {
		return false
	}
	// A target that keeps missing the deadline is slow, not dead, or it would not admit.
	s.patience = min(max(b.aborts-2, 0), 4)
	if s.turn == bare && b.tally.pinned > floodedAbove {
		s.patience = max(s.patience, 2) // both agents are busy with the flood, and nobody is frozen
	}
	s.gather(others)
	for _, part := range s.parts {
		part.recalled = false
	}
	s.offer()
	return true
}

// gather adds buckets of the same owner, since a handoff costs far more than a connection in it does.
func (s *source) gather(others []*bucket) {
	size := s.sharers(s.parts[0])
	for _, b := range others {
		if size == 0 || size >= min(followUpSize, s.spareLoans()) {
			return
		}
		if b.route.Kind != steering.Forward || b.route.Peer != s.peer.Addr || b.busy || s.now < b.nextTry || b.awaiting || s.awaitsReturn(b) {
			continue
		}
		if more := s.sharers(b); more > 0 {
			if size += more; size <= followUpSize {
				s.parts = append(s.parts, b)
			}
		}
	}
}

// sharers counts the stragglers that b would bring to a follow-up, or returns zero if any could keep another bucket's waiting.
// Those that have ended add to that, since each has a route to change.
func (n *Node) sharers(b *bucket) (count int) {
	if b.apart || b.hasOpenings || b.tally.onlyOfAFlood() {
		return 0
	}
	for _, e := range b.entries {
		switch {
		case !n.mayLeave(e) || e.alone:
		case e.tries >= insistAfter:
			return 0
		default:
			count += len(e.group.members)
		}
	}
	if count == 0 {
		return 0
	}
	return count + b.tally.ended/steering.WritesPerConn
}

// hasNews reports whether b's owner should be told which stragglers are left. Those of a flood end
// one after another, and a follow-up for each would keep connections waiting, so they go with a Recall's.
func (b *bucket) hasNews() bool {
	if b.tally.unfinished > floodedAbove {
		return b.recalled && b.tally.over > 0
	}
	return b.recalled || slices.ContainsFunc(b.entries, func(e *entry) bool { return !e.live() })
}

// redirect follows a refusal's word on where b's owner is.
func (n *Node) redirect(b *bucket, r Refuse) {
	switch {
	case r.Disowned:
		b.recalled = false
		n.abandon(b, func(*entry) bool { return true })
	case r.Owner.IsValid() && r.Owner != n.self.Addr && r.Epoch > b.route.Epoch:
		n.forward(b, r.Owner, r.Epoch)
		b.nextTry = 0
	}
}

// abandon ends the stragglers for which doomed is true. Their bucket's owner
// answers for those tuples itself.
func (n *Node) abandon(b *bucket, doomed func(*entry) bool) {
	for _, e := range b.entries {
		if doomed(e) {
			// Fence it by a route of its own, which a restart would still find. One that has none is fenced by its bucket's.
			if n.hasRoom(n.routesFor(e.flow), wholeMap) {
				n.routeFlow(e, steering.Route{Kind: steering.Forward, Peer: b.route.Peer})
			}
			n.publishing.change()
			n.keepUnplaced(e)
		}
	}
	n.destroy(b, doomed)
}
