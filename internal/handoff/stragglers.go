package handoff

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/internal/steering"
)

func (e *entry) heldBy(holder netip.Addr) bool { return e.state == away && e.route.Peer == holder }

func (n *Node) markSplit(b *bucket) {
	if !b.isSplit {
		b.isSplit = true
		n.split = append(n.split, b)
	}
}

// tendStragglers brings stragglers and their buckets together again.
func (n *Node) tendStragglers() {
	followUps := 0
	for _, s := range n.sources {
		if s.followUp && s.state < committed {
			followUps++
		}
	}
	for _, b := range slices.Clone(n.split) {
		switch {
		case b.busy || n.now < b.nextTry:
		case b.owned():
			n.recall(b)
		case slices.Contains(n.condemned, b.route.Peer):
			// Adrift: wait to be told where the bucket is.
		case followUps < n.ration(maxFollowUps) && n.followUp(b):
			followUps++
		}
	}
	n.split = slices.DeleteFunc(n.split, func(b *bucket) bool {
		b.isSplit = b.busy || b.recalled || slices.ContainsFunc(b.entries, func(e *entry) bool { return e.pinned() || e.state == away })
		return !b.isSplit
	})
}

// recall keeps the holders of b's stragglers told who owns it.
func (n *Node) recall(b *bucket) {
	b.recalled, b.nextTry = false, n.now+recallInterval
	var told []netip.Addr
	for _, e := range b.entries {
		if e.state == away && !slices.Contains(told, e.route.Peer) {
			told = append(told, e.route.Peer)
			n.send(steering.Peer{Addr: e.route.Peer}, 0, Recall{steering.Claim{Bucket: b.id, Epoch: b.route.Epoch}})
		}
	}
}

// recalled has a follow-up sent even if nothing is left here, as after a
// reboot, so that the owner's list never outlives its stragglers.
func (n *Node) recalled(owner netip.Addr, c steering.Claim) {
	if uint32(c.Bucket) >= n.layout.Buckets || c.Epoch > steering.MaxEpoch {
		return
	}
	b := n.bucket(c.Bucket)
	b.hearFromOwner(n.now)
	if b.owned() || b.busy || c.Epoch < b.route.Epoch {
		return
	}
	n.forward(b, owner, c.Epoch)
	b.recalled, b.nextTry = true, 0
	n.markSplit(b)
}

// followUp starts a follow-up for b, if there is anything to move or to tell.
func (n *Node) followUp(b *bucket) bool {
	s := &source{Node: n, followUp: true, parts: []*bucket{b}, peer: steering.Peer{Addr: b.route.Peer}}
	news := b.recalled || slices.ContainsFunc(b.entries, func(e *entry) bool { return !e.live() })
	if len(s.candidates()) == 0 {
		s.only = find(b.entries, n.movable)
		if s.only == nil && !news {
			return false
		}
	}
	// A target that keeps missing the deadline is slow, not dead, or it would not admit.
	s.patience = min(max(b.aborts-2, 0), 4)
	b.recalled = false
	s.offer()
	return true
}

// redirect follows a refusal's word on where b's owner is.
func (n *Node) redirect(b *bucket, r Refuse) {
	switch {
	case r.Disowned:
		n.abandon(b)
	case r.Owner.IsValid() && r.Owner != n.self.Addr && r.Epoch > b.route.Epoch:
		n.forward(b, r.Owner, r.Epoch)
		b.nextTry = 0
	case r.Owner.IsValid():
		b.adrift = true
	}
}

// Adrift returns the buckets with stragglers here whose last known owner is
// condemned, or cannot say where they went.
func (n *Node) Adrift() []steering.Bucket {
	var adrift []steering.Bucket
	for _, b := range n.split {
		if b.route.Kind == steering.Forward && (b.adrift || slices.Contains(n.condemned, b.route.Peer)) {
			adrift = append(adrift, b.id)
		}
	}
	return adrift
}

// The stragglers of a dead owner wait for its heir, which may have their list.
func (l Located) apply(n *Node) {
	b := n.bucket(l.Claim.Bucket)
	if !b.busy && b.route.Kind == steering.Forward && l.Owner != n.self.Addr && l.Claim.Epoch >= b.route.Epoch {
		n.forward(b, l.Owner, l.Claim.Epoch)
	}
}

// abandon ends the stragglers of a bucket whose list died with an owner. The
// present one knows nothing of them, and answers their clients itself.
func (n *Node) abandon(b *bucket) {
	b.recalled = false
	for _, e := range b.entries {
		// Fence it by a route of its own, which a restart would still find.
		n.routeFlow(e, steering.Route{Kind: steering.Forward, Peer: b.route.Peer})
	}
	n.destroy(b, func(*entry) bool { return true })
}
