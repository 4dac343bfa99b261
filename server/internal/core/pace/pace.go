// Package pace says when each handoff of a drain or a move may begin, and how many may run at once. It does no I/O, and has no clock.
package pace

import (
	"math"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
)

const (
	// However busy the hosts stay, a drain with no deadline falls no more than
	// DrainSlack behind SteadyRate, in connections a second. That moves 60,000 in 24 s.
	SteadyRate = 3_300
	DrainSlack = 5 * time.Second
	// MoveSlack outlasts a burst, and still relieves a hot gateway within seconds.
	MoveSlack = 2500 * time.Millisecond

	// slackEach bounds both, for each connection. A few cost the workers too little to be worth a wait.
	slackEach = 500 * time.Microsecond

	// A drain that is told how long to take spreads its handoffs over pacedShare of it, and may
	// be late by slackShare. The rest is for stragglers and fronts.
	pacedShare = 0.55
	slackShare = 0.2
	// ForFronts is the least that it leaves them, if it can. One that dies is reported
	// by the others after 1.75 s, and this gateway then listens for it for a second more.
	ForFronts = 2750 * time.Millisecond
	// catchUp is how much faster it goes to make up for the time that it gave way.
	catchUp = 1.5
	// timerSlack is how late a handoff may begin and not delay the next. Several may be due between two wake-ups.
	timerSlack = 4 * time.Millisecond
	// overdueAfter is how long a drain that has spent its spare time is only late.
	overdueAfter = 500 * time.Millisecond
	// lookAhead is the work by which an operation keeps ahead of its latest.
	lookAhead = 128
)

// A Pace says when each handoff may begin, and when it must. In between, an
// operation gives way to bursts.
type Pace struct {
	begun            time.Time
	earliest, latest schedule
	overdue          schedule // behind this one, it puts time before stall
	notice           spareTime

	rushes  bool
	shelved [2]schedule // earliest and latest, while it does

	total   int
	spent   int
	moved   int
	worked  time.Duration // how long any handoff has been under way
	counted time.Time     // up to which that is counted
	next    time.Time     // by the rate of catching up
	lanes   lanes
	hurried bool
}

// A schedule says when a given amount of work is due, from the beginning.
type schedule struct {
	delay time.Duration
	rate  float64 // zero for no limit
	end   time.Duration
}

