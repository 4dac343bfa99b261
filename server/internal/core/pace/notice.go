package pace

import (
	"cmp"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
)

const (
	// A drain on notice spreads its handoffs over noticeShare of what the fronts leave it, so most is still there if a target
	// fails. But nobody feels gentleRate, and an operator or a shutdown should not wait for longer than longestSpread.
	noticeShare, gentleRate, longestSpread = 0.4, 1_000, 10 * time.Second

	// forEnding is what a drain needs after its last handoff, if nothing fails: the last trial, the fronts and the store.
	forEnding = 1500 * time.Millisecond
	// It waits for no more than so many times its spread. A few connections cost too little to be worth more.
	mostSpreads = 3

	// A freeze that is longer than crowded, and than twice the shortest, has queued for the processors of one of its hosts.
	// The drain then rests for restFactor times the excess, up to longestRest.
	crowded, restFactor, longestRest = 25 * time.Millisecond, 3, 300 * time.Millisecond

	// enoughToJudge is how many must have moved before their speed is taken for too low. The first handoffs are slow.
	enoughToJudge = 4 * Batch
	// Handoffs that are bulk times as large cost a tenth less for each connection, and freeze them for longer. That is
	// worth it only to a drain that falls short with leastForBulk to go, and whose connections carry few bytes.
	bulk, leastForBulk = 4, 20_000
)

// A Notice is how long a drain has until its host goes.
type Notice struct {
	Used, Left time.Duration
	Others     int // drains, which have the same targets
}

// spareTime is what a drain knows of the time that it has to spare. Its times count from the beginning.
type spareTime struct {
	length    time.Duration
	spareEnds time.Duration // its last handoff may be put off until then
	shortest  time.Duration // freeze
	restEnds  time.Duration
	inBulk    bool
}

// OnNotice is ToMeet for a drain that gains nothing by ending early. It goes no faster than ends it in good time, since
// moves that are spread out take processors that are idle. Hosts that cannot keep up with that go as fast as they can.
//
// It takes more time than its own size calls for only while it will still be over in half of its notice.
// It then outlasts a store or a target that is away for the other half, whenever that begins.
func OnNotice(begun time.Time, n Notice, total int) *Pace {
	p := ToMeet(begun, n.Left, total)
	p.notice.length = n.Left
	spread := func(work int) time.Duration {
		return min(seconds((n.Left-ForFronts).Seconds()*noticeShare), seconds(float64(work)/gentleRate), longestSpread)
	}
	alone, halfTime := spread(total), (n.Left-n.Used)/2-forEnding
	if alone > 0 {
		span := max(alone, min(spread((n.Others+1)*total), halfTime/2))
		rate, late := float64(total)/span.Seconds(), min(DrainSlack, alone/2)
		p.earliest, p.latest = schedule{0, rate, span}, schedule{late, rate, late + span}
		p.notice.spareEnds = max(late+span, min(halfTime, span+min(DrainSlack, mostSpreads*span)))
	}
	return p
}

// Measured reports whether enough has moved to show how fast the hosts are.
func (p *Pace) Measured() bool { return p.moved >= Batch }

// needs is how long the rest would take at the speed seen while handoffs ran.
func (p *Pace) needs() time.Duration {
	return seconds(p.rest() * p.worked.Seconds() / float64(p.moved))
}

func (p *Pace) rest() float64 { return float64(max(p.total-p.spent, 0)) }

// SurelyEndsIn reports whether the rest would be done in that time, with the fronts' share left over.
// More lanes are still in reserve. Until some connections have moved, nothing is sure.
func (p *Pace) SurelyEndsIn(left time.Duration) bool {
	return p.Measured() && p.needs()+ForFronts <= left
}

// spare is until when the rest can be put off, by the speed that the hosts have shown. It must then need no haste.
func (p *Pace) spare() time.Duration {
	if p.notice.spareEnds <= 0 || p.rushes || !p.Measured() {
		return 0
	}
	catchingUp := seconds(p.rest() / p.earliest.rate / catchUp)
	return max(p.notice.spareEnds-max(p.needs(), catchingUp), 0)
}

// fallsShort reports whether a drain on notice would, at its speed so far, need over three quarters of what is left of it.
func (p *Pace) fallsShort(now time.Time) bool {
	return p.notice.length > 0 && p.moved >= enoughToJudge && p.needs() > (p.notice.length-now.Sub(p.begun))*3/4
}

// Crowded reports whether a freeze has just shown that a drain on notice holds up the clients of its own host, or of a target.
func (p *Pace) Crowded(now time.Time) bool { return now.Sub(p.begun) < p.notice.restEnds }

// noteFreeze takes a handoff that had so many lanes. A path that is always long gives no rest, since none would shorten it.
func (n *spareTime) noteFreeze(now time.Duration, d handoff.Decided, lanes float64) {
	if n.spareEnds <= 0 || d.Outcome != handoff.Committed || d.Moved == 0 {
		return
	}
	frozen := time.Duration(float64(d.Frozen) / max(lanes, 1))
	n.shortest = min(cmp.Or(n.shortest, d.Frozen), d.Frozen)
	if excess := frozen - max(crowded, 2*n.shortest); excess > 0 {
		n.restEnds = max(n.restEnds, now+min(restFactor*excess, longestRest))
	}
}
