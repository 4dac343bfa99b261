package handoff

import (
	"cmp"
	"container/list"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The ledger knows every flow that has state on this gateway, bucket by
// bucket. "No socket" would not do as a test: a SYN cookie has none, and
// asking the kernel for all sockets takes longer than a handoff.
type ledger struct {
	met        []*bucket // in order of number: the few of the fleet's that it has had to do with
	sockets    map[SocketID]*entry
	watched    []*entry  // those whose end no worker will report
	split      []*bucket // those that may have stragglers, here or elsewhere
	ownedCount int       // buckets
	gained     uint64    // rises whenever a bucket is made local
	flowRoutes int
	handshakes int       // entries in that state
	line       list.List // those of them that have no route of their own, oldest first
	dropped    Dropped
	deliveries int           // see Status
	lookedAt   time.Duration // when the kernel was last asked
	nextSweep  time.Duration
	hurried    bool          // the last sweep left handshakes that were due
	blindUntil time.Duration // till then, clients may hold cookies that only the last agent knew of

	missedUntil     time.Duration // as a bucket's unseenUntil, for them all
	missedLateUntil time.Duration // and as its lateUntil
	listedAt        time.Duration // when the kernel last listed its sockets
	nextList        time.Duration // till then, it is asked again only for an accept queue
}

type bucket struct {
	id      steering.Bucket
	route   steering.Route // as in the gate
	entries []*entry
	tally   tally
	busy    bool // in a handoff, as source or target

	unseenUntil time.Duration // till then, a handshake that it has forgotten may finish
	lateUntil   time.Duration // till then, one is worth waiting for
	awaiting    bool          // it has left, or is leaving, and its latecomers are waited for
	leftTo      steering.Peer // the target of that handoff, while it is the owner

	inherited steering.Epoch  // of an Inherit that the route has yet to reach, or zero
	intent    steering.Intent // zero if none
	storedAt  uint64          // the version of the holdings that has the latest claim and intent

	isSplit  bool
	aborts   int           // of its follow-ups, in a row
	refusals refusals      // of its stragglers
	recalled bool          // its owner wants a follow-up
	nextTry  time.Duration // for a follow-up, a Recall or a List

	unlisted []steering.Peer // while it is quiet, the holders that have yet to answer
	listID   ID              // of the latest List
	askedAt  time.Duration   // when that was sent
	copiedAt steering.Epoch  // at which its copies go to them all
	answered question        // the latest that it has answered, as a holder
	awaiter  awaiter

	// What began here before these times is older than any socket that this gateway has not heard of (pause.go).
	soleAt, pausedAfter time.Duration

	// After a gateway's return (giveback.go).
	ceded      bool            // this gateway was its owner, and wants it back
	keptFor    []steering.Peer // but not from these, for which it was only standing in
	owedTo     steering.Peer   // that one wants it back from here
	returnedBy time.Duration   // when either stops waiting for that

	// Till when its owner counts as reachable, and when that was last news.
	heardUntil, healedAt time.Duration
}

func (b *bucket) owned() bool { return b.route.Kind == steering.Local }

// mayBeHere reports whether a packet of b can have reached a socket here with no route of its own.
func (b *bucket) mayBeHere() bool { return b.owned() || b.route.Kind == steering.InHandoff }

// alone reports whether b is owned, with no holder that has yet to say what it has.
func (b *bucket) alone() bool { return b.owned() && !b.route.Quiet }

// free reports whether b could be given to another gateway.
func (b *bucket) free() bool { return b.owned() && !b.busy && !b.holdersUnknown() }

func (b *bucket) holdersUnknown() bool { return b.route.Quiet && len(b.unlisted) == 0 }

func (b *bucket) claim() steering.Claim { return steering.Claim{Bucket: b.id, Epoch: b.route.Epoch} }

func (b *bucket) entry(f steering.Flow) *entry {
	return find(b.entries, func(e *entry) bool { return e.flow == f })
}

type entryState uint8

const (
	handshaking entryState = iota // until a worker accepts it
	served                        // by a worker
	unattended                    // the kernel may have a socket; no worker is known to
	gone                          // ended here, and its bucket's owner has yet to hear
	ended                         // in TIME_WAIT, here or on an earlier owner
	away                          // a straggler on another gateway
	forgotten
)

type entry struct {
	flow   steering.Flow
	bucket *bucket
	route  steering.Route // its own in the gate; zero if it follows its bucket
	epoch  steering.Epoch
	state  entryState
	born   time.Duration // when its connection began (contest.go), or till then its last SYN-ACK; zero if that is not known

	unfinished bool          // no handshake has been seen to finish since the last began
	latecomer  bool          // it became a straggler after its bucket had left
	reopened   bool          // a connection has begun on it while it held up a drain
	named      question      // the first to which its latest handshake was listed
	namedOpen  bool          // it had a connection then
	inLine     *list.Element // its place in the ledger's line

	// While served.
	socket SocketID
	worker *worker
	lent   bool
	alone  bool          // it is big or slow, so it must not share a freeze
	tries  int           // to move it from here
	late   int           // times in a row that its application missed the deadline
	retry  time.Duration // when to try again
	stays  reason.Reason // why it did not move last time

	// While away, if its holder has listed it.
	listedAs KernelState
	listedAt time.Duration

	// While watched.
	isWatched   bool
	unlinked    bool          // it is unattended because its worker lost its link
	spent       bool          // it is unattended, and has nothing left to deliver
	undelivered uint32        // as last observed
	passing     time.Duration // till then, it is unattended only as any socket is before its accept or after its close
	wasQuiet    bool          // until a cession pinned it, so its TIME_WAIT has no socket
	askedAt     time.Duration // when a drain last had its SYN-ACK repeated
	cookie      time.Duration // until when a client may hold one, which needs no socket
	until       time.Duration // when a half-open or spent socket has had its time, or a TIME_WAIT is over
}

// live reports whether powering this host off could hurt e's client.
func (e *entry) live() bool { return e.state <= unattended }

// pinned reports whether e stays here when its bucket goes. One that was written
// off is fenced, and still counts until the bucket's owner has heard.
func (e *entry) pinned() bool {
	return e.route.Kind == steering.Local || e.route.Kind == steering.Forward && e.state == gone
}

// search returns where a bucket is among those that were met, or would be.
func (n *Node) search(id steering.Bucket) (i int, known bool) {
	return slices.BinarySearchFunc(n.met, id, func(b *bucket, id steering.Bucket) int { return cmp.Compare(b.id, id) })
}

func (n *Node) bucket(id steering.Bucket) *bucket {
	i, known := n.search(id)
	if !known {
		n.met = slices.Insert(n.met, i, &bucket{id: id})
	}
	return n.met[i]
}

func (n *Node) bucketOf(f steering.Flow) *bucket { return n.bucket(n.layout.Bucket(f)) }

// entryFor finds or adds f's entry. It returns nil if f's packets cannot reach
// a socket here, so that whatever was seen of it is a leftover.
func (n *Node) entryFor(f steering.Flow) *entry {
	b := n.bucketOf(f)
	if e := b.entry(f); e != nil {
		if e.state == away {
			return nil
		}
		return e
	}
	if !b.mayBeHere() {
		return nil
	}
	return b.add(f)
}

func (b *bucket) add(f steering.Flow) *entry {
	e := &entry{flow: f, bucket: b, state: gone}
	b.entries = append(b.entries, e)
	return e
}

// become moves e to a new state, and lets go of what the old one held.
func (n *Node) become(e *entry, state entryState) {
	if e.state == served {
		delete(n.sockets, e.socket)
		e.worker.count(-1)
		e.socket, e.worker = 0, nil
	}
	if e.wasQuiet = e.wasQuiet && state == ended; e.route.Kind == steering.Quiet && state != ended {
		n.routeFlow(e, steering.Route{})
	}
	if e.state == handshaking {
		n.handshakes--
	}
	if opened := state == served || state == unattended && (e.state == handshaking || !e.live()); opened && !e.lent {
		n.recallBirth(e)
	}
	changed := state != e.state
	if n.set(e, state, e.route); state == handshaking {
		n.handshakes++
	}
	if e.unfinished = state == handshaking || e.unfinished && state == gone; changed {
		e.unlinked, e.spent, e.passing = false, false, 0
	}
	n.unsealIfFinished(e)
	if state == unattended {
		e.until = n.now + spentTimeout
	}
	if !e.isWatched && (state == handshaking || state == unattended || state == ended) {
		e.isWatched = true
		n.watched = append(n.watched, e)
	}
}

func (n *Node) serve(e *entry, w *worker, socket SocketID) {
	n.become(e, served)
	e.socket, e.worker = socket, w
	n.sockets[socket] = e
	w.count(+1)
}

func (n *Node) sendAway(e *entry, holder netip.Addr) {
	n.become(e, away)
	n.routeFlow(e, steering.Route{Kind: steering.Forward, Peer: holder})
	n.markSplit(e.bucket)
}

// keepQuiet keeps a late segment of an ended connection from drawing a reset.
func (n *Node) keepQuiet(e *entry) {
	n.routeFlow(e, steering.Route{Kind: steering.Quiet, Epoch: e.endOfTimeWait()})
}

// endOfTimeWait goes into e's route. An agent that had to guess it after a
// restart would keep back a reset that some client is waiting for.
func (e *entry) endOfTimeWait() steering.Epoch { return steering.Epoch(e.until/time.Second) + 1 }

// pin keeps e here, wherever its bucket goes.
func (n *Node) pin(e *entry) {
	if e.route.Kind != steering.Local && n.admission.Draining && e.unfinished {
		n.routeFlow(e, steering.SealedToOthers(n.now+othersSeal))
	} else if e.route.Kind != steering.Local { // else it may be sealed
		n.routeFlow(e, steering.Route{Kind: steering.Local})
	}
	n.markSplit(e.bucket)
}

// forget removes the entries of b for which drop is true.
func (n *Node) forget(b *bucket, drop func(*entry) bool) {
	kept := b.entries[:0]
	for _, e := range b.entries {
		if !drop(e) {
			kept = append(kept, e)
			continue
		}
		n.routeFlow(e, steering.Route{})
		n.become(e, forgotten)
	}
	clear(b.entries[len(kept):])
	b.entries = kept
}

// destroy ends the sockets of b's entries for which doomed is true, and forgets
// them. Their routes must fence them, for the kernel sends a reset.
func (n *Node) destroy(b *bucket, doomed func(*entry) bool) {
	var flows []steering.Flow
	for _, e := range b.entries {
		if e.live() && doomed(e) {
			flows = append(flows, e.flow)
		}
	}
	if len(flows) > 0 {
		n.do(Destroy{flows})
	}
	n.forget(b, doomed)
}

func (n *Node) routeFlow(e *entry, r steering.Route) {
	if r == e.route {
		return
	}
	if e.route.Kind == steering.Unknown {
		n.flowRoutes++
	} else if r.Kind == steering.Unknown {
		n.flowRoutes--
	}
	n.set(e, e.state, r)
	n.do(SetFlow{e.flow, r})
}

func (n *Node) routeBucket(b *bucket, r steering.Route) {
	if b.endsWait(r) {
		n.stopAwaiting(b)
		b.leftTo = steering.Peer{}
	}
	n.noteRoute(b, r)
	n.do(SetBucket{b.id, r})
}

// noteRoute keeps count, so that a Status need not look at a million buckets.
func (n *Node) noteRoute(b *bucket, r steering.Route) {
	if b.owned() {
		n.ownedCount--
	}
	if b.route = r; b.owned() {
		n.ownedCount++
		n.gained++
	}
}

// own makes b this gateway's at the given epoch, and no more or less quiet than it was.
func (n *Node) own(b *bucket, epoch steering.Epoch) { n.ownAs(b, epoch, b.route.Quiet) }

// ownAs brings home the stragglers that b has here.
func (n *Node) ownAs(b *bucket, epoch steering.Epoch, quiet bool) {
	route := steering.Route{Kind: steering.Local, Epoch: epoch, Quiet: quiet}
	if quiet {
		route.Peer = n.copiesGoTo(b)
	}
	b.ceded = false
	n.routeBucket(b, route)
	if quiet {
		n.markSplit(b)
	}
	for _, e := range b.entries {
		if e.pinned() && e.wasQuiet {
			n.keepQuiet(e)
		} else if e.pinned() {
			n.routeFlow(e, steering.Route{})
		}
	}
	n.forget(b, func(e *entry) bool { return e.state == gone && e.route.Kind != steering.InHandoff })
}

func (n *Node) forward(b *bucket, owner netip.Addr, epoch steering.Epoch) {
	b.unlisted, b.awaiter = nil, awaiter{}
	n.routeBucket(b, steering.Route{Kind: steering.Forward, Epoch: epoch, Peer: owner, Ceded: b.ceded})
}
