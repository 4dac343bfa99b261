package handoff

import (
	"cmp"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// sweep asks the kernel about the flows whose end no worker will report. Each
// is short, but they come sooner and grow while sockets close faster than they are looked at.
func (n *Node) sweep() {
	if n.now < n.nextSweep {
		return
	}
	n.nextSweep = n.now + sweepInterval
	n.expireEnded()
	n.expireReservations()
	behind := n.wakeExpired()

	waiting, long := n.watched[:0], len(n.watched) > maxLooks
	var looked members
	due, fresh, again, others, mostDue := 0, 0, 0, 0, maxLooks
	if n.ownedCount == 0 {
		mostDue *= 4 // few are left whom a long sweep could keep frozen
	}
	mostFresh := min(max(n.unlooked/4, maxLooks), 4*maxLooks)
	n.unlooked = 0
	for _, e := range n.watched {
		switch {
		case e.state == ended && n.now >= e.until && !e.bucket.busy:
			n.drop(e)
			e.isWatched = false
		case e.state != handshaking && e.state != unattended && e.state != ended:
			e.isWatched = false
		case e.state == ended && n.now < e.until && long: // or each sweep would go through two minutes' worth
			e.isWatched, n.expiring = false, append(n.expiring, expiry{e, e.until})
		case n.isDue(e) && due < mostDue: // a drain must not wait for their turn
			due++
			looked = append(looked, e)
		case e.fresh && fresh < mostFresh:
			e.fresh, looked = false, append(looked, e)
			fresh++
		case e.fresh:
			n.unlooked++
			waiting = append(waiting, e)
		case e.closedAt != 0 && again < mostFresh: // on a real link most need this second look
			again++
			looked = append(looked, e)
		case e.state == ended || others >= max(maxLooks-fresh, maxLooks/4):
			waiting = append(waiting, e)
		default:
			others++
			looked = append(looked, e)
		}
	}
	all := n.watched
	n.watched = append(waiting, looked...) // the others go first next time
	clear(all[len(n.watched):])
	if n.hurried = behind || due == mostDue || n.unlooked > 0; n.hurried {
		n.nextSweep = n.now + hurriedSweep
	}
	if len(looked) > 0 {
		n.lookAndPrompt(looked)
	}
}

// An expiry is when a TIME_WAIT that no sweep looks at is over.
type expiry struct {
	*entry
	at time.Duration
}

// wakeExpired has the sweep look at those again, a few at a time. It reports whether it has left some.
func (l *ledger) wakeExpired() (behind bool) {
	for range maxExpiries {
		if len(l.expiring) == 0 || l.expiring[0].at > l.now {
			return false
		}
		if e := l.expiring[0].entry; e.state == ended {
			l.watch(e)
		}
		l.expiring[0], l.expiring = expiry{}, l.expiring[1:]
	}
	return true
}

func (l *ledger) watch(e *entry) {
	if !e.isWatched {
		e.isWatched, l.watched = true, append(l.watched, e)
	}
}

// isDue reports whether e is a handshake that a drain would end, if the kernel says that it is still unfinished.
func (n *Node) isDue(e *entry) bool {
	return e.state == handshaking && e.route.Kind == steering.Local && n.holdsUpDrain(e) &&
		n.now <= e.bucket.heardUntil && (e.cookie != 0 && n.now >= n.cookieUntil(e) || n.overdue(e))
}

func (l *ledger) askKernel(flows ...steering.Flow) {
	l.lookedAt = l.now
	l.do(Look{flows})
}

func (s Observed) apply(n *Node) {
	// If the agent was paused since it looked, a handshake may have finished meanwhile.
	stale := n.lookedAt != 0 && n.now > n.lookedAt+staleLook
	for _, seen := range s.Observations {
		if seen.State == Open {
			n.addLatecomer(seen.Flow) // its note was lost
		}
		e := n.entryFor(seen.Flow)
		if e == nil || e.state == served || e.state == dialing || e.lent {
			continue
		}
		if e.state == handshaking && seen.State != Open && n.tendOpenings(e, seen.State) {
			continue
		}
		if e.state == unattended && e.awaitsQueue(seen, s) {
			continue
		}
		switch seen.State {
		case Open:
			if seen.Spent && e.state == ended {
				continue
			}
			was := e.state
			if !seen.Spent || e.state != unattended {
				n.become(e, unattended)
				e.cookie = 0
			} else if n.outstays(e) {
				n.end(e)
				continue
			}
			n.noteDelivery(e, seen.Undelivered)
			if e.spent = seen.Spent; was == handshaking {
				e.passing = n.now + acceptingFor
			}
		case TimeWait:
			if e.state != ended && !n.mayYetBeReported(e) {
				n.end(e)
			}
		case HalfOpen:
			if e.state != handshaking {
				Handshake{Flow: e.flow}.apply(n)
			} else if !stale && n.overdue(e) {
				n.dropped.SlowHandshakes++
				n.givenUp++
				n.writeOff(e)
			}
		case NoSocket:
			if !stale && n.now >= n.cookieUntil(e) {
				n.noteLingering(e.flow)
				n.expire(e)
			}
		}
	}
	if then := n.afterLook; then != nil {
		seen := make(kernelStates, len(s.Observations))
		for _, observation := range s.Observations {
			seen[observation.Flow] = observation.State
		}
		if n.afterLook = nil; !stale {
			then(seen)
		}
		n.answerSynsAgain()
	}
}

// awaitsQueue keeps a closed socket's flow here while its segments may be in the link's queue.
// Otherwise they could follow the next owner's answer to its client.
func (e *entry) awaitsQueue(seen Observation, s Observed) bool {
	since := cmp.Or(e.closedAt, s.At)
	if e.closedAt = 0; seen.HasClosed() && since > s.Cleared {
		e.closedAt, e.spent = since, true
	}
	return e.closedAt != 0
}

// mayHaveUnknownQueued is awaitsQueue for the sockets that closed before this agent started.
func (l *ledger) mayHaveUnknownQueued() bool {
	if l.queueCleared != nil && l.queueCleared() {
		l.queueCleared = nil
	}
	return l.queueCleared != nil
}

// mayYetBeReported is true of a straggler that a new agent has taken for a handshake, while its workers are linking.
// Ending it would leave its whole group with no place.
func (n *Node) mayYetBeReported(e *entry) bool {
	return n.now < n.relinkBy && e.state == handshaking && e.pinned()
}

// noteDelivery is for a crashed worker's socket. That cannot move, but is on its way out while its client takes its bytes.
func (l *ledger) noteDelivery(e *entry, undelivered uint32) {
	if undelivered/deliveryStep < e.undelivered/deliveryStep && e.pinned() {
		l.deliveries++
	}
	e.undelivered = undelivered
}

// outstays reports whether a spent straggler has had its time. Its client has every byte and the FIN,
// and need never close. If it does, the bucket's owner can acknowledge that.
func (l *ledger) outstays(e *entry) bool {
	return e.pinned() && e.bucket.route.Kind == steering.Forward && l.now >= e.until
}

// expire is for a flow that has no socket, and no cookie that is still waited for.
func (n *Node) expire(e *entry) {
	switch {
	case !n.mayStillFinish(e):
	case n.holdsUpDrain(e):
		n.givenUp++
	default:
		e.bucket.forgotten.add(n.now, e.flow, e.cookieDies)
	}
	if e.state == handshaking && e.cookie != 0 {
		n.dropped.Cookies++
		n.mayFinishUnseen(e.bucket)
		if n.holdsUpDrain(e) {
			n.writeOff(e)
			return
		}
	}
	n.drop(e)
}

// drop records that e is over. If its bucket's owner may be forwarding it
// here, the entry has to stay until a follow-up has said so.
func (n *Node) drop(e *entry) {
	if e.unforwarded {
		n.publishing.change() // it may have been the last that made this gateway a holder
	}
	if e.unforwarded || e.bucket.owned() && !e.bucket.busy {
		n.forget(e.bucket, func(other *entry) bool { return other == e })
	} else {
		n.become(e, gone)
	}
}
