package handoff

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Only a bucket's owner dials, since its ledger has every tuple of the bucket: those that are here, the
// stragglers and the TIME_WAITs. A leg joins its group once it is established. Till then the group is not
// lent, and if the bucket leaves they all stay as stragglers.
//
// A worker that is told that there is no address dials from the host, and its client can then never leave.
// So a dial that could have a tuple later waits for it.

const (
	// reuseAfter is how long a TIME_WAIT keeps its tuple from a dial that has no other.
	reuseAfter = 3 * time.Second
	// A dial waits so long for what something prevents, and so long for a move that is only slow.
	maxBlockedWait, maxMoveWait = 10 * time.Second, time.Minute
)

// A dial is a worker's request, while a Connect is under way.
type dial struct {
	Dial
	entry *entry
	tried int // tuples
}

func (d Dial) apply(n *Node) { n.connect(dial{Dial: d}) }

func (n *Node) connect(d dial) {
	why := n.placeDialer(d.Dial)
	e := n.sockets[d.Socket]
	if !why.Given() {
		why = n.checkDial(e, d.Dial)
	}
	if !why.Given() && !n.hasRoomToDial(d.Backend) {
		n.queueDial(d, e.group)
		return
	}
	if !why.Given() {
		d.entry, why = n.takeTuple(e, d.Backend)
	}
	if why.Given() {
		n.do(Dialed{Dial: d.Dial, Refused: why})
		return
	}
	id := n.newID()
	n.become(d.entry, dialing)
	d.entry.group, d.entry.born = e.group, n.now
	e.group.dials++
	d.tried++
	n.dials[id] = d
	n.dialQueues.count(d.Backend, +1)
	n.do(Connect{ID: id, Dial: d.Dial, Flow: d.entry.flow, Unsure: e.bucket.route.Quiet || n.liveness.Unsure})
}

// placeDialer is for a client whose report has no place. If another socket has its tuple's, one of the two has ended,
// and may stay open for an hour. The one that dials takes the place, and the other waits for it instead.
func (n *Node) placeDialer(d Dial) reason.Reason {
	own := find(n.unplaced, reports(Loan{Worker: d.Worker, Socket: d.Socket}))
	if own == nil || n.egress == nil || n.worker(d.Worker) == nil {
		return reason.Reason{}
	}
	const why = "the connection has yet to take its place"
	b := n.bucketOf(own.Flow)
	other := b.entry(own.Flow)
	if b.route.Kind == steering.Forward && (other == nil || !other.live()) && n.isUnread(own) && !n.hasPlace(b, own.Flow) {
		return reason.NoAddress.Because("the connection has ended, and its bucket has left") // no move will come, and a drain is waiting
	}
	if own.ousted || n.sockets[d.Socket] != nil || other == nil || other.state != served || other.unforwarded {
		return own.line.wait(n.now, true, why)
	}
	if other.lent || other.group.dials > 0 {
		return own.line.wait(n.now, false, why)
	}
	n.unplace(other, false)
	if !n.place(n.worker(d.Worker), own.Opened) {
		return own.line.wait(n.now, true, why)
	}
	n.unplaced = remove(n.unplaced, own)
	return reason.Reason{}
}

func (n *Node) checkDial(e *entry, d Dial) reason.Reason {
	switch {
	case n.egress == nil || e == nil || e.worker.id != d.Worker:
		return reason.NoAddress.Because("no egress address is steered with this connection")
	case e.lent || !e.bucket.owned():
		return e.group.waiting().line.wait(n.now, n.isRefused(e), "the connection is moving")
	case len(e.group.members)+e.group.dials+len(e.group.queued()) > MaxLegs:
		return reason.NoAddress.Becausef("a client may have only %d connections to backends", MaxLegs)
	}
	return reason.Reason{}
}

// A line is the wait of a client that keeps asking for a leg.
type line struct{ lapsesAt, endsAt, blockedSince time.Duration }

