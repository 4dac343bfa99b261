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

const (
	// maxTuples is how many one dial may try.
	maxTuples = 4
	// reuseAfter is how long a TIME_WAIT keeps its tuple from a dial that has no other.
	reuseAfter = 3 * time.Second
	// A client that is to move dials where it arrives, since one that has dialled from the host can never leave.
	// It waits so long for a move that something prevents, and so long for one that is only slow.
	maxBlockedWait, maxMoveWait = 10 * time.Second, time.Minute
)

// A dial is a worker's request, while a Connect is under way.
type dial struct {
	Dial
	entry *entry
	tried int
}

func (d Dial) apply(n *Node) { n.connect(dial{Dial: d}) }

func (n *Node) connect(d dial) {
	e := n.sockets[d.Socket]
	why := n.checkDial(e, d.Dial)
	if !why.Given() {
		d.entry, why = n.takeTuple(e.bucket, d.Backend)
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
	n.do(Connect{ID: id, Dial: d.Dial, Flow: d.entry.flow, Unsure: e.bucket.route.Quiet || n.liveness.Unsure})
}

func (n *Node) checkDial(e *entry, d Dial) reason.Reason {
	switch unplaced := find(n.unplaced, reports(Loan{Worker: d.Worker, Socket: d.Socket})); {
	case n.egress != nil && unplaced != nil:
		return unplaced.line.wait(n.now, true, "the connection has yet to take its place")
	case n.egress == nil || e == nil || e.worker.id != d.Worker:
		return reason.NoAddress.Because("no egress address is steered with this connection")
	case e.lent || !e.bucket.owned():
		return e.group.line.wait(n.now, n.isBlocked(e), "the connection is moving")
	case len(e.group.members)+e.group.dials > MaxLegs:
		return reason.Overload.Becausef("a client may have only %d connections to backends", MaxLegs)
	case len(n.dials) > n.maxLoans/2 || n.spareLoans() <= 0: // a backend that is down must leave some for a drain
		return reason.Overload.Because("the agent is out of descriptors")
	}
	return reason.Reason{}
}

// A line is the wait of a client that keeps asking for a leg, and has yet to move.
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

// isBlocked reports whether the owner of e's bucket is silent, or has just done more than miss a deadline.
func (n *Node) isBlocked(e *entry) bool {
	b := e.bucket
	refused := slices.Contains([]reason.Code{reason.NoWorker, reason.NotOptedIn, reason.Overload, reason.ConnectionsRefused}, e.stays.Code)
	return n.now > b.heardUntil || refused && n.now <= b.refusals.last+refusalMemory
}

// takeTuple goes round the rows, for the backend may have a TIME_WAIT on the last that was used.
func (n *Node) takeTuple(b *bucket, backend netip.AddrPort) (*entry, reason.Reason) {
	rows := n.egress.Rows(backend.Addr())
	if b.lastRow == 0 {
		b.lastRow = uint64(n.lastID) // so that a successor seldom begins where an unheard owner did
	}
	var best steering.Flow
	least := timeWait - reuseAfter
	for range rows {
		b.lastRow++
		f := n.egress.Leg(b.id, backend, int(b.lastRow%uint64(rows)))
		if left := n.takenFor(b, f); left <= least {
			best, least = f, left
		}
		if least == 0 {
			break
		}
	}
	if !best.Client.IsValid() {
		return nil, reason.NoAddress.Becausef("no egress address has a free port for %v", backend)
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
	if c.Taken && why.Given() && d.tried < maxTuples {
		n.connect(d)
		return
	}
	if c.Taken {
		why = reason.NoAddress.Becausef("the egress ports that were tried for %v are in use", d.Backend)
	}
	n.do(Dialed{Dial: d.Dial, ID: c.ID, Refused: cmp.Or(why, reason.Closed.Because("its client was closed"))})
}
