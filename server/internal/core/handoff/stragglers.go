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

func (n *Node) markSplit(b *bucket) {
	if !b.isSplit {
		b.isSplit = true
		n.split = append(n.split, b)
	}
}

// tendStragglers brings stragglers and their buckets together again.
func (n *Node) tendStragglers() {
	followUps, bare := n.followUps(false), n.bareFollowUps()
	// All at once they would overflow the agent's queue, and the same buckets' would be lost every time.
	recalls, waiting := max(minRecalls, len(n.split)/16), 0
	for i, b := range slices.Clone(n.split) {
		switch {
		case b.busy || n.now < b.nextTry:
		case b.owned() && recalls == 0:
			waiting = cmp.Or(waiting, i)
		case b.owned():
			recalls--
			n.recall(b)
			n.askForLists(b)
		case b.awaiting: // its owner takes no follow-up before the list
			if n.now >= b.lateUntil+ownerSilence {
				n.stopAwaiting(b)
			}
		case n.isDown(b.route.Peer):
			// Wait for the successor to make itself known.
		case n.awaitsReturn(b):
			n.askBack(b)
		case b.tally.onlyOfAFlood():
			if bare < n.ration(maxBareFollowUps) && n.followUp(b) {
				bare++
			}
		case followUps < n.ration(maxFollowUps) && n.followUp(b):
			followUps++
		}
	}
	if waiting > 0 {
		n.split = slices.Concat(n.split[waiting:], n.split[:waiting]) // they go first next time
	}
	n.split = slices.DeleteFunc(n.split, func(b *bucket) bool {
		b.isSplit = b.busy || b.awaiting || b.recalled || !b.owned() && n.awaitsReturn(b) || b.route.Quiet ||
			slices.ContainsFunc(b.entries, func(e *entry) bool { return e.pinned() || e.state == away })
		return !b.isSplit
	})
}

// followUps counts those that are undecided. Paced ones have turns of their own, since each can take seconds.
func (n *Node) followUps(paced bool) (count int) {
	for _, s := range n.sources {
		if s.followUp && s.state < committed && s.paced == paced && !s.bare {
			count++
		}
	}
	return count
}

// bareFollowUps have turns of their own too, and many more. They freeze nobody, and a flood needs one for every bucket.
func (n *Node) bareFollowUps() (count int) {
	for _, s := range n.sources {
		if s.bare && s.state < committed {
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
	if i, known := n.search(c.Bucket); known {
		n.renewSeals(n.met[i])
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
	if s := n.sourceOf(b); news && s != nil && s.followUp && s.state == offering {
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

// followUp starts a follow-up for b, if there is anything to move or to tell.
func (n *Node) followUp(b *bucket) bool {
	news := b.hasNews()
	if !news && b.tally.unfinished+b.tally.over == len(b.entries) {
		return false
	}
	s := &source{Node: n, followUp: true, bare: b.tally.onlyOfAFlood(), parts: []*bucket{b}, peer: steering.Peer{Addr: b.route.Peer}}
	if len(s.candidates()) == 0 {
		s.only = find(b.entries, n.mayLeave)
		if s.only == nil && !news {
			return false
		}
	}
	movers := s.candidates()
	s.paced = len(movers) > 0 && find(movers, func(e *entry) bool { return !e.mayBePaced() }) == nil
	if s.paced && n.followUps(true) >= n.ration(maxFollowUps) {
		return false
	}
	// A target that keeps missing the deadline is slow, not dead, or it would not admit.
	s.patience = min(max(b.aborts-2, 0), 4)
	if s.bare && b.tally.pinned > floodedAbove {
		s.patience = max(s.patience, 2) // both agents are busy with the flood, and nobody is frozen
	}
	b.recalled = false
	s.offer()
	return true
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
			// Fence it by a route of its own, which a restart would still find.
			n.routeFlow(e, steering.Route{Kind: steering.Forward, Peer: b.route.Peer})
			n.publishing.change()
			n.keepUnplaced(e)
		}
	}
	n.destroy(b, doomed)
}
