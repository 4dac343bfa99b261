package drain

import (
	"math"
	"time"
)

const (
	// A handoff takes about batch connections, since big ones cost less for each
	// connection and small ones freeze each for less. It is put together from
	// pieces of about the weight of a grain.
	batch, grain = 128, 32

	// So many handoffs may be frozen at once, as long as each is over within freezeBudget.
	firstWindow, mostAtOnce = 3, 10
	freezeBudget            = 30 * time.Millisecond
	// A move is for a gateway that is hot, where even one freeze alone takes most of freezeBudget.
	moveWindow, moveBudget = 2 * firstWindow, 2 * freezeBudget
	// An operation that has fallen overdueBy behind its latest puts time before stall.
	overdueBy                   = 250 * time.Millisecond
	overdueBatch, overdueWindow = 3 * batch / 2, 6

	// However busy the hosts stay, a drain with no deadline falls no more than
	// drainSlack behind steadyRate, in connections a second. That moves 60,000 in 24 s.
	steadyRate = 3_300
	drainSlack = 5 * time.Second
	// moveSlack outlasts a burst, and still relieves a hot gateway within seconds.
	moveSlack = 2500 * time.Millisecond

	// slackEach bounds both, for each connection. A few cost the workers too little to be worth a wait.
	slackEach = 500 * time.Microsecond

	// A drain with a deadline spreads its handoffs over pacedShare of it, and may
	// be late by slackShare. The rest is for stragglers and fronts.
	pacedShare = 0.55
	slackShare = 0.2
	// forFronts is the least that it leaves them, if it can. One that dies is reported
	// by the others after 1.75 s, and this gateway then listens for it for a second more.
	forFronts = 2750 * time.Millisecond
	// catchUp is how much faster it goes to make up for the time that it gave way.
	catchUp = 1.5
)

// A pace says when each handoff may begin, and when it must. In between, an
// operation gives way to bursts (giveway.go).
type pace struct {
	begun            time.Time
	earliest, latest schedule

	spent    int
	window   float64       // how many handoffs may be frozen at once
	budget   time.Duration // for each freeze
	narrowed time.Time
	next     time.Time // by the rate of catching up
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

// flatOut goes as fast as freezes allow, and waits out bursts for up to slack.
func flatOut(begun time.Time, slack time.Duration, total int) *pace {
	slack = min(slack, time.Duration(total)*slackEach)
	return &pace{begun: begun, window: firstWindow, budget: freezeBudget, latest: schedule{slack, steadyRate, math.MaxInt64}}
}

// toRelieve is flatOut for a move, which accepts longer freezes to be over sooner.
func toRelieve(begun time.Time, total int) *pace {
	p := flatOut(begun, moveSlack, total)
	p.window, p.budget = moveWindow, moveBudget
	return p
}

// spreadOver spreads total work over a time.
func spreadOver(begun time.Time, within time.Duration, total int) *pace {
	span, late := seconds(within.Seconds()*pacedShare), seconds(within.Seconds()*slackShare)
	late = max(min(late, within-span-forFronts), 0)
	rate := float64(max(total, 1)) / span.Seconds()
	return &pace{begun: begun, window: firstWindow, budget: freezeBudget, earliest: schedule{0, rate, span}, latest: schedule{late, rate, late + span}}
}

// size is how much work the next handoff should take on.
func (p *pace) size(now time.Time) int {
	if p.late(now.Add(-overdueBy)) {
		return overdueBatch
	}
	if p.earliest.rate > 0 { // a second's worth, or a slow drain would seem stuck for minutes between handoffs
		return min(int(p.earliest.rate), batch)
	}
	return batch
}

// late reports whether the operation can give way no longer.
func (p *pace) late(now time.Time) bool { return now.Sub(p.begun) >= p.latest.due(p.spent+batch) }

// due returns when a piece of work may begin.
func (p *pace) due(work int) time.Time {
	catchingUp := min(p.next.Sub(p.begun), p.latest.due(p.spent+batch))
	return p.begun.Add(max(p.earliest.due(p.spent+work), catchingUp))
}

// begin notes that a piece of work has begun.
func (p *pace) begin(now time.Time, work int) {
	if p.spent += work; p.earliest.rate > 0 {
		p.next = now.Add(seconds(float64(work) / p.earliest.rate / catchUp))
	}
}

// atOnce is how many handoffs may be under way.
func (p *pace) atOnce(now time.Time) int {
	switch {
	case p.late(now.Add(-overdueBy)):
		return max(int(p.window), overdueWindow)
	case p.late(now):
		return max(int(p.window), firstWindow)
	}
	return int(p.window)
}

// end learns from a handoff that has been decided. Like TCP's, the window grows
// until there is delay. More at once would only make each freeze longer.
func (p *pace) end(now time.Time, work int, frozen time.Duration, committed bool) {
	if !committed {
		p.spent -= work // it will have to be done again
	}
	switch {
	case frozen <= p.budget/2 && committed && p.narrowed.IsZero():
		p.window = min(p.window+1, mostAtOnce) // or a short move would be over before it had opened
	case frozen <= p.budget && committed:
		p.window = min(p.window+1/p.window, mostAtOnce)
	case frozen > p.budget && now.Add(-frozen).After(p.narrowed): // else it began in the old window
		p.window, p.narrowed = max(p.window*max(float64(p.budget)/float64(frozen), 0.5), 1), now
	}
}
