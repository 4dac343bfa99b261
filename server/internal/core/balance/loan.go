package balance

import "time"

const (
	// lendAfter is how long a gateway waits for its first worker, which may start later than its agent.
	lendAfter = 8 * time.Second
	// lendAfterLoss is how long it waits once it has lost its last. A client repeats its SYN after as long, so a quicker restart moves nothing.
	lendAfterLoss = time.Second
	// LentWithin is by when its buckets have gone, if anybody can take them.
	LentWithin = lendAfter + 3*time.Second
	// reclaimAfter is how long its workers must then have been well, so that one which crashes at once moves nothing.
	reclaimAfter = 3 * time.Second
	// reclaimFor is how long it goes on asking. What it lacks after that has moved on, or is not to be had.
	reclaimFor = time.Minute
	// longestPause bounds the pause between tries, which grows because the whole fleet may have no worker.
	longestPause = 15 * time.Second
	// pausePerGateway keeps such a fleet to 20 tries a second in all, however large it is.
	pausePerGateway = 50 * time.Millisecond
)

// Health is the state of a gateway's workers.
type Health uint8

// The states.
const (
	Ailing   Health = iota // it has some, which are hung, full, unlinked or unchecked
	NoWorker               // none has started
	Lost                   // the last has ended
	Leaving                // none listens, and the last are waiting to pass their connections on
	Well
)

// graces are how long each may last. Whoever restarts a worker that is leaving may be waiting for its exit.
var graces = map[Health]time.Duration{NoWorker: lendAfter, Lost: lendAfterLoss, Leaving: 0}

// Deserted reports whether nobody listens for new clients.
func (h Health) Deserted() bool { return h == NoWorker || h == Lost || h == Leaving }

// A Step is what a [Lender] says to do.
type Step uint8

// The steps.
const (
	Wait    Step = iota
	Lend         // give every bucket to gateways that are well, if there are any
	Reclaim      // ask for those buckets back
	Forget       // stop asking
)

// A Lender decides when a gateway with no worker gives its buckets away, and when it takes them back.
type Lender struct {
	health      Health
	since, next time.Duration
}

// Step takes the gateway's health at time now, and whether it has buckets and has lent any.
func (l *Lender) Step(now time.Duration, health Health, has, lent bool) Step {
	if health != l.health {
		*l = Lender{health: health, since: now}
	}
	grace := graces[health]
	switch lasted := now - l.since; {
	case now < l.next:
	case health.Deserted() && has && lasted >= grace:
		l.next = now + min((lasted-grace)/4, longestPause)
		return Lend
	case health == Well && lent && lasted > reclaimAfter+reclaimFor:
		return Forget
	case health == Well && lent && lasted >= reclaimAfter:
		l.next = now + Interval
		return Reclaim
	}
	return Wait
}

// FoundNone notes that none of so many other gateways could borrow.
func (l *Lender) FoundNone(now time.Duration, others int) {
	l.next = max(l.next, now+time.Duration(others)*pausePerGateway)
}
