package handoff

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A gateway that was unheard may find that others have claimed its buckets. It
// cedes them: every connection stays here as a straggler, and whatever else
// comes is forwarded to the new owner. No application notices.
//
// That begins as a handoff does, with a hold and a flush, so that no handshake
// is missed. An agent that restarts in the middle aborts it like one.
//
// Each straggler needs a route, and the gate may not have room for them all. The buckets that
// do not fit are left for a later Superseded, and meanwhile their owners' copies serve their clients.
// Room comes as the others are listed and given back, or their connections follow them.

type cession struct {
	id     ID
	slot   steering.Slot
	owners []Owner

	onlyBypassed bool // see [Superseded]
}

// Buckets returns every bucket that this gateway owns, or could come to own without another word from the store.
// While it cedes in parts, that includes the ceded ones, whose next owners would not ask it for anything.
func (n *Node) Buckets() (ids []steering.Bucket) {
	for _, b := range n.met.inOrder() {
		if b.owned() || b.busy || b.inherited != 0 || n.cedesInParts && b.holdsStragglers() {
			ids = append(ids, b.id)
		}
	}
	return ids
}

// Behind reports whether this gateway has, or may yet get, a bucket that o's claim has beaten.
func (n *Node) Behind(o Owner) bool {
	b := n.bucket(o.Bucket)
	if b.inherited != 0 {
		return b.inherited <= o.Epoch
	}
	if s := n.sourceOf(b); s != nil && s.state == committed && !b.owned() {
		return false
	}
	return b.route.Epoch < o.Epoch || b.route.Epoch == o.Epoch && b.owned()
}

func (e Superseded) apply(n *Node) {
	var owned []Owner
	for _, o := range e.By {
		if !n.Behind(o) {
			continue
		}
		b := n.bucket(o.Bucket)
		if n.dropPlans(b); b.owned() && !b.route.Quiet {
			b.soleAt = max(b.soleAt, e.SoleAt)
		}
		switch {
		case b.busy:
		case b.owned():
			owned = append(owned, o)
		default:
			n.forward(b, o.Peer.Addr, o.Epoch)
		}
	}
	// Like a handoff, it waits for any SYN cookie that only the last agent knew of.
	if len(owned) > 0 && n.ceding == nil && n.now >= n.blindUntil {
		n.beginCession(n.thoseThatFit(owned), e.OnlyBypassed)
	}
	if n.cedesInParts && n.ceding == nil {
		n.askToBeAsked()
	}
}

// thoseThatFit stops at about a margin's worth of writes to the gate, since their clients' packets are held until all are done.
func (n *Node) thoseThatFit(owners []Owner) (fit []Owner) {
	spare, taken := n.spareRoutes(forStragglers), 0
	for _, b := range n.split {
		spare += b.stragglersElsewhere() // their holders may obey a later claim, and so wait for this gateway's return
	}
	spare = max(min(spare, n.spareRoutes(wholeMap)), 0)
	for _, o := range owners {
		if taken+len(fit) >= n.routeBounds.Margin {
			break
		}
		if routes := n.routesToCede(n.bucket(o.Bucket)); taken+routes <= spare {
			fit, taken = append(fit, o), taken+routes
		}
	}
	n.cedesInParts = len(fit) < len(owners)
	return fit
}

func (n *Node) routesToCede(b *bucket) int {
	return unrouted([]*bucket{b}, (*entry).staysInCession) + len(n.standInsWithNoEntry(b))
}

func (b *bucket) stragglersElsewhere() (count int) {
	for _, e := range b.entries {
		if e.state == away {
			count++
		}
	}
	return count
}

func (e *entry) staysInCession() bool { return e.live() || e.state == ended }

// standInsWithNoEntry go to the owner in this gateway's list, and a straggler for each keeps it a holder until then.
func (n *Node) standInsWithNoEntry(b *bucket) (flows []steering.Flow) {
	seen := map[steering.Flow]bool{}
	for _, earlier := range n.standsInFor(b) {
		if !seen[earlier.Flow] && b.entry(earlier.Flow) == nil {
			seen[earlier.Flow], flows = true, append(flows, earlier.Flow)
		}
	}
	return flows
}

