package handoff

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A claim is inherited when its bucket's owner, or the other party to its handoff,
// is unheard or dead. New clients must not wait for that one, so a handoff with
// it is cut short if it can be, and otherwise goes on beside the new claim.

func (in Inherit) apply(n *Node) {
	for _, c := range in.Claims {
		b := n.bucket(c.Bucket)
		if !b.lacks(c.Epoch) || c.Epoch <= b.inherited {
			continue
		}
		if b.inherited == 0 {
			n.inheriting = append(n.inheriting, b)
		}
		b.inherited = c.Epoch
		n.publishing.change()
	}
	n.takeInherited()
}

// lacks reports whether an inherited epoch is news. The dead may have taken the same
// one and told a holder of it, without storing it. No front steers by such a claim.
func (b *bucket) lacks(inherited steering.Epoch) bool {
	return inherited > b.route.Epoch || inherited == b.route.Epoch && b.route.Kind == steering.Forward
}

func (n *Node) takeInherited() {
	n.inheriting = slices.DeleteFunc(n.inheriting, func(b *bucket) bool {
		if b.lacks(b.inherited) {
			if b.busy && !n.makeWay(b) {
				return false
			}
			n.inherit(b)
		}
		b.inherited = 0
		n.touch(b)
		return true
	})
}

// makeWay reports whether b's handoff has ended, or can go on once b is inherited.
func (n *Node) makeWay(b *bucket) bool {
	if s := n.sourceOf(b); s != nil {
		s.abort(reason.Stale.Because("the bucket has been inherited"))
		// The sockets that it gave up must be gone before the fence is.
		if s.state == committed && n.unsettled[s.id] == 0 {
			s.letGo(b)
		}
		return !b.busy || b.owned()
	}
	t := n.targetOf(b)
	switch {
	case t == nil || b.owned():
	case t.state < voted:
		t.discard()
	case t.state == voted:
		t.holdOneByOne(b)
		return true
	}
	return !b.busy || b.owned()
}

// holdOneByOne keeps b's dormant sockets waiting for the decision, without the rest of b.
func (t *target) holdOneByOne(b *bucket) {
	for _, e := range b.entries {
		if e.live() && !e.pinned() {
			t.routeFlow(e, steering.Route{Kind: steering.InHandoff, Slot: t.slot})
		}
	}
}

func (n *Node) inherit(b *bucket) {
	n.withdrawIntent(b)
	if b.owned() {
		b.overtakeHandshakes()
	} else {
		n.keepTaken(b)
	}
	for _, e := range b.entries {
		n.doubt(e)
	}
	// Even one that is here already: a successor that died with the store may have left stragglers.
	b.unlisted, b.awaiter = nil, steering.Peer{}
	n.ownAs(b, b.inherited, b.inherited > 1) // one that was only just dealt needs no list
}
