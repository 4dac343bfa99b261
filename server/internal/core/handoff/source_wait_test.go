package handoff

import (
	"testing"
	"time"
)

const never = time.Hour

// A lender is a worker whose answers come at set times after the Yields.
type lender struct {
	yields      []time.Duration
	behindUntil time.Duration // no poll is answered sooner
	lagged      bool          // it has lately been slow
}

func every(gap time.Duration, count int) (times []time.Duration) {
	for i := range count {
		times = append(times, time.Duration(i+1)*gap)
	}
	return times
}

// yieldFrom runs a handoff up to its hold.
func yieldFrom(lenders ...lender) (took time.Duration, stayed int) {
	n, b := owner()
	due := map[time.Duration][]Event{}
	next := 0
	for i, l := range lenders {
		w := WorkerID(100 + i)
		n.Step(0, Joined{Worker: w, Port: vip.Port(), Process: int(w), Capacity: 1000})
		n.Step(0, Ready{w})
		if l.lagged {
			n.ask(&barrier{poll: Poll{ID: 1}, at: -hungAfter}, n.worker(w))
			n.Step(0, Answered{Loan: Loan{Handoff: 1, Worker: w}})
		}
		for _, at := range l.yields {
			for next++; n.layout.Bucket(nthFlow(next)) != b.id; {
				next++
			}
			n.Step(0, Opened{Worker: w, Socket: SocketID(next), Flow: nthFlow(next)})
			due[at] = append(due[at], Answered{Loan: Loan{7, w, SocketID(next)}})
		}
	}
	answer(n, offered(n, b), Admit{Handoff: 7})
	s := n.sources[0]
	for s.state == yielding {
		took += time.Millisecond
		for _, ev := range append(due[took], Tick{}) {
			for _, a := range n.Step(took, ev) {
				if p, ok := a.(Poll); ok {
					at := max(took+time.Millisecond, lenders[p.Worker-100].behindUntil)
					due[at] = append(due[at], Answered{Loan: Loan{Handoff: p.ID, Worker: p.Worker}})
				}
			}
		}
	}
	return took, s.stayed
}

func TestAYieldWaitsForASlowWorkerButNotForAStuckHandler(t *testing.T) {
	const ms = time.Millisecond
	healthy := lender{yields: every(ms, 3)}
	for name, c := range map[string]struct {
		lenders []lender
		within  time.Duration
		stay    [2]int // at least, and at most
	}{
		"a worker that is still answering":   {[]lender{{every(5*ms, 40), 200 * ms, false}}, 200 * ms, [2]int{0, 0}},
		"a worker that runs now and then":    {[]lender{{every(90*ms, 3), 270 * ms, false}}, 270 * ms, [2]int{0, 0}},
		"one that is known to be very slow":  {[]lender{{every(time.Second, 1), time.Second, true}}, time.Second, [2]int{0, 0}},
		"two such":                           {[]lender{{every(90*ms, 3), 270 * ms, false}, {every(90*ms, 3), 270 * ms, false}}, 270 * ms, [2]int{0, 0}},
		"a paused worker":                    {[]lender{{every(never, 2), never, false}}, hungAfter + yieldTimeout, [2]int{2, 2}},
		"a paused worker beside another":     {[]lender{healthy, {every(never, 2), never, false}}, yieldTimeout, [2]int{2, 2}},
		"a worker a little behind another":   {[]lender{healthy, {every(3*ms, 10), 30 * ms, false}}, 30 * ms, [2]int{0, 0}},
		"a worker far behind another":        {[]lender{healthy, {every(5*ms, 40), 200 * ms, false}}, maxSharedWait + yieldTimeout, [2]int{28, 32}},
		"a stuck handler":                    {[]lender{{yields: append(every(ms, 3), never)}}, yieldTimeout, [2]int{1, 1}},
		"handlers that finish one at a time": {[]lender{{yields: every(5*ms, 40)}}, yieldTimeout, [2]int{36, 36}},
	} {
		if took, stayed := yieldFrom(c.lenders...); took > c.within || stayed < c.stay[0] || stayed > c.stay[1] {
			t.Errorf("%s: %d stayed after %v, want %v within %v", name, stayed, took, c.stay, c.within)
		}
	}
}

func TestAnAgentThatWasKeptFromRunningDoesNotBlameItsTarget(t *testing.T) {
	n, b := owner()
	answer(n, offered(n, b), Admit{Handoff: 7})
	n.Step(0, Flushed{7})
	const dumped, pause = 2 * voteTimeout, 90 * time.Millisecond
	n.Step(dumped, Dumped{Handoff: 7})
	waited := pause
	for !has[Decided](n.Step(dumped+waited, Tick{Late: pause})) && waited < time.Minute {
		waited += pause
	}
	if waited < maxVoteExcused || waited > maxVoteExcused+voteTimeout+pause {
		t.Errorf("it gave up %v after its dump", waited)
	}
}