// askToBeAsked tells each owner of its stragglers' buckets not to wait until this gateway has ceded the rest.
func (n *Node) askToBeAsked() {
	var told []netip.Addr
	for _, b := range n.split {
		if b.route.Kind == steering.Forward && !slices.Contains(told, b.route.Peer) {
			told = append(told, b.route.Peer)
			n.send(steering.Peer{Addr: b.route.Peer}, 0, Held{Claim: b.claim()})
		}
	}
}

// dropPlans ends whatever this gateway may still give up about b.
func (n *Node) dropPlans(b *bucket) {
	if b.inherited != 0 {
		b.inherited, n.inheriting = 0, remove(n.inheriting, b)
		n.touch(b)
	}
	if s := n.sourceOf(b); s != nil {
		s.abort(reason.Stale.Because("the bucket has a new owner"))
	} else if t := n.targetOf(b); t != nil && t.state < voted {
		t.discard()
	}
}

func (n *Node) beginCession(owners []Owner, onlyBypassed bool) {
	if len(owners) == 0 {
		return
	}
	slot, ok := n.takeSlot()
	if !ok {
		return
	}
	n.ceding = &cession{n.newID(), slot, slices.Clip(owners), onlyBypassed}
	n.do(SetRecord{slot, steering.Record{Phase: steering.Holding, ID: uint64(n.ceding.id), Peer: owners[0].Peer}})
	var parts []*bucket
	for _, o := range owners {
		b := n.bucket(o.Bucket)
		b.busy, b.keptFor, parts = true, b.earlierOwners(), append(parts, b)
	}
	n.noteStandIns()
	for _, b := range parts {
		n.routeBucket(b, steering.Route{Kind: steering.InHandoff, Epoch: b.route.Epoch, Slot: slot, Quiet: b.route.Quiet})
	}
	n.nextList = 0 // a cession is not called off after its flush, so only a whole list will do
	n.findUnseen(parts...)
	n.do(Flush{n.ceding.id})
}

func (n *Node) finishCession() {
	for _, o := range n.ceding.owners {
		b := n.bucket(o.Bucket)
		b.overtakeHandshakes()
		if !n.hasRoom(n.routesToCede(b), wholeMap) { // the flush has brought more
			n.own(b, b.route.Epoch)
			b.busy, n.cedesInParts = false, true
			continue
		}
		for _, e := range b.entries {
			if e.staysInCession() {
				n.pin(e)
			}
		}
		for _, f := range n.standInsWithNoEntry(b) {
			n.pin(b.add(f))
		}
		n.markSplit(b)
		n.awaitLatecomers(b, steering.Peer{}, o.Epoch)
		// A bucket that comes back brings its owner's clients. One that does not draws this gateway's away.
		b.ceded = !n.ceding.onlyBypassed || b.awaiting || slices.ContainsFunc(b.entries, (*entry).live)
		b.returnedBy = n.now + giveBackTimeout
		n.forward(b, o.Peer.Addr, o.Epoch)
		n.forget(b, func(e *entry) bool { return !e.pinned() })
		n.withdrawIntent(b)
		n.touch(b)
		b.busy = false
	}
	n.freeSlot(n.ceding.slot)
	if n.ceding = nil; n.cedesInParts {
		n.askToBeAsked()
	}
}

// Below returns the buckets that this gateway owns at or below an epoch, and
// whether a handoff under way could add to them.
func (n *Node) Below(epoch steering.Epoch) (ids []steering.Bucket, unsettled bool) {
	for _, b := range n.met.inOrder() {
		if b.owned() && max(b.route.Epoch, b.inherited) <= epoch {
			ids = append(ids, b.id)
		}
	}
	for _, s := range n.sources {
		low := func(b *bucket) bool { return b.route.Epoch <= epoch }
		unsettled = unsettled || s.state < committed && slices.ContainsFunc(s.scope.given(s), low)
	}
	for _, t := range n.targets {
		low := func(c steering.Claim) bool { return c.Epoch <= epoch }
		unsettled = unsettled || t.state < active && slices.ContainsFunc(t.claims, low)
	}
	return ids, unsettled
}
