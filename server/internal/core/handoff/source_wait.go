package handoff

import (
	"slices"
	"time"
)

// The yield's deadline is for a handler that is stuck. It is not for a worker or an agent that is
// short of CPU: those that they left behind would be asked again, at a greater cost, and miss it again.
//
// A poll tells the two apart. It waits behind the Yields in the worker, and its answer waits behind
// theirs in the agent. So it comes back at once if only handlers are late, and the clock stops while it is out.

// A wait is a source's, for its workers' answers or for the vote.
type wait struct {
	countedTo time.Duration
	excused   time.Duration // so much of it does not count against the deadline

	probe   *barrier      // the last poll of the workers that owe answers
	probeAt time.Duration // the next is no sooner
	stuck   bool          // nothing has been answered since the last, so another would show nothing new
}

func (s *source) beginWait(timeout time.Duration) {
	s.deadline, s.wait = s.now+timeout, wait{countedTo: s.now, probe: &barrier{}, probeAt: s.now + probeInterval}
}

// stopClock excuses d of the time since it was last called.
func (s *source) stopClock(d, most time.Duration) {
	w := &s.wait
	w.excused, w.countedTo = min(w.excused+min(d, s.now-w.countedTo), most), s.now
}

func (s *source) outOfTime() bool { return s.now >= s.deadline+s.wait.excused }

// awaitYields is a tick of the yield. The agent has just been kept from running for away.
func (s *source) awaitYields(away time.Duration) {
	w := &s.wait
	if s.waitsForProbe() {
		away, w.probeAt = maxYieldExcused, s.now+probeInterval
	}
	if s.stopClock(away, maxYieldExcused); s.outOfTime() {
		s.hold()
		return
	}
	if s.remind(); w.stuck || s.now < w.probeAt {
		return
	}
	w.probe, w.probeAt, w.stuck = &barrier{}, s.now+probeInterval, true
	for _, l := range s.loans {
		if lender := s.worker(l.Worker); !l.answered && lender != nil && !s.seemsStopped(lender) {
			s.ask(w.probe, lender)
		}
	}
}

// waitsForProbe reports whether some worker is behind, and worth waiting for. Its own clients would wait for it
// anyway. Those of a worker that has kept up wait only briefly, and only for one that is still answering.
func (s *source) waitsForProbe() bool {
	behind := slices.DeleteFunc(slices.Clone(s.wait.probe.unheard), func(w *worker) bool { return s.worker(w.id) == nil || s.seemsStopped(w) })
	othersFrozen := slices.ContainsFunc(s.loans, func(l *loan) bool {
		lender := s.worker(l.Worker)
		return l.answered && (lender == nil || !slices.ContainsFunc(behind, func(w *worker) bool { return w.process == lender.process }))
	})
	return slices.ContainsFunc(behind, func(w *worker) bool {
		return !othersFrozen || s.now < min(w.slowness.answeringUntil, s.admitted+maxSharedWait)
	})
}

// seemsStopped gives a worker longer if it has lately shown that it is only slow.
func (n *Node) seemsStopped(w *worker) bool {
	patience := hungAfter
	if n.now < w.slowness.lagsUntil {
		patience = maxYieldExcused
	}
	return w.owesFor(n.now) >= patience
}

// owesFor is the age of the oldest poll that w has not answered.
func (w *worker) owesFor(now time.Duration) time.Duration {
	if b := find(w.barriers, func(b *barrier) bool { return !b.routine }); b != nil {
		return now - b.at
	}
	return 0
}

// isBehind reports whether l is late with its whole worker, so that its own handler may not be to blame.
func (s *source) isBehind(l *loan) bool {
	w := s.worker(l.Worker)
	return w != nil && (slices.Contains(s.wait.probe.unheard, w) || s.seemsStopped(w))
}
