package balance

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
)

const (
	// lendAfter is how long a gateway waits for its first worker, which may start later than its agent.
	// It bears as long with servers that fail: their clients will move twice if they recover.
	lendAfter = 8 * time.Second
	// lendAfterLoss is how long it waits once a port has lost its last worker. A client repeats its SYN after as long, so a quicker restart moves nothing.
	lendAfterLoss = time.Second
	// LentWithin is by when its buckets have gone, if anybody can take them.
	LentWithin = lendAfter + 3*time.Second
	// confirmAfter is how long others must be seen to serve what it cannot. A fault that all share,
	// such as a backend's, begins and ends on each gateway at a slightly different time.
	confirmAfter = 4 * time.Second
	// reclaimAfter is how long its servers must then have been well, so that one which crashes at once moves nothing.
	reclaimAfter = 3 * time.Second
	// Each loan within relapseWithin of its last reclaim makes that relapseFactor times as long, up to longestProbation.
	relapseWithin, relapseFactor, longestProbation = 10 * time.Minute, 4, 5 * time.Minute
	// reclaimFor is how long it goes on asking. What it lacks after that has moved on, or is not to be had.
	reclaimFor = time.Minute
	// longestPause bounds the pause between tries, which grows because the whole fleet may have no worker.
	longestPause = 15 * time.Second
	// pausePerGateway keeps such a fleet to 20 tries a second in all, however large it is.
	pausePerGateway = 50 * time.Millisecond
)

// graces are how long each state may last before the gateway looks for borrowers. Whoever restarts a worker that is leaving may be waiting for its exit.
var graces = map[handoff.Health]time.Duration{
	handoff.Lacking: lendAfter - confirmAfter, handoff.Full: lendAfter - confirmAfter, handoff.Failing: lendAfter - confirmAfter,
	handoff.NoWorker: lendAfter, handoff.Lost: lendAfterLoss, handoff.Leaving: 0,
}

// HaveRoom reports whether borrowers could take a lender's clients of the ports that it still serves, and a quarter more.
// Otherwise a loan for one port would leave another port's new clients with a full gateway, which can give nothing back.
// The lender has own connections in all. Gateways that share its fault, and may lend at the same moment, have alike.
func HaveRoom(room, clients map[uint16]int, own, alike int) bool {
	for port, n := range clients {
		if n += n * alike / max(own, 1); room[port] < n+n/4 {
			return false
		}
	}
	return true
}

// A Step is what a [Lender] says to do.
type Step uint8

// The steps.
const (
	Wait    Step = iota
	Lend         // look for gateways that can serve what this one cannot, and call Found or FoundNone
	Reclaim      // ask for the buckets back
	Forget       // stop asking
)

// A Lender decides when a gateway that cannot serve a port gives its buckets away, and when it takes them back.
type Lender struct {
	spell

	probation   time.Duration // in place of reclaimAfter, if it is longer
	reclaimedAt time.Duration // zero once it has lent again
}

// A spell is a time in which the gateway's health has not changed.
type spell struct {
	health      handoff.Health
	since, next time.Duration
	doubted     bool          // the others may share its fault
	confirmedAt time.Duration // when they are taken not to, if each look till then finds borrowers
	refusedAt   time.Duration
}

// Step takes the gateway's health at time now, and whether it has buckets and has lent any.
func (l *Lender) Step(now time.Duration, health handoff.Health, has, lent bool) Step {
	if health != l.health {
		l.spell = spell{health: health, since: now, doubted: !health.Deserted()}
	}
	grace, lends := graces[health]
	probation := max(reclaimAfter, l.probation)
	switch lasted := now - l.since; {
	case now < l.next:
	case lends && has && lasted >= grace:
		l.next = now + min((lasted-grace)/4, longestPause)
		return Lend
	case health == handoff.Well && lent && now > max(l.since+probation, l.refusedAt)+reclaimFor:
		return Forget
	case health == handoff.Well && lent && lasted >= probation:
		l.next, l.reclaimedAt = now+Interval, now
		return Reclaim
	}
	return Wait
}

// Found notes that other gateways could borrow, and reports whether to lend to them now.
func (l *Lender) Found(now time.Duration) bool {
	if l.doubted {
		l.doubted, l.confirmedAt = false, now+confirmAfter
	}
	if now < l.confirmedAt {
		l.next = now + Interval
		return false
	}
	if l.reclaimedAt > 0 && now-l.reclaimedAt < relapseWithin && l.health != handoff.Leaving { // a stop is somebody's wish
		l.probation = min(max(reclaimAfter, l.probation)*relapseFactor, longestProbation)
	} else if l.reclaimedAt > 0 {
		l.probation = 0
	}
	l.reclaimedAt = 0
	return true
}

// FoundNone notes that none of so many other gateways could borrow.
func (l *Lender) FoundNone(now time.Duration, others int) {
	l.next, l.doubted = max(l.next, now+time.Duration(others)*pausePerGateway), l.health != handoff.Leaving
}

// Refused notes that a borrower keeps the buckets because it serves a port that this gateway does not. That may last, and then end.
func (l *Lender) Refused(now time.Duration) {
	l.next, l.refusedAt = max(l.next, now+min((now-l.since)/4, longestPause)), now
}
