package handoff

import (
	"cmp"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// An unfinished handshake stays behind as a straggler, and soon follows its bucket (handshakes_moved.go).
// A flood's are too many for that. A drain waits for those (handshakes_patience.go), and the ledger has only so much room.

func (h Handshake) apply(n *Node) {
	b := n.bucketOf(h.Flow)
	if h.Cookie && b.takesLatecomers() && b.lacksRoute(h.Flow) {
		n.addLatecomer(h.Flow)
		return
	}
	if n.now < b.lostUntil && b.mayBeHere() {
		b.taken = remove(b.taken, h.Flow) // it has a new client
	}
	if b.entry(h.Flow) == nil && b.mayBeHere() && b.contested[h.Flow] == 0 && !n.makeRoom(b) {
		b.forgotten.add(n.now, h.Flow, n.now+lifeOf(h.Cookie))
		return
	}
	if e := b.entry(h.Flow); e != nil && e.state == away && b.owned() && !b.busy {
		n.do(Destroy{[]steering.Flow{h.Flow}}) // its SYN-ACK was fenced, and its socket would be in a follow-up's way
	}
	e := n.entryFor(h.Flow)
	if e == nil || e.route.Kind == steering.Forward || e.unforwarded {
		return
	}
	e.named, e.greeted = question{}, true
	e.born = cmp.Or(h.At, n.now)
	supposed := e.born < n.startedAt && !e.unfinished // its connection may have come and gone, and nobody will say so
	if n.timeHandshake(e, h); supposed {
		e.unfinished = false
	}
	n.reserveForDrain(e)
	n.noteGreeting(e)
}

func (n *Node) timeHandshake(e *entry, h Handshake) {
	if e.state == handshaking && !n.renews(e, h) {
		if !n.isRepeatInDrain(e) {
			e.until = n.now + handshakeTimeout // it may be a new client's, whose SYN has replaced the socket
		}
		return
	}
	if e.until = n.handshakeDeadline(e); h.Cookie {
		e.cookie = e.until
		e.cookieDies = e.until - handshakeTimeout + cookieLife
	}
	if e.state != handshaking && n.holdsUpDrain(e) {
		e.reopened = true
		n.seal(e)
	}
	// A worker may have yet to report the end of the tuple's last connection.
	if e.state != served {
		n.become(e, handshaking)
	}
}

// renews reports whether h is more than a repeated SYN-ACK, which buys no more time from a drain.
func (n *Node) renews(e *entry, h Handshake) bool {
	return !e.unfinished || h.Cookie && (e.cookie < e.until || !n.isRepeatInDrain(e) || n.now > e.bucket.heardUntil)
}

// handshakeDeadline counts, in a drain, from the first of the tuple's handshakes that is unfinished.
func (n *Node) handshakeDeadline(e *entry) time.Duration {
	if e.unfinished && n.isRepeatInDrain(e) && n.now <= e.bucket.heardUntil {
		return min(n.now+handshakeTimeout, n.waitedForUntil(e))
	}
	return n.now + handshakeTimeout
}

// isRepeatInDrain reports whether e's last SYN-ACK was for a client that a drain is already waiting for.
func (n *Node) isRepeatInDrain(e *entry) bool {
	return n.holdsUpDrain(e) && n.wasReserved(e.flow, e.born)
}

func (n *Node) holdsUpDrain(e *entry) bool {
	return n.admission.Draining && e.pinned() && e.bucket.route.Kind == steering.Forward
}

// hearFromOwner notes a sign that the packets of b's stragglers can get here.
func (b *bucket) hearFromOwner(now time.Duration) {
	if now > b.heardUntil {
		b.healedAt = now
	}
	b.heardUntil = now + ownerSilence
}

func (n *Node) waitedForUntil(e *entry) time.Duration {
	return max(e.until, n.drainingSince+handshakeTimeout, e.bucket.healedAt+handshakeTimeout)
}

// seal keeps a tuple that has begun again in a drain from doing so once more, which could go on for ever. The next
// connection waits for the follow-up. That takes both agents, so the seal lapses unless they keep renewing it.
// While latecomers are awaited there is no follow-up to wait for.
func (n *Node) seal(e *entry) {
	if until := e.bucket.heardUntil - recallInterval; n.holdsUpDrain(e) && e.route.Kind == steering.Local && n.now < until && !e.bucket.awaiting {
		n.routeFlow(e, steering.Sealed(until))
	}
}

func (n *Node) renewSeals(b *bucket) {
	for _, e := range b.entries {
		if n.reserveForDrain(e); e.reopened {
			n.seal(e)
		}
	}
}

// writeOff ends a straggler that cannot move. It is fenced first, so that it sends
// no reset, and because one more SYN would hold the drain up all over again.
func (n *Node) writeOff(e *entry) {
	n.routeFlow(e, steering.Route{Kind: steering.Forward, Peer: e.bucket.route.Peer})
	n.do(Destroy{[]steering.Flow{e.flow}})
	n.become(e, gone)
	e.unfinished = false // a follow-up that aborts lets in the SYNs that it held, and their clients need their time
	n.unreserve(e.flow)
}
