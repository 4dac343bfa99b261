package handoff

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A successor answers SYNs without asking anybody, so it and a holder may both
// have a tuple. The client has only one connection there: that of the newer
// handshake that it finished. The other ends in silence.
//
// A half-open socket proves nothing either way. Its SYN may be forged, or its
// client may already think itself connected. So it is given time to finish.
//
// Both sides ask their kernels, for the ledger may still have a connection that has ended.
//
// A connection is dated by the first SYN-ACK that bore the number which its client acknowledged. Its SYN
// came before that and its ACK after, so it was the client's connection just then, however late either was.
// Only the gate sees those numbers. The tuple's latest SYN-ACK will not do, since an old ACK may follow it.

type winner uint8

const (
	nobodyYet winner = iota
	theHolder
	theOwner
)

func (n *Node) winner(b *bucket, h HeldFlow, holder steering.Peer, seen kernelStates) winner {
	e := b.entry(h.Flow)
	switch {
	case e == nil || e.heldBy(holder.Addr):
		return theHolder
	case h.State == NoSocket:
		return theOwner
	case e.state == away && !n.isListing(e): // a follow-up will bring it here, or say that it has ended
		return nobodyYet
	}
	switch own := n.stateOf(e, seen); {
	case own == HalfOpen && n.now < max(e.until, e.born+handshakeTimeout) && !b.awaiter.isDue(holder.Addr, n.now):
		return nobodyYet
	case own == HalfOpen || own == NoSocket:
		return theHolder
	case h.State == TimeWait && e.bornBefore(b.soleAt) && h.Age != 0 && b.askedAt-h.Age > e.born:
		return theHolder // the client has used the port again since
	case h.State == TimeWait:
		return theOwner
	default:
		return n.newer(e, own, h)
	}
}

// isListing reports whether e's holder has just named it, in a list that is not yet complete. Its
// follow-ups are refused until then, so two such holders must not each wait for the other's.
func (n *Node) isListing(e *entry) bool {
	unlisted := slices.ContainsFunc(e.bucket.unlisted, func(p steering.Peer) bool { return p.Addr == e.route.Peer })
	return unlisted && e.listedAt != 0 && n.now < e.listedAt+ownerSilence
}

// newer compares a handshake that was finished here, or on another holder, with this holder's.
func (n *Node) newer(e *entry, own KernelState, h HeldFlow) winner {
	// The holder measured its age at some time between the question and now.
	earliest, latest := e.bucket.askedAt-h.Age, n.now-h.Age
	known := e.born != 0 && h.Age != 0
	switch {
	case known && latest < e.born:
		return theOwner
	case h.State == HalfOpen && h.Age < handshakeTimeout:
		return nobodyYet
	case h.State == HalfOpen:
		return theOwner
	case known && earliest > e.born, !known && own == TimeWait:
		return theHolder
	case known:
		return nobodyYet
	}
	return theOwner // an age has been lost; a successor's connections are nearly always the newer
}

// yieldTuple forwards a flow to its holder. Whatever had the tuple here ends after a flush.
func (n *Node) yieldTuple(b *bucket, h HeldFlow, holder steering.Peer) {
	e := b.entry(h.Flow)
	switch {
	case e == nil:
		e = b.add(h.Flow)
		n.sendAway(e, holder.Addr)
	case !e.heldBy(holder.Addr):
		n.keepUnplaced(e)
		n.sendAway(e, holder.Addr) // which fences it
		n.yielded = append(n.yielded, e)
	}
	e.listedAs, e.listedAt, e.born, e.until = h.State, n.now, bornAt(n.now, h.Age), 0
}

// destroyYielded follows the flush, which has taken back each tuple whose SYN was answered between the look and the fence.
func (n *Node) destroyYielded() {
	for _, e := range n.yielded {
		if e.state == away {
			n.do(Destroy{[]steering.Flow{e.flow}})
		}
	}
	n.yielded = nil
}

// contestAgain takes a tuple back if its SYN was answered here just as it was given to a holder.
func (n *Node) contestAgain(b *bucket, h Handshake) {
	e := b.entry(h.Flow)
	// Until its first Tick, an agent reads the notes that the last one left, and cannot know what that had just given away.
	if e == nil || e.state != away || e.listedAt == 0 && n.tickedAt != 0 || !b.owned() || b.busy {
		return
	}
	// A pause may come before the fence, and last any time. The notes of that time are read before the next Tick.
	justThen := (h.At-e.listedAt).Abs() <= staleLook || n.tickedAt <= e.listedAt
	if !justThen || b.awaiter.isDue(e.route.Peer, n.now) {
		return
	}
	b.unlisted = nil
	n.ownAs(b, b.route.Epoch, true)
	n.forget(b, func(other *entry) bool { return other == e })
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

// stateOf adds what has no socket: a SYN cookie, and a TIME_WAIT that came with the bucket.
func (n *Node) stateOf(e *entry, seen kernelStates) KernelState {
	switch state := seen[e.flow]; {
	case e.state == away:
		return e.listedAs
	case state != Open && n.now < e.cookie:
		return HalfOpen
	case state == NoSocket && e.state == ended:
		return TimeWait
	default:
		return state
	}
}

func (n *Node) age(e *entry) time.Duration {
	if e.born == 0 {
		return 0
	}
	return max(n.now-e.born, 1)
}

// Born returns when c began, given when it was dumped, or zero if that is not known.
func (c Conn) Born(dumped time.Duration) time.Duration { return bornAt(dumped, c.Age) }

// Born returns when the connection that a worker serves on f began, or zero if that is not known.
func (n *Node) Born(f steering.Flow) time.Duration {
	if i, known := n.search(n.layout.Bucket(f)); known {
		if e := n.met[i].entry(f); e != nil && e.state == served {
			return e.born
		}
	}
	return 0
}

func bornAt(then, age time.Duration) time.Duration {
	if age == 0 {
		return 0
	}
	return then - age
}

func (n *Node) recallBirths(r Leftovers) {
	n.birth = r.Birth
	for _, s := range r.Sockets {
		if e := n.bucketOf(s.Flow).entry(s.Flow); e != nil {
			n.recallBirth(e)
		}
	}
}

// recallBirth asks the gate, which also knows of handshakes that the ledger has missed or forgotten.
func (n *Node) recallBirth(e *entry) {
	if n.birth != nil {
		e.born = cmp.Or(n.birth(e.flow), e.born)
	}
}
