package balance

import "time"

const (
	// lendAfter is how long a gateway must have had no worker. It outlasts an ordinary restart,
	// and still has new clients served within the 15 s that they would wait for a dead gateway.
	lendAfter = 8 * time.Second
	// LentWithin is by when its buckets have gone, if anybody can take them.
	LentWithin = lendAfter + 3*time.Second
	// reclaimAfter is how long its workers must then have been well, so that one which crashes at once moves nothing.
	reclaimAfter = 3 * time.Second
	// reclaimFor is how long it goes on asking. What it lacks after that has moved on, or is not to be had.
	reclaimFor = time.Minute
	// longestPause bounds the pause between tries, which grows because the whole fleet may have no worker.
	longestPause = 15 * time.Second
)

// Health is the state of a gateway's workers.
type Health uint8

// The states.
const (
	Ailing   Health = iota // it has some, which are hung, full, unlinked or unchecked
	NoWorker               // none is alive
	Well
)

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
	switch lasted := now - l.since; {
	case now < l.next:
	case health == NoWorker && has && lasted >= lendAfter:
		l.next = now + min((lasted-lendAfter)/4, longestPause)
		return Lend
	case health == Well && lent && lasted > reclaimAfter+reclaimFor:
		return Forget
	case health == Well && lent && lasted >= reclaimAfter:
		l.next = now + Interval
		return Reclaim
	}
	return Wait
}
