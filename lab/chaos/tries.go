package chaos

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/judge/history"
)

// A client whose host has died is owed a reset for whatever it sends. But TCP
// tries again ever more seldom, at 13, 26, 52 and 104 s, and each of those may
// fall into some later fault. So the packets are judged, and not only the wait.

// tries returns the hops of what a client sent from a time until its end.
func (e evidence) tries(c history.Record, l life, since time.Time) []capture.Hop {
	return slices.DeleteFunc(slices.Clone(e.hops[l.flow]), func(h capture.Hop) bool {
		return h.Time < sinceEpoch(since) || h.Time > sinceEpoch(c.Ended) || e.nodeAt(h.To).Role == router // its hop to a front follows
	})
}

// swallowed reports whether one of the client's packets drew no reset in time, and went no further, with no fault to blame.
func (e evidence) swallowed(c history.Record, l life, d death) bool {
	return slices.ContainsFunc(e.tries(c, l, d.struck), func(h capture.Hop) bool {
		due := h.Time + servedAgain
		answered := slices.ContainsFunc(l.segments, func(s capture.Segment) bool { return isReset(s) && s.Time >= h.Time && s.Time <= due })
		return !answered && !e.isFrontsSpare(h) && !e.passedOn(l.flow, h, due) && !e.metAFault(l.flow, h)
	})
}

// isFrontsSpare reports whether a hop is a front's copy for a bucket's last owner, which must not answer for a dead host.
func (e evidence) isFrontsSpare(h capture.Hop) bool { return h.Spare && e.nodeAt(h.From).Role == front }

func (e evidence) passedOn(f capture.Flow, h capture.Hop, due time.Duration) bool {
	if e.nodeAt(h.To).Role == front { // which holds nothing back
		due = h.Time + settling
	}
	return slices.ContainsFunc(e.hops[f], func(next capture.Hop) bool {
		return next.Time >= h.Time && next.Time <= due && next.From == h.To && !e.isFrontsSpare(next)
	})
}

// metAFault reports whether a fault kept a packet from the node that it was sent to, or that node from answering.
func (e evidence) metAFault(f capture.Flow, h capture.Hop) bool {
	sender, receiver := e.nodeAt(h.From), e.nodeAt(h.To)
	if e.wasCut(h) || e.lacksClaims(receiver, h.Time) {
		return true
	}
	return receiver.Role == gateway &&
		(e.isUninformed(h.Time, receiver.Name) || e.isStaleFront(h.Time, sender) ||
			e.isWaiting(receiver.Name, f, h.Time) || e.doubtedItsClock(receiver.Name, h.Time) || e.heldAndLost(receiver.Name, h.Time))
}

// wasCut reports whether a fault stood between the two ends of a hop. The trail sees a tunnelled one before a cut drops it, but after a queue.
// So of the sender's faults only a cut counts, and only while the router had it.
func (e evidence) wasCut(h capture.Hop) bool {
	sender, receiver := e.nodeAt(h.From), e.nodeAt(h.To)
	senders := []string{sender.Name}
	if sender.Name == "" { // a bare packet
		senders = names(e.lab.Role(router))
	}
	return e.isSevered(h.Time, receiver.Name, append(names(e.lab.Role("client")), senders...)...) ||
		e.wereParted(sender.Name, receiver.Name, h.Time) && e.isSevered(h.Time, sender.Name)
}

// heldAndLost reports whether a gateway failed just after a packet came, or while it may still have held it for another.
func (l log) heldAndLost(name string, when time.Duration) bool {
	held := settling
	if l.anyOutage(func(o outage) bool { return o.isAmong(gateway) && o.overlaps(when, when) }) {
		held = servedAgain
	}
	return l.anyOutage(func(o outage) bool { return o.node == name && o.cutFrom.Name == "" && o.overlaps(when, when+held) })
}

// outOfLuck reports whether a client that timed out had kept trying, and no reset can have
// reached it. If none of its packets was swallowed either, a fault took each try or its answer.
func (e evidence) outOfLuck(c history.Record, l life, d death) bool {
	reachedIt := func(s capture.Segment) bool {
		return isReset(s) && s.Time < sinceEpoch(c.Ended) && !e.isSevered(s.Time, l.sender(s), names(e.lab.Role("client"))...)
	}
	keptTrying := slices.ContainsFunc(e.tries(c, l, d.struck), func(h capture.Hop) bool { return h.Time > sinceEpoch(d.proven)+servedAgain })
	return c.TimedOut && keptTrying && !slices.ContainsFunc(l.segments, reachedIt)
}

// lostEverySYN reports whether a client that never connected had kept trying, and each SYN met a fault.
// Linux sends its last at about 19, 35 and 67 s. A gateway that has the bucket must answer, whatever else is wrong.
func (e evidence) lostEverySYN(c history.Record, l life) bool {
	tries := e.tries(c, l, c.Began)
	return len(tries) > 0 && tries[len(tries)-1].Time > sinceEpoch(c.Began)+servedAgain && !slices.ContainsFunc(tries, func(h capture.Hop) bool {
		sender, receiver := e.nodeAt(h.From), e.nodeAt(h.To)
		return !e.passedOn(l.flow, h, h.Time+servedAgain) && !e.wasCut(h) && !e.lacksClaims(receiver, h.Time) &&
			(receiver.Role != gateway || !e.lackedBucket(receiver.Name, l.flow, h.Time) || !e.isWaiting(receiver.Name, l.flow, h.Time) && !e.isStaleFront(h.Time, sender))
	})
}

func (l log) isStaleFront(when time.Duration, n lab.NodeStatus) bool {
	return n.Role == front && l.isUninformed(when, n.Name)
}

func (e evidence) nodeAt(addr [4]byte) lab.NodeStatus {
	for _, n := range e.lab.Nodes {
		if slices.Contains(n.Addrs, netip.AddrFrom4(addr)) {
			return n
		}
	}
	return lab.NodeStatus{}
}

// whereTheyWent tells the end of a client's tries.
func (e evidence) whereTheyWent(c history.Record, l life) string {
	const maxHops = 24
	_, last, _ := l.lastSent()
	var stops []string
	for _, h := range e.hops[l.flow] {
		if h.Time > max(last.Time, sinceEpoch(c.Began)) && (c.Ending == history.Open || h.Time <= sinceEpoch(c.Ended)) {
			stop := fmt.Sprintf("%s to %s", clockAt(h.Time), e.nodeAt(h.To).Name)
			if e.isFrontsSpare(h) {
				stop += " (a copy)"
			} else if !e.passedOn(l.flow, h, h.Time+servedAgain) && !e.metAFault(l.flow, h) {
				stop += " (no fault)"
			}
			stops = append(stops, stop)
		}
	}
	return strings.Join(stops[max(0, len(stops)-maxHops):], ", ")
}