func (s schedule) due(work int) time.Duration {
	if s.rate == 0 {
		return s.delay
	}
	return min(s.delay+seconds(float64(work)/s.rate), s.end)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// FlatOut goes as fast as freezes allow, and waits out bursts for up to slack.
func FlatOut(begun time.Time, slack time.Duration, total int) *Pace {
	slack = min(slack, time.Duration(total)*slackEach)
	return &Pace{begun: begun, total: total, latest: schedule{slack, SteadyRate, math.MaxInt64}, overdue: schedule{DrainSlack + time.Second, SteadyRate, math.MaxInt64}}
}

// ToRelieve is FlatOut for a move, which accepts longer freezes to be over sooner.
func ToRelieve(begun time.Time, total int) *Pace {
	p := FlatOut(begun, MoveSlack, total)
	p.hurried = true
	return p
}

// ToMeet is FlatOut for a drain that has only so long. It gives way for no longer than lets it be done in half of that,
// and is overdue once it would need three quarters.
func ToMeet(begun time.Time, deadline time.Duration, total int) *Pace {
	deadline = max(deadline, time.Millisecond)
	p := FlatOut(begun, max(min(DrainSlack, (deadline-ForFronts)/5), 0), total)
	p.latest.rate = max(SteadyRate, float64(total)/(deadline/2-p.latest.delay).Seconds())
	p.overdue = schedule{deadline / 4, float64(max(total, 1)) / (deadline / 2).Seconds(), 3 * deadline / 4}
	return p
}

// SpreadOver spreads total work over a time.
func SpreadOver(begun time.Time, within time.Duration, total int) *Pace {
	span, late := seconds(within.Seconds()*pacedShare), seconds(within.Seconds()*slackShare)
	late = max(min(late, within-span-longestBudget-ForFronts), 0)
	rate := float64(max(total, 1)) / span.Seconds()
	after := func(delay time.Duration) schedule { return schedule{delay, rate, delay + span} }
	return &Pace{begun: begun, total: total, earliest: after(0), latest: after(late), overdue: after(late + within/20)}
}

// Rush makes every handoff due at once, even in a burst, until it is called off.
// The operation becomes overdue no sooner, and what is left afterwards keeps its place in the schedule.
func (p *Pace) Rush(rushes bool) {
	if rushes != p.rushes {
		p.rushes = rushes
		p.earliest, p.latest, p.shelved = p.shelved[0], p.shelved[1], [2]schedule{p.earliest, p.latest}
	}
}

// Size is how much the next handoff should weigh, if its pieces are like this one.
func (p *Pace) Size(piece placement.Batch) int {
	size := Batch * piece.Weight() / p.lanes.cost(piece)
	if p.notice.inBulk {
		size *= bulk
	}
	if p.earliest.rate > 0 { // a second's worth, or a slow drain would seem stuck for minutes between handoffs
		return min(int(p.earliest.rate), size)
	}
	return size
}

// Late reports whether the operation can give way no longer.
func (p *Pace) Late(now time.Time) bool { return now.Sub(p.begun) >= p.lateAfter() }

func (p *Pace) lateAfter() time.Duration {
	return max(p.latest.due(p.spent+lookAhead), p.spare())
}

// Due returns when a handoff may begin.
func (p *Pace) Due(b placement.Batch) time.Time {
	catchingUp := min(p.next.Sub(p.begun), p.lateAfter())
	return p.begun.Add(max(p.earliest.due(p.spent+work(b)), catchingUp))
}

// Begin notes that a handoff has begun.
func (p *Pace) Begin(now time.Time, b placement.Batch) {
	p.countWork(now)
	p.lanes.begin(b)
	if p.spent += work(b); p.earliest.rate > 0 {
		p.next = now.Add(min(max(p.next.Sub(now), -timerSlack), 0) + seconds(float64(work(b))/p.earliest.rate/catchUp))
	}
}

// HasRoom reports whether another handoff may join those under way.
func (p *Pace) HasRoom(now time.Time) bool { return p.lanes.hasRoom(p.terms(now)) }

// End learns from a handoff that has been decided.
func (p *Pace) End(now time.Time, b placement.Batch, d handoff.Decided) {
	if d.Outcome != handoff.Committed {
		p.spent -= work(b) // it will have to be done again
	}
	p.countWork(now)
	p.moved += d.Moved
	p.notice.noteFreeze(now.Sub(p.begun), d, float64(p.lanes.cost(b))/Batch)
	p.lanes.end(b, d, p.terms(now))
	p.notice.inBulk = p.fallsShort(now) && p.rest() >= leastForBulk && p.lanes.bytesEach*bulk <= bytesPerConn
}

func (p *Pace) countWork(now time.Time) {
	if p.lanes.handoffs > 0 {
		p.worked += now.Sub(p.counted)
	}
	p.counted = now
}

// Overdue reports whether the operation is so late that it puts time first, and waits for nothing.
func (p *Pace) Overdue(now time.Time) bool {
	spare := p.spare()
	return now.Sub(p.begun) >= p.overdue.due(p.spent) && (spare == 0 || now.Sub(p.begun) >= spare+overdueAfter)
}

// Pressed reports whether it is Overdue, or can tell that it will be.
func (p *Pace) Pressed(now time.Time) bool { return p.Overdue(now) || p.fallsShort(now) }

func (p *Pace) terms(now time.Time) terms {
	switch {
	case p.Pressed(now):
		return overdue
	case p.hurried || p.Late(now):
		return hurried
	}
	return usual
}

// work is what a batch costs the hosts, in connections.
func work(b placement.Batch) int { return Work(b.Conns, len(b.Buckets)) }

// Work counts an empty bucket as nearly free, but a paced drain must still take its time over them.
func Work(conns, buckets int) int { return conns + (buckets+7)/8 }

// Longest is how long so much work may take a busy host, and the fronts.
func Longest(work int) time.Duration { return seconds(float64(work)/SteadyRate) + ForFronts }
