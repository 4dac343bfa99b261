package handoff

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The ledger forgets a handshake when a flood needs the room, or when its cookie is late. Its
// client may have finished it, or may yet, and then wait in an accept queue where no worker
// reports it. So a bucket that has forgotten one does not leave until the kernel has been asked.

// makeRoom reports whether b can have one more handshake, after forgetting another if need be.
func (n *Node) makeRoom(b *bucket) bool {
	var oldest *entry // a real client answers within a round trip, so that one is the likeliest to be of a flood
	switch {
	case b.route.Kind == steering.InHandoff:
		return true // it takes no more SYNs, so these are its last
	case len(b.entries)-b.tally.ended >= maxBucketFlows: // or many short connections would pass for a flood
		oldest = find(b.entries, (*entry).evictable)
	case n.handshakes >= maxHandshakes && n.line.Len() >= minHandshakes:
		oldest = n.oldestHandshake()
	default:
		return true
	}
	n.dropped.Handshakes++
	if oldest == nil {
		n.mayFinishUnseen(b)
		b.lateUntil = n.now + handshakeTimeout
		return false
	}
	n.mayFinishUnseen(oldest.bucket)
	oldest.bucket.lateUntil = max(oldest.bucket.lateUntil, oldest.born+handshakeTimeout)
	oldest.bucket.forgotten.add(n.now, oldest.flow, oldest.born+lifeOf(oldest.cookie != 0))
	n.forget(oldest.bucket, func(e *entry) bool { return e == oldest })
	return true
}

// evictable reports whether e is a handshake that no peer has been told of, or is about to be.
func (e *entry) evictable() bool {
	return e.inLine != nil && !e.lent && e.bucket.route.Kind != steering.InHandoff && e.bucket.contested[e.flow] == 0
}

func (n *Node) oldestHandshake() *entry {
	for place := n.line.Front(); place != nil; place = place.Next() {
		if e := place.Value.(*entry); e.evictable() {
			return e
		}
	}
	return nil
}

func (n *Node) mayFinishUnseen(b *bucket) { b.unseenUntil = n.now + handshakeLife }

func (m Missed) apply(n *Node) {
	n.missedUntil, n.missedLateUntil = n.now+handshakeLife, n.now+handshakeTimeout
	if m.SentCookies { // any other handshake has a socket, which the kernel lists
		n.missedAliveUntil = n.now + cookieLife
	}
	if n.openings > 0 {
		for _, e := range n.watched {
			n.doubtOpenings(e) // this kernel may have answered its client too
		}
	}
}

// mayHaveUnseen stays true until the kernel is asked at a time when no forgotten handshake can finish any more.
func (n *Node) mayHaveUnseen(b *bucket) bool { return n.listedAt < max(b.unseenUntil, n.missedUntil) }

// findUnseen is for buckets that are held, so that no more can finish. A list takes
// time that a freeze can ill spare, so soon after one, it is made only for an accept queue.
// It reports whether the ledger is then sure to have every connection.
func (n *Node) findUnseen(buckets ...*bucket) (sure bool) {
	if find(buckets, n.mayHaveUnseen) == nil {
		return true
	}
	sure = n.now >= n.nextList || n.now < n.relinkBy // a worker with no link cannot be polled
	n.do(ListSockets{IfQueued: !sure})
	return sure
}

// pollForUnseen follows a look at the accept queues alone. What has left them is
// known only to the workers, and each reports it before it answers.
func (s *source) pollForUnseen() {
	s.poll.heard = func(Answered) { s.countVote() }
	s.ask(&s.poll, s.workers...)
}

// countVote acts on the target's vote, once no worker can have a connection that the ledger lacks.
func (s *source) countVote() {
	if s.state == voting && s.vote != nil && s.poll.passed() {
		s.voted(*s.vote)
	}
}

func (l Listed) apply(n *Node) {
	for _, s := range n.sources {
		s.excuse(l.Took)
	}
	n.nextList = n.now + min(listSpacing*l.Took, maxListGap)
	for _, f := range l.Flows {
		if b := n.bucketOf(f); b.route.Kind == steering.InHandoff && b.wouldMiss(f) && !n.isLeaving(b) {
			n.keepForUnseen(f)
		}
		if b := n.bucketOf(f); b.owned() || n.isLeaving(b) {
			if e := b.entry(f); b.wouldMiss(f) || e.evictable() {
				n.become(n.entryFor(f), unattended)
			}
		}
	}
	for _, f := range l.Ended {
		n.keepUnseenTimeWait(f)
	}
	n.listedAt = n.now
	for _, s := range slices.Clone(n.sources) {
		s.poll.unheard = nil
		s.countVote()
	}
}

// keepUnseenTimeWait is for a connection that may have begun and ended with no report. Its client may yet repeat its FIN.
func (n *Node) keepUnseenTimeWait(f steering.Flow) {
	b := n.bucketOf(f)
	if e := b.entry(f); !n.mayHaveUnseen(b) || !b.wouldMiss(f) || e != nil && e.state == ended {
		return
	}
	if b.route.Kind == steering.InHandoff && !n.isLeaving(b) {
		n.keepForUnseen(f)
	}
	if b.owned() || n.isLeaving(b) {
		e := n.entryFor(f)
		n.end(e)
	}
}

// distrustPolls has the next handoff list the sockets. A connection may have been closed that no worker will report again.
func (n *Node) distrustPolls() { n.nextList = 0 }

// wouldMiss reports whether b has nothing for f, or only the remains of an earlier connection.
func (b *bucket) wouldMiss(f steering.Flow) bool {
	e := b.entry(f)
	return e == nil || e.state == ended && e.route.Kind != steering.InHandoff || e.state == gone && e.route.Kind == steering.Unknown && !e.lent
}

// excuse keeps a list, in which the agent does nothing else, from making a handoff late.
func (s *source) excuse(took time.Duration) {
	if s.state == dumping {
		s.extra += took
	} else if s.state < committed {
		s.deadline += took
	}
}

func (n *Node) isLeaving(b *bucket) bool {
	if b.route.Kind != steering.InHandoff {
		return false
	}
	s := n.sourceOf(b)
	return s != nil && s.state == flushing || n.ceding != nil && n.ceding.slot == b.route.Slot
}

// keepForUnseen calls off the handoff of a bucket in which a worker has
// accepted a forgotten handshake. Its report was on the way when the queues were seen to be empty.
func (n *Node) keepForUnseen(f steering.Flow) {
	b := n.bucketOf(f)
	if s := n.sourceOf(b); s != nil && s.givesBuckets() && s.state < committed && b.wouldMiss(f) && n.mayHaveUnseen(b) {
		s.abort(reason.Handshake.Because("a connection was accepted as its bucket was leaving"))
		n.distrustPolls()
	}
}
