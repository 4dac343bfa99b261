package handoff

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A handshake that the ledger has forgotten may finish after its bucket has left, and only this
// kernel can finish it. So the source names itself as a holder that has yet to list its stragglers.
// The owner then keeps the bucket quiet (quiet.go), and sends it what it would have reset.
// Each latecomer that the kernel accepts becomes a straggler. The source answers the owner's
// List once the last forgotten handshake has had its time.
//
// The gate remembers the wait, so a new agent goes on with it.

// awaitLatecomers is for a bucket that is held.
func (n *Node) awaitLatecomers(b *bucket, target steering.Peer) {
	b.lateUntil = max(b.lateUntil, n.missedLateUntil)
	// Copies go to one holder. One that is unheard may be serving whole connections by them.
	needed := slices.ContainsFunc(b.unlisted, func(p steering.Peer) bool { return n.isDown(p.Addr) })
	if n.now < b.lateUntil && !needed && !b.holdersUnknown() {
		b.awaiting, b.leftTo = true, target
		n.markSplit(b)
		n.do(AwaitLatecomers{b.id, b.route.Epoch, b.lateUntil})
	}
}

// resumeAwaiting takes only waits that are not over, for then no list has been sent. A handoff that is rolled back ends its own.
func (n *Node) resumeAwaiting(awaited map[steering.Bucket]AwaitLatecomers) {
	for _, b := range n.met {
		left := b.route.Kind == steering.InHandoff || b.route.Kind == steering.Forward && !b.busy
		if w := awaited[b.id]; left && w.Epoch == b.route.Epoch && n.now < w.Until {
			b.awaiting, b.lateUntil = true, w.Until
			n.markSplit(b)
		}
	}
}

// takesLatecomers is false until the handoff is over, since a socket that it gave up must get no route.
func (b *bucket) takesLatecomers() bool { return b.awaiting && b.route.Kind == steering.Forward }

// addLatecomer is for a flow that has a connection here, by the kernel's word.
func (n *Node) addLatecomer(f steering.Flow) {
	if b := n.bucketOf(f); b.takesLatecomers() && b.entry(f) == nil {
		e := b.add(f)
		e.born, e.latecomer = n.now, true
		n.become(e, unattended)
		e.passing = n.now + passingFor
		n.pin(e)
	}
}

// toList leaves out what the owner had in the Prepare. A flood's are so many that the answers would come too late to count.
func (b *bucket) toList(owner steering.Peer) []*entry {
	if owner != b.leftTo {
		return b.entries
	}
	return slices.DeleteFunc(slices.Clone(b.entries), func(e *entry) bool { return !e.latecomer })
}

// endsWait reports whether r is more than the rest of the handoff that began the wait.
func (b *bucket) endsWait(r steering.Route) bool {
	return r.Kind != steering.Forward || r.Epoch != b.route.Epoch || b.route.Kind == steering.Forward && r.Peer != b.route.Peer
}

func (n *Node) stopAwaiting(b *bucket) {
	if b.awaiting {
		b.awaiting = false
		n.publishing.change()
	}
}

// An awaiter is, to a bucket's owner, the source that named itself as a holder. Its latecomers are
// served by copies until it has listed them, so a SYN for one's tuple is answered here. Anybody
// can send that, again and again, and it must not keep the source's drain from ending.
type awaiter struct {
	holder steering.Peer
	heard  bool
	until  time.Duration // when its list is due, and then when the handshakes that contest that have had their time
}

func (a *awaiter) hear(holder steering.Peer, now time.Duration) {
	if holder == a.holder && !a.heard {
		a.heard, a.until = true, now+handshakeTimeout
	}
}

func (a *awaiter) isDue(holder netip.Addr, now time.Duration) bool {
	return holder == a.holder.Addr && a.heard && now >= a.until
}

// isAwaited reports whether b must not move on yet, which would end its source's wait.
func (n *Node) isAwaited(b *bucket) bool {
	a := b.awaiter
	return n.now < a.until+ownerSilence && slices.Contains(b.unlisted, a.holder) && !n.isDown(a.holder.Addr)
}
