package handoff

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A handshake that the ledger has forgotten may finish after its bucket has left, and only this
// kernel can finish it. So the source names itself as a holder that has yet to list its stragglers.
// The owner then keeps the bucket quiet (failover_quiet.go), and sends it what it would have reset.
// Each latecomer that the kernel accepts becomes a straggler. The source answers the owner's
// List once the last forgotten handshake has had its time.
//
// The wait is the same whoever owns the bucket, and however it left. The gate remembers it, so a new agent goes on with it.

// awaitLatecomers is for a bucket that is held, once its stragglers are pinned. A cession has no target.
func (n *Node) awaitLatecomers(b *bucket, target steering.Peer, epoch steering.Epoch) {
	b.lateUntil = max(b.lateUntil, n.missedLateUntil)
	if b.patientUntil = b.lateUntil; n.admission.isPatient() {
		b.patientUntil = max(b.lateUntil, n.forgottenUntil(b))
	}
	if n.now >= b.patientUntil {
		n.giveUpForgotten(b)
		return
	}
	b.awaiting, b.leftTo = true, target
	n.markSplit(b)
	wait := AwaitLatecomers{Bucket: b.id, Epoch: epoch, Until: b.patientUntil}
	if n.now < b.lostUntil {
		wait.Taken = slices.DeleteFunc(b.taken, func(f steering.Flow) bool { return b.entry(f) != nil })
	}
	for _, e := range b.entries {
		if !e.pinned() && (e.live() || e.state == away) {
			wait.Taken = append(wait.Taken, e.flow)
		}
	}
	b.taken = slices.Clone(wait.Taken)
	n.do(wait)
}

// keepTaken is for a bucket that comes back without the connections that left with it. If it
// leaves again, a repeat of one's first segment must still not be taken for a latecomer's.
func (n *Node) keepTaken(b *bucket) {
	if b.lostUntil = max(b.lateUntil, b.patientUntil) + handshakeLife; n.now >= b.lostUntil {
		b.taken = nil
	}
}

// resumeAwaiting goes on even with a wait that is over, for no list has named its latecomers. A handoff that is rolled back ends its own.
func (n *Node) resumeAwaiting(awaited map[steering.Bucket]time.Duration) {
	for _, b := range n.met.inOrder() {
		if b.patientUntil, b.awaiting = awaited[b.id]; b.awaiting {
			b.lateUntil, b.forgotten.restUntil = min(b.patientUntil, n.now+handshakeTimeout), b.patientUntil
			n.markSplit(b)
		}
	}
}

// takesLatecomers is false until the handoff is over, since a socket that it gave up must get no route.
func (b *bucket) takesLatecomers() bool { return b.awaiting && b.route.Kind == steering.Forward }

func (b *bucket) lacksRoute(f steering.Flow) bool {
	e := b.entry(f)
	return e == nil || e.unforwarded
}

// addLatecomer is for a flow that has a connection here, by the kernel's word. With no room it stays fenced, like one that came too late.
func (n *Node) addLatecomer(f steering.Flow) {
	if b := n.bucketOf(f); b.takesLatecomers() && b.lacksRoute(f) && n.hasRoom(1, wholeMap) {
		e := b.entryOrNew(f)
		e.setUnforwarded(false)
		e.born, e.latecomer = n.now, true
		if e.state != served {
			n.become(e, unattended)
		}
		e.passing = n.now + acceptingFor
		n.pin(e)
	}
}

// toList leaves out what the owner had in the Prepare. A flood's are so many that the answers would come too late to count.
func (b *bucket) toList(owner steering.Peer) []*entry {
	return slices.DeleteFunc(slices.Clone(b.entries), func(e *entry) bool { return e.unforwarded || owner == b.leftTo && !e.latecomer })
}

// changesOwner reports whether r is more than the rest of the handoff that began the wait.
func (b *bucket) changesOwner(r steering.Route) bool {
	return r.Kind != steering.Forward || r.Epoch != b.route.Epoch || b.route.Kind == steering.Forward && r.Peer != b.route.Peer
}

func (n *Node) stopAwaiting(b *bucket) {
	if b.awaiting {
		if b.awaiting = false; b.route.Kind == steering.Forward && !b.busy {
			n.giveUpForgotten(b)
		}
		n.do(StopAwaiting{b.id})
		n.publishing.change()
	}
}
