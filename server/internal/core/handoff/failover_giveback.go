package handoff

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A gateway that has ceded a bucket asks for it back when it lists its stragglers,
// and meanwhile starts no follow-up. The owner obliges with an ordinary handoff,
// which moves only the connections that were made while the other was unheard.
//
// The holder's gate remembers its wish. If the owner's agent forgets, the holder
// reminds it in answer to each Recall, with a Held that answers no List.

// giveBackWeight bounds one such handoff: each connection and each bucket counts one.
const giveBackWeight = 128

type givingBack struct {
	buckets []*bucket
	next    time.Duration
}

// StandIns has, for each gateway, the ceded buckets that this one had only been keeping for it.
type StandIns map[netip.Addr][]steering.Bucket

// earlierOwners returns the gateways for which b's owner is standing in. A new agent
// knows only the one that gets its copies, or else those that the last agent noted as it began to cede.
func (b *bucket) earlierOwners() []steering.Peer {
	switch {
	case !b.holdersUnknown():
		return b.unlisted
	case b.route.Peer.IsValid():
		return []steering.Peer{{Addr: b.route.Peer}}
	}
	return b.keptFor
}

// noteStandIns must come before a cession's routes, which name no earlier owner. A restart would find a wish without its exception.
func (n *Node) noteStandIns() {
	all := StandIns{}
	for _, b := range n.met.inOrder() {
		for _, p := range b.keptFor {
			if b.ceded || b.route.Quiet {
				all[p.Addr] = append(all[p.Addr], b.id)
			}
		}
	}
	if len(all) > 0 || n.hasStandIns {
		n.hasStandIns = len(all) > 0
		n.do(NoteStandIns{all})
	}
}

// noteStandInsOf is for a handoff, whose routes name no earlier owner either. It leaves out a source
// that awaits latecomers, or a flood would cost every handoff a write.
func (n *Node) noteStandInsOf(parts []*bucket) {
	changed := false
	for _, b := range parts {
		if !b.route.Quiet || b.ceded {
			continue
		}
		owners := slices.DeleteFunc(slices.Clone(b.unlisted), func(p steering.Peer) bool { return p == b.awaiter })
		if !slices.Equal(owners, b.keptFor) {
			b.keptFor, changed = owners, true
		}
	}
	if changed {
		n.noteStandIns()
	}
}

func (n *Node) recallStandIns(all StandIns) {
	n.hasStandIns = len(all) > 0
	for _, addr := range slices.SortedFunc(maps.Keys(all), netip.Addr.Compare) {
		for _, id := range all[addr] {
			if b := n.bucket(id); b.ceded || b.route.Quiet {
				b.keptFor = append(b.keptFor, steering.Peer{Addr: addr})
			}
		}
	}
}

// wantsBack gives way to an earlier owner. If a gateway and its successor both return, the bucket is the first one's.
func (n *Node) wantsBack(b *bucket) bool {
	home := slices.ContainsFunc(b.keptFor, func(p steering.Peer) bool { return p.Addr == b.route.Peer })
	return b.ceded && !home && !n.admission.Draining && n.admission.Closed.Code != reason.NotServing
}

func (n *Node) awaitsReturn(b *bucket) bool { return n.wantsBack(b) && n.now < b.returnedBy }

// askBack is for a bucket with no stragglers. The store no longer names this gateway as
// its holder, so an owner that has only now read that will send neither a List nor a Recall.
func (n *Node) askBack(b *bucket) {
	if len(b.entries) == 0 {
		b.nextTry = n.now + recallInterval
		n.send(steering.Peer{Addr: b.route.Peer}, 0, Held{Claim: b.claim(), Reclaim: true})
	}
}

func (n *Node) owe(b *bucket, to steering.Peer) {
	if b.owedTo.Addr.IsValid() {
		return // two past owners may want it
	}
	b.owedTo, b.returnedBy, b.aborts = to, n.now+giveBackTimeout, 0
	n.giving.buckets = append(n.giving.buckets, b)
}

// The claim may be old: after a wipe the owner raises its epochs, and tells nobody who has no stragglers.
func (n *Node) reminded(holder steering.Peer, c steering.Claim) {
	if uint32(c.Bucket) >= n.layout.Buckets {
		return
	}
	if b := n.bucket(c.Bucket); b.free() && c.Epoch <= b.route.Epoch && !slices.Contains(b.unlisted, holder) && !b.holdersUnknown() {
		n.owe(b, holder)
	}
}

func (n *Node) giveBack() {
	g := &n.giving
	if len(g.buckets) == 0 || n.now < g.next {
		return
	}
	g.next = n.now + retryInterval
	g.buckets = slices.DeleteFunc(g.buckets, n.noLongerOwed)

	var start Start
	weight, room := 0, map[netip.Addr]int{}
	for _, b := range g.buckets {
		if b.intent.Epoch == 0 {
			n.intend(b, b.owedTo)
		}
		if weight >= giveBackWeight || b.intent.Target != b.owedTo || !n.ready(b) {
			continue
		}
		to := b.owedTo.Addr
		if _, known := room[to]; !known && !n.Barred(to).Given() {
			room[to] = n.roomAt(to) - n.undecidedFor(to)
		}
		if b.movers() == 0 || room[to] > 0 {
			room[to] -= b.movers()
			start.Buckets, start.Patience = append(start.Buckets, b.id), max(start.Patience, min(b.aborts/2, 4))
			weight += 1 + b.movers()
			b.aborts++
		}
	}
	if len(start.Buckets) > 0 {
		start.apply(n)
	}
}

// undecidedFor counts the connections that handoffs may be about to give a target.
func (n *Node) undecidedFor(target netip.Addr) (conns int) {
	for _, s := range n.sources {
		if s.peer.Addr == target && s.state < committed {
			conns += totalConns(s.reminder.Body.(Offer).Demand)
		}
	}
	return conns
}

func (n *Node) owes(b *bucket) bool { return b.owned() && n.now < b.returnedBy }

func (n *Node) noLongerOwed(b *bucket) bool {
	if b.busy || n.owes(b) && !n.isDown(b.owedTo.Addr) {
		return false
	}
	if b.intent.Target == b.owedTo {
		n.withdrawIntent(b)
	}
	b.owedTo, b.aborts = steering.Peer{}, 0
	return true
}

// movers counts the connections that would go with b.
func (b *bucket) movers() (conns int) {
	for _, e := range b.entries {
		if e.isFirst() && !e.worker.stationary {
			conns++
		}
	}
	return conns
}
