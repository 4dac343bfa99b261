package chaos

import (
	"slices"
	"sort"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/judge/capture"
	"github.com/tidewater/relay/server/lab/judge/survey"
)

// A gate may be sound, and still have no right to answer. Its word for that is not enough:
// what it is waiting for must be something that a fault of this run took away, and lately.

// isWaiting reports whether a fault kept a flow's bucket from being settled at a gateway.
func (e evidence) isWaiting(name string, f capture.Flow, when time.Duration) bool {
	return e.hasJustLostItsOwner(f, when) || e.isInDoubtOfAStraggler(name, f, when) ||
		e.isTroubled(when) && e.wasUnsettled(f, when) && (e.takesItsWord(when) || e.hadCauseToWait(name, f, when))
}

func (e evidence) hadCauseToWait(name string, f capture.Flow, when time.Duration) bool {
	return e.isRestoring(when) || e.awaitsASuccessor(name, f, when) || e.isReturning(name, when) ||
		slices.ContainsFunc(e.around(when), func(s sample) bool { return e.awaitsAFaultyPeer(name, s.duties[name].OfBucket(f), when) })
}

// isInDoubtOfAStraggler reports whether a gateway held a flow for a faulty peer's decision, though its bucket may be settled.
func (e evidence) isInDoubtOfAStraggler(name string, f capture.Flow, when time.Duration) bool {
	return slices.ContainsFunc(e.around(when), func(s sample) bool {
		duty := s.duties[name].Of(f)
		return s.duties[name].Serves(f) && duty.Kind == steering.InHandoff && e.awaitsAFaultyPeer(name, duty, when) &&
			(!e.isLongDead(e.nodeAt(duty.Peer).Name, when) || e.takesItsWord(when))
	})
}

// isLongDead reports whether everybody must know of a gateway's death, which ends the doubt. Any other fault may start its grace period again.
func (l log) isLongDead(name string, when time.Duration) bool {
	return slices.ContainsFunc(l.deaths, func(d death) bool {
		return d.wholeHost && d.gateway == name && when < sinceEpoch(d.mended) &&
			when > l.outlasting(sinceEpoch(d.from), d.proven.Sub(d.from)+d.declaring(), func(o outage) bool { return o.node != name })
	})
}

// hasJustLostItsOwner needs no sample, since the gates change too fast for those just then.
func (l log) hasJustLostItsOwner(f capture.Flow, when time.Duration) bool {
	return slices.ContainsFunc(l.deaths, func(d death) bool {
		wait := declaring
		if _, its := d.had[f]; its { // only the dead gateway's own clients wait for the verdict
			wait = d.declaring()
		}
		return d.wholeHost && when >= sinceEpoch(d.from) && when <= max(sinceEpoch(d.from)+servedAgain, sinceEpoch(d.proven)+wait) && d.owned(f)
	}) || l.anyOutage(func(o outage) bool { return o.effect == amnesiac && o.overlaps(when-servedAgain, when) })
}

// awaitsAFaultyPeer reports whether a route names a gateway that a fault kept from answering.
func (e evidence) awaitsAFaultyPeer(name string, duty survey.Duty, when time.Duration) bool {
	peer := e.nodeAt(duty.Peer).Name
	return duty.Waits() && e.anyOutage(func(o outage) bool {
		return o.node == peer && o.overlaps(when-reconnecting, when+settling) && (o.hidesTheStore() || o.cutFrom.Name == name)
	})
}

// isRestoring reports whether a store that was wiped may still be waiting to hear from every gateway.
func (l log) isRestoring(when time.Duration) bool {
	return l.anyOutage(func(wipe outage) bool { return l.isRestoringFrom(wipe, when) })
}

func (l log) isRestoringFrom(wipe outage, when time.Duration) bool {
	return wipe.effect == amnesiac && wipe.from <= when && when <= l.outlasting(wipe.to, declaring, func(o outage) bool {
		return o.role == gateway && o.hidesTheStore()
	})
}

// lacksClaims reports whether a front has booted from such a store. It has no owner for the buckets of a gateway that is missing.
func (l log) lacksClaims(n lab.NodeStatus, when time.Duration) bool {
	return n.Role == front && l.anyOutage(func(wipe outage) bool {
		return l.isRestoringFrom(wipe, when) && l.anyOutage(func(o outage) bool { return o.node == n.Name && o.cutsThePower() && o.overlaps(wipe.from, when) })
	})
}

// awaitsASuccessor reports whether a flow's bucket lost its owner, and the store has been kept from a gateway ever since.
func (l log) awaitsASuccessor(name string, f capture.Flow, when time.Duration) bool {
	return slices.ContainsFunc(l.deaths, func(d death) bool {
		return d.wholeHost && when >= sinceEpoch(d.from) && d.owned(f) && when <= l.outlasting(sinceEpoch(d.proven), declaring, func(o outage) bool {
			return o.node == name && o.hidesTheStore() || o.isAmong(store)
		})
	})
}

// isReturning reports whether a gateway was lately unheard. It resets nobody until it has learnt what it lost.
func (e evidence) isReturning(name string, when time.Duration) bool {
	return e.wasUnheard(name, when-declaring, when)
}

// around returns the samples just before and just after a time.
func (l log) around(when time.Duration) []sample {
	next := sort.Search(len(l.samples), func(i int) bool { return l.samples[i].time > when })
	return l.samples[max(next-1, 0):min(next+1, len(l.samples))]
}

// lackedBucket reports whether a gateway was seen not to have a flow's bucket for its own,
// from the last reading of its gate that ended before a time to the first that began after.
func (l log) lackedBucket(name string, f capture.Flow, when time.Duration) bool {
	unfinished := sort.Search(len(l.samples), func(i int) bool { return l.samples[i].reading(name).to > when })
	next := sort.Search(len(l.samples), func(i int) bool { return l.samples[i].reading(name).from > when })
	return slices.ContainsFunc(l.samples[max(unfinished-1, 0):min(next+1, len(l.samples))], func(s sample) bool { return !s.duties[name].Serves(f) })
}

// isTroubled reports whether some node had a fault, or had only just been mended.
func (l log) isTroubled(when time.Duration) bool {
	return l.anyOutage(func(o outage) bool { return o.overlaps(when-reconnecting, when) })
}

func (l log) wasUnsettled(f capture.Flow, when time.Duration) bool {
	return slices.ContainsFunc(l.around(when), func(s sample) bool {
		for _, d := range s.duties {
			if d.Settled(f) {
				return false
			}
		}
		return true
	})
}

// passedAQueue is for [capture.Expectations]. A queue may take all that a gateway sends while it has a connection.
func (e evidence) passedAQueue(f capture.Flow, from, to time.Duration) bool {
	return e.anyOutage(func(o outage) bool {
		if o.cause != "queue" || !o.overlaps(from, to) {
			return false
		}
		return slices.ContainsFunc(e.hops[f], func(h capture.Hop) bool { return h.Time >= from && h.Time <= to && e.nodeAt(h.To).Name == o.node }) ||
			slices.ContainsFunc(e.samples, func(s sample) bool { return s.time >= from && s.time <= to && s.duties[o.node].Serves(f) })
	})
}
