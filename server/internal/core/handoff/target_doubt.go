package handoff

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A commit that a cut keeps from its target goes round by the store. The source
// stores its ID, and a target in doubt looks for that. The source also marks its
// intents, for the sake of successors.

// doubtAfter is how long after its vote a target begins to look.
const doubtAfter = 500 * time.Millisecond

// publishCommit is for a source whose Ack is overdue.
func (s *source) publishCommit() {
	if !s.published {
		s.published = true
		s.publishing.change()
	}
}

// intentOf returns b's intent as it is to be stored.
func (n *Node) intentOf(b *bucket) steering.Intent {
	intent := b.intent
	if intent.Epoch <= b.route.Epoch {
		s := n.sourceOf(b)
		intent.Committed = s != nil && s.state >= committed
	}
	return intent
}

// InDoubt reports whether the store may know how a handoff that this gateway is waiting for has ended.
// A target waits for longer by patience.
func (n *Node) InDoubt(patience time.Duration) bool {
	return slices.ContainsFunc(n.targets, func(t *target) bool { return t.state == voted && n.now >= t.votedAt+doubtAfter+patience }) ||
		slices.ContainsFunc(n.sources, (*source).overdue)
}

// takesAnother reports whether b is busy only with handoffs whose decisions are overdue, and that hold their flows one by one.
// Their sources may be away for a whole grace period, and no other holder's stragglers should wait for that.
func (n *Node) takesAnother(b *bucket, holder netip.Addr) bool {
	return b.owned() && n.targetOf(b) != nil && !slices.ContainsFunc(n.targets, func(t *target) bool {
		overdue := t.state == voted && n.now >= t.votedAt+doubtAfter
		return (!overdue || t.peer.Addr == holder) && slices.Contains(t.parts, b)
	})
}

func (c Confirmed) apply(n *Node) {
	for _, t := range slices.Clone(n.targets) {
		if t.state == voted && slices.Contains(c.Handoffs, t.id) {
			t.activate()
		}
	}
}
