package handoff

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A successor answers SYNs without asking anybody, so it and a holder may both
// have a tuple. The client has only one connection there. Of two that are open, it says which (failover_rivals.go).
//
// A half-open socket proves nothing either way. Its SYN may be forged, or its
// client may already think itself connected. So it is given time to finish.
//
// A TIME_WAIT never ends a connection, or a handshake that its client has answered. The owner keeps its numbers, which is all that its client needs.
//
// Both sides ask their kernels, for the ledger may still have a connection that has ended.

type winner uint8

const (
	nobodyYet winner = iota
	theHolder
	theOwner
)

func (n *Node) winner(b *bucket, h HeldFlow, holder steering.Peer, seen kernelStates) winner {
	e := b.entry(h.Flow)
	switch {
	case e != nil && e.heldBy(holder.Addr):
		return theHolder
	case h.State == Open && seen[h.Flow] != Open && n.mayHaveCookie(b, h.Flow):
		return nobodyYet
	case h.State == HalfOpen && b.awaitsOtherThan(holder):
		return nobodyYet // its client may have connected there, and must get no second SYN-ACK
	case e == nil:
		return theHolder
	case h.State == NoSocket:
		return theOwner
	case e.state == away && !n.isListing(e): // a follow-up will bring it here, or say that it has ended
		return nobodyYet
	}
	switch own := n.stateOf(e, seen); {
	case h.State == TimeWait && own != NoSocket:
		return theOwner
	case own == HalfOpen && n.now < max(e.until, e.born+handshakeTimeout) && n.now < n.reserve(e.flow)+handshakeTimeout:
		return nobodyYet
	case own == HalfOpen || own == NoSocket:
		return theHolder
	case own == TimeWait && (h.State == Open || h.Answered):
		return theHolder
	case h.State == HalfOpen && h.Age >= handshakeTimeout:
		return theOwner
	case h.State == HalfOpen && (own != Open || e.state == away):
		return nobodyYet
	case e.state == away:
		return theHolder // which ends nothing: the first will list it again, and meet this one's here
	default:
		return n.whoHears(e, h, holder)
	}
}

// isListing reports whether e's holder has just named it, or left it out, in a list that is not yet complete. Its
// follow-ups are refused until then, so two such holders must not each wait for the other's.
func (n *Node) isListing(e *entry) bool {
	unlisted := slices.ContainsFunc(e.bucket.unlisted, func(p steering.Peer) bool { return p.Addr == e.route.Peer })
	return unlisted && e.listedAt != 0 && n.now < e.listedAt+ownerSilence
}

// yieldTuple forwards a flow to its holder, and ends whatever had the tuple here.
func (n *Node) yieldTuple(b *bucket, h HeldFlow, holder steering.Peer, seen kernelStates) {
	e := b.entry(h.Flow)
	switch {
	case e == nil:
		e = b.add(h.Flow)
		n.sendAway(e, holder.Addr)
	case !e.heldBy(holder.Addr):
		if e.state != away && n.stateOf(e, seen) == TimeWait {
			n.keepEnded(n.asEnded(e))
		}
		n.keepUnplaced(e)
		n.sendAway(e, holder.Addr) // which fences it
		n.do(Destroy{[]steering.Flow{e.flow}})
	}
	e.listedAs, e.listedAt, e.until = h.State, n.now, 0
}

// heard takes a list once the ledger and the kernel have said what there is for the same tuples. Meanwhile no
// SYN for them is answered. So no client can connect between the decision and its fence, however long that takes.
func (n *Node) heard(l listing) {
	b := n.askedAbout(l)
	if b == nil {
		return
	}
	var flows []steering.Flow
	for _, h := range l.Flows {
		if e := b.entry(h.Flow); n.bucketOf(h.Flow) == b && (e == nil || e.state != away) {
			flows = append(flows, h.Flow)
		}
	}
	if !n.hasRoom(n.routesFor(flows...), forLists) {
		return // b stays quiet, so its copies serve the holder's clients, and the question is repeated
	}
	if len(flows) == 0 {
		n.takeList(b, l, nil)
		return
	}
	n.do(FenceSynAcks{flows})
	n.do(Flush{})
	n.fencesSynAcks = true
	n.afterFlush = func() {
		n.contest(b, flows)
		if !n.mayHaveUnseen(b) {
			flows = slices.DeleteFunc(slices.Clone(flows), func(f steering.Flow) bool { return b.entry(f) == nil })
		}
		n.look(flows, func(seen kernelStates) {
			n.takeList(b, l, seen)
			n.answerSynsAgain()
		})
	}
}

func (n *Node) answerSynsAgain() {
	if n.fencesSynAcks {
		n.fencesSynAcks = false
		n.do(FenceSynAcks{})
	}
}

// contest is for a flood, in which a client may hold a cookie that the ledger has forgotten. From now on it
// forgets none of these tuples', so each has to wait only for the cookies from before.
func (n *Node) contest(b *bucket, flows []steering.Flow) {
	if n.now >= b.lateUntil {
		return
	}
	if b.contested == nil {
		b.contested = map[steering.Flow]time.Duration{}
	}
	for _, f := range flows {
		b.contested[f] = cmp.Or(b.contested[f], b.lateUntil)
	}
}

func (n *Node) mayHaveCookie(b *bucket, f steering.Flow) bool {
	return n.now < max(b.contested[f], n.missedLateUntil)
}

// A holder must answer no SYN between its decision and its write to the gate, so it decides under a seal.
//
// The first verdict only seals the tuple. The owner repeats it at once, and by then every handshake from before
// the seal is known. If it does not, the seal lapses. The second verdict extends the seal past any pause of the
// agent, and is carried out only if the clock then shows that there was no gap between the two.
const (
	verdictSeal = 2 * recallInterval
	heldSeal    = 24 * time.Hour
)

func (n *Node) sealForVerdict(e *entry, lasting time.Duration) {
	if e.route.Kind == steering.Local {
		n.routeFlow(e, steering.Sealed(n.now+lasting))
	}
}

func (n *Node) takesNoSyn(r steering.Route) bool {
	return r.Kind != steering.Local || r.IsSealed(n.now)
}

type kernelStates map[steering.Flow]KernelState

// look has then called with what the kernel has for flows, before any other event.
func (n *Node) look(flows []steering.Flow, then func(kernelStates)) {
	if len(flows) == 0 {
		then(nil)
		return
	}
	n.afterLook = then
	n.askKernel(flows...)
}

// stateOf adds what has no socket: a SYN cookie, a handshake that has moved here, and a TIME_WAIT that is kept for longer than the kernel keeps it.
func (n *Node) stateOf(e *entry, seen kernelStates) KernelState {
	switch state := seen[e.flow]; {
	case e.state == away:
		return e.listedAs
	case state != Open && (n.now < n.cookieUntil(e) || len(e.openings) > 0):
		return HalfOpen
	case state == NoSocket && e.state == ended:
		return TimeWait
	default:
		return state
	}
}

// age errs on the young side if a pause was hidden, which only gives a handshake more time.
func (n *Node) age(e *entry) time.Duration {
	if e.born == 0 {
		return 0
	}
	return max(n.now-e.born, 1)
}
