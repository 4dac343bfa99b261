package handoff

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// How an owner finishes a handshake that has moved to it (handshakes_moved.go).

// Prompt sends a handshake's client a keepalive, which it answers if it has the SYN-ACK. A gateway that may have a successor sends none.
type Prompt struct{ steering.Opening }

func (Prompt) action() {}

// lookAndPrompt is a sweep's look. From before it until the prompts have left, no SYN on their tuples is answered.
// So the notes show every client that this kernel may have connected, and those are not prompted.
func (n *Node) lookAndPrompt(looked members) {
	due := slices.DeleteFunc(slices.Clone(looked), func(e *entry) bool { return !n.needsPrompt(e) })
	if len(due) == 0 {
		n.askKernel(looked.flows()...)
		return
	}
	n.do(FenceSynAcks{due.flows()})
	n.do(Flush{})
	n.fencesSynAcks = true
	n.look(looked.flows(), func(kernelStates) {
		for _, e := range due {
			if n.needsPrompt(e) {
				n.prompt(e)
			}
		}
	})
}

func (n *Node) needsPrompt(e *entry) bool {
	return e.state == handshaking && e.bucket.owned() && e.route.Kind == steering.Unknown &&
		slices.ContainsFunc(e.openings, func(o steering.Opening) bool { return !o.Doubtful && n.mayBeAnswered(o) }) &&
		(e.askedAt == 0 || n.now >= e.askedAt+max((n.now-e.openings[0].Sent)/4, time.Second))
}

// prompt stands in for the kernel's repeats. It is all that wakes a client which waits for the server to speak.
func (n *Node) prompt(e *entry) {
	e.askedAt = n.now
	for _, o := range e.openings {
		if !o.Doubtful {
			n.do(Prompt{o})
		}
	}
}

// doubt is for a handshake whose client may have had another gateway's SYN-ACK. Nobody remembers
// a connection that it then closed. So this one is sent nothing more, though its answer still finishes it.
func (n *Node) doubt(e *entry) {
	e.doubtful = true
	n.doubtOpenings(e)
}

func (n *Node) doubtOpenings(e *entry) {
	for i := range e.openings {
		if o := &e.openings[i]; !o.Doubtful {
			o.Doubtful = true
			n.do(KeepOpening{*o})
		}
	}
}

// noteGreeting follows a SYN-ACK of this kernel's, which may not be the only one that its client is sent.
func (n *Node) noteGreeting(e *entry) {
	if e.bucket.route.Quiet || e.bucket.mayBeQuiet {
		n.doubt(e)
	} else if len(e.openings) > 0 {
		if own, known := n.opening(e.flow); !known || e.openingAt(own.Seq) < 0 {
			n.doubtOpenings(e)
		}
	}
}

// resetOpening makes a handshake too old to keep. The sweep then ends it, unless the kernel has more for its tuple.
func (n *Node) resetOpening(key steering.OpeningKey) {
	if e := n.bucketOf(key.Flow).entry(key.Flow); e != nil && e.openingAt(key.Seq) >= 0 {
		o := &e.openings[e.openingAt(key.Seq)]
		o.Sent, o.Doubtful = n.now-handshakeLife, true
		if e.acked == key.Seq {
			n.acked = remove(n.acked, e)
		}
	}
}

func (n *Node) readAcks() {
	if n.openings > 0 {
		n.do(ReadAcks{})
	}
}

// No SYN is answered from the look until the hold, so no other client can begin on the tuple meanwhile.
func (a Acknowledged) apply(n *Node) {
	for _, key := range a.Keys {
		if e := n.bucketOf(key.Flow).entry(key.Flow); e != nil {
			e.acked, n.acked = key.Seq, appendNew(n.acked, e)
		}
	}
	for _, key := range a.Reset {
		n.resetOpening(key)
	}
	n.acked = slices.DeleteFunc(n.acked, func(e *entry) bool { return e.openingAt(e.acked) < 0 || e.pinned() })
	var flows []steering.Flow
	for _, e := range n.acked {
		if e.mayFinish() && len(flows) < min(n.spareLoans(), maxFinishing) {
			flows = append(flows, e.flow)
		}
	}
	if len(flows) == 0 {
		return
	}
	n.do(FenceSynAcks{flows})
	n.fencesSynAcks = true
	n.look(flows, func(seen kernelStates) {
		for _, f := range flows {
			if e := n.bucketOf(f).entry(f); e != nil && e.mayFinish() {
				n.acked = remove(n.acked, e)
				n.finish(e, seen[f])
			}
		}
	})
}

func (e *entry) mayFinish() bool {
	return e.openingAt(e.acked) >= 0 && e.bucket.owned() && !e.bucket.busy
}

// finish may do nothing, or fail. The client then answers again.
func (n *Node) finish(e *entry, seen KernelState) {
	o, like := e.openings[e.openingAt(e.acked)], n.roomiest(kind{service: e.flow.Service})
	own, known := n.opening(e.flow)
	if like == nil || known && own.Ack != o.Ack && own.Sent > o.Sent && n.now < own.Sent+handshakeTimeout {
		return // that may be the tuple's next client, and this answer a late one
	}
	if !n.hasRoom(n.routesFor(e.flow), wholeMap) {
		return
	}
	slot, ok := n.takeSlot()
	if !ok {
		return
	}
	t := &target{
		Node: n, id: n.newID(), peer: steering.Peer{Addr: n.self.Addr}, slot: slot, scope: &stragglers{},
		parts: []*bucket{e.bucket}, state: restoring, askedAt: n.now, deadline: n.now + maxAdoptTime + n.leeway,
	}
	t.arriving = loans{{Loan: Loan{Handoff: t.id}, members: members{e}, entry: e, report: Opened{Flow: e.flow}}}
	n.targets = append(n.targets, t)
	e.bucket.busy, e.lent = true, true
	n.do(SetRecord{slot, steering.Record{Phase: steering.Dormant, ID: uint64(t.id), Peer: t.peer}})
	n.routeFlow(e, steering.Route{Kind: steering.InHandoff, Slot: slot})
	if seen == HalfOpen { // it answered a repeat of the SYN
		n.do(Destroy{[]steering.Flow{e.flow}})
	}
	n.do(Establish{t.id, o, like.id})
}

// finishes reports whether t only finishes a handshake. It has no source, so its own vote decides.
func (t *target) finishes() bool { return t.peer.Addr == t.self.Addr }

// putBack leaves a flow as it was before t.
func (t *target) putBack(e *entry) {
	if e.lent = false; !t.finishes() {
		t.sendAway(e, t.peer.Addr)
		return
	}
	t.become(e, handshaking)
	t.routeFlow(e, steering.Route{})
}
