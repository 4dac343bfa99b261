package handoff

import (
	"fmt"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Unattended is the blocker of a straggler whose worker has no link, or has yet to accept it.
var Unattended = reason.NoWorker.Because("no worker answers for it")

var leftInQueue = reason.Busy.Because("it has closed, but its segments may still be in the link's queue")

// Unfinished is the blocker of a straggler that is still in its TCP handshake.
var Unfinished = reason.Handshake.Because("its handshake is not finished")

var (
	notTaken   = reason.Busy.Because("its bucket's owner has not taken it yet")
	disputed   = reason.Busy.Because("its bucket's owner has a socket for it too, and its client has answered neither")
	mayCome    = reason.Handshake.Because("a SYN flood has hidden its handshake, which may yet finish")
	connecting = reason.Busy.Because("its backend has yet to answer a dial")
	notRead    = reason.Closed.Because("it has ended, but its application may not have read it all")
)

// An Example is one straggler, for an operator to begin with.
type Example struct {
	Flow    steering.Flow
	Process int   // zero if none is known to have it
	Servers []int // if so, the processes that listen on its port
}

func (x Example) String() string {
	text := fmt.Sprintf("client %v on port %d", x.Flow.Client, x.Flow.Service.Port())
	if x.Process != 0 {
		text += fmt.Sprintf(", in process %d", x.Process)
	} else if len(x.Servers) > 0 {
		text += fmt.Sprintf(", where processes %v listen", x.Servers)
	}
	return text
}

// Blockers counts the stragglers here by the reason that they have not moved, and names one for each reason.
func (n *Node) Blockers() (map[reason.Reason]int, map[reason.Reason]Example) {
	counts, examples := map[reason.Reason]int{}, map[reason.Reason]Example{}
	add := func(why reason.Reason, count int, example func() Example) {
		if count > 0 && counts[why] == 0 {
			examples[why] = example()
		}
		if count > 0 {
			counts[why] += count
		}
	}
	for _, b := range n.split {
		if b.owned() {
			continue
		}
		if b.awaiting {
			counts[mayCome]++
		}
		t := b.tally
		add(Unfinished, t.unfinished, func() Example { return n.example(b.firstPinned(handshaking)) })
		add(notTaken, t.over, func() Example { return n.example(b.firstPinned(gone)) })
		if t.onlyOfAFlood() {
			continue
		}
		for _, e := range b.entries {
			if e.straggles() && e.state != handshaking && e.state != gone && !e.countsWithFirst() {
				add(n.blocker(e), 1, func() Example { return n.example(e) })
			}
		}
	}
	for _, o := range n.unplaced {
		if n.isUnread(o) {
			add(notRead, 1, func() Example { return Example{Flow: o.Flow, Process: n.processOf(o.Worker)} })
		}
	}
	return counts, examples
}

// stragglers is the sum of the Blockers.
func (n *Node) stragglers() (count int) {
	for _, b := range n.split {
		if b.owned() {
			continue
		}
		count += b.tally.pinned
		if b.awaiting {
			count++
		}
		if b.tally.held == 0 && (n.legs+len(n.dials) == 0 || b.tally.onlyOfAFlood()) {
			continue
		}
		for _, e := range b.entries {
			if e.followingUp() {
				count++
			}
			if e.straggles() && e.countsWithFirst() {
				count--
			}
		}
	}
	for _, o := range n.unplaced {
		if n.isUnread(o) {
			count++
		}
	}
	return count
}

// LeftBehind counts, by bucket, the stragglers that will follow it when they can: the connections that an
// application has and could hand off, and apart from those the handshakes, which anybody can leave unfinished.
// Those of them that a worker has, as for TLS, are in accepted too.
func (n *Node) LeftBehind() (conns, handshakes, accepted map[steering.Bucket]int) {
	conns, handshakes, accepted = map[steering.Bucket]int{}, map[steering.Bucket]int{}, map[steering.Bucket]int{}
	for _, b := range n.split {
		if b.owned() {
			continue
		}
		if handshakes[b.id] = b.tally.unfinished; b.tally.onlyOfAFlood() {
			continue
		}
		for _, e := range b.entries {
			switch {
			case !e.straggles(), e.countsWithFirst(), e.state == served && e.worker.stationary:
			case n.hasYetToBegin(e):
				handshakes[b.id]++
				if e.state == served {
					accepted[b.id]++
				}
			case e.state == served || e.unlinked:
				conns[b.id]++
			}
		}
	}
	return conns, handshakes, accepted
}

// hasYetToBegin reports whether e is in a layer's handshake, or waits for a worker to accept it.
func (n *Node) hasYetToBegin(e *entry) bool {
	if e.state == unattended && !e.unlinked {
		return !e.spent && e.undelivered == 0 && n.hasWorker(e.service().Port())
	}
	return e.live() && e.state != handshaking && e.stays.Code == reason.Handshake
}

func (e *entry) straggles() bool { return e.pinned() || e.followingUp() }

// countsWithFirst reports whether e is a leg of a group that is counted as a straggler.
func (e *entry) countsWithFirst() bool {
	return (e.state == served || e.state == dialing) && !e.isFirst() && len(e.group.members) > 0 && e.group.members[0].straggles()
}

func (e *entry) followingUp() bool {
	return e.route.Kind == steering.InHandoff && e.lent && e.live() && e.bucket.route.Kind == steering.Forward
}

func (n *Node) isUnread(o *unplacedReport) bool {
	return n.sockets[o.Socket] == nil && !n.bucketOf(o.Flow).owned()
}

func (b *bucket) firstPinned(state entryState) *entry {
	return find(b.entries, func(e *entry) bool { return e.pinned() && e.state == state })
}

func (n *Node) example(e *entry) Example {
	x := Example{Flow: e.flow}
	if e.state == served {
		x.Process = e.worker.process.id
		return x
	}
	for _, w := range n.workers {
		if w.port == e.service().Port() {
			x.Servers = appendNew(x.Servers, w.process.id)
		}
	}
	return x
}

func (n *Node) processOf(id WorkerID) int {
	if w := n.worker(id); w != nil {
		return w.process.id
	}
	return 0
}

func (n *Node) blocker(e *entry) reason.Reason {
	switch {
	case e.state == handshaking:
		return Unfinished
	case e.closedAt != 0:
		return leftInQueue
	case e.state == unattended:
		return Unattended
	case e.state == dialing || e.state == served && e.group.dials > 0:
		return connecting
	case e.rival != nil && n.now < e.rival.last+ownerSilence:
		return disputed
	case e.state == served && !e.worker.yields():
		return e.worker.immovable()
	case e.bucket.awaiting && n.admission.isPatient(): // nobody has asked for it since
		return notTaken
	case e.state == served && e.stays.Given():
		return e.stays
	}
	return notTaken
}