func (l *line) wait(now time.Duration, blocked bool, why string) reason.Reason {
	if now >= l.lapsesAt {
		*l = line{endsAt: now + maxMoveWait, blockedSince: now}
	}
	if l.lapsesAt = now + maxBlockedWait; !blocked {
		l.blockedSince = now
	}
	if now >= min(l.endsAt, l.blockedSince+maxBlockedWait) {
		return reason.NoAddress.Because(why)
	}
	return reason.Moving.Because(why)
}

// isRefused reports whether a move of e has just done more than miss a deadline.
func (n *Node) isRefused(e *entry) bool {
	refused := slices.Contains([]reason.Code{reason.NoWorker, reason.NotOptedIn, reason.Overload, reason.ConnectionsRefused}, e.stays.Code)
	return refused && n.now <= e.bucket.refusals.last+refusalMemory
}

// takeTuple goes round the rows, for the backend may have a TIME_WAIT on the last that was used.
func (n *Node) takeTuple(client *entry, backend netip.AddrPort) (*entry, reason.Reason) {
	b := client.bucket
	rows := n.egress.Rows(backend.Addr())
	if b.lastRow == 0 {
		b.lastRow = uint64(n.lastID) // so that a successor seldom begins where an unheard owner did
	}
	var best steering.Flow
	least, allOpen := timeWait-reuseAfter, true
	for range rows {
		b.lastRow++
		f := n.egress.Leg(b.id, backend, int(b.lastRow%uint64(rows)))
		if left := n.takenFor(b, f); left <= least {
			best, least = f, left
		}
		if least == 0 {
			break
		}
		e := b.entry(f)
		allOpen = allOpen && e != nil && (e.state == served || e.state == away)
	}
	if !best.Client.IsValid() {
		full := reason.NoAddress.Becausef("no egress address has a free port for %v", backend)
		if allOpen {
			return nil, full
		}
		return nil, client.group.waiting().line.wait(n.now, true, full.Text) // for a dial to fail, or a TIME_WAIT to age
	}
	if old := b.entry(best); old != nil {
		n.do(Destroy{[]steering.Flow{best}})
		n.forget(b, func(e *entry) bool { return e == old })
	}
	return b.add(best), reason.Reason{}
}

// takenFor returns how much is left of f's TIME_WAIT: all of it, if f has yet to end.
func (l *ledger) takenFor(b *bucket, f steering.Flow) (left time.Duration) {
	if e := b.entry(f); e != nil {
		if e.state != ended || e.lent {
			return timeWait
		}
		left = max(e.until-l.now, 0)
	}
	for _, key := range b.ended {
		if key.Flow == f {
			left = max(left, l.ended[key].Until-l.now)
		}
	}
	return left
}

func (c Connected) apply(n *Node) {
	d, known := n.dials[c.ID]
	if !known {
		return
	}
	delete(n.dials, c.ID)
	n.dialQueues.count(d.Backend, -1)
	defer n.advanceDials()
	e, why := d.entry, c.Failed
	switch {
	case e.state != dialing:
		c.Taken = true // by another gateway, which has listed it
	case !why.Given() && len(e.group.members) > 0:
		n.join(e.group, e, e.group.members[0].worker, c.Socket)
		n.do(Dialed{Dial: d.Dial, ID: c.ID, Leg: Leg{c.Socket, e.flow}})
		return
	default:
		n.become(e, unattended)
		e.passing = n.now + closingFor
	}
	if c.Taken && why.Given() && d.tried < n.egress.Rows(d.Backend.Addr()) {
		n.connect(d)
		return
	}
	if c.Taken {
		why = reason.NoAddress.Becausef("%v has every egress port in use", d.Backend)
	}
	n.do(Dialed{Dial: d.Dial, ID: c.ID, Refused: cmp.Or(why, reason.Closed.Because("its client was closed"))})
}
