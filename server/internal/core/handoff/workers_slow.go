package handoff

import (
	"slices"
	"time"
)

// A worker that misses adoptTimeout may be slow or stopped. Waiting longer for a
// stopped one would only freeze its clients for longer. So a worker earns more
// time by answering late, and only a second attempt grants it, since a first
// one has other services' connections in it too. On a busy host the agent is
// slow as well, so the time runs from the Prepare, as the deadline does.

const (
	// maxAdoptTime is the most that one late answer earns, since its worker may only have been paused.
	// Each further one can double that, up to maxExtra. An answer that is slower still earns nothing.
	maxAdoptTime, maxExtra = 2 * time.Second, 4 * maxAdoptTime
	// slowFor is how long a late answer is remembered.
	slowFor = time.Minute
)

// slowness is what a worker has shown about its time to adopt.
type slowness struct {
	overdue []overdue
	needs   time.Duration
	until   time.Duration

	silentUntil    time.Duration // it has missed an Adopt, and answered nothing since
	answeringUntil time.Duration // it has just answered, so more may be on the way
	lagsUntil      time.Duration // it has been slow to answer a poll
}

// overdue is a handoff that went on without the worker's answer.
type overdue struct {
	handoff ID
	askedAt time.Duration
	mayEarn time.Duration
}

// missed notes the loans whose Adopt has not been answered in the time since askedAt.
func (n *Node) missed(ls loans, askedAt time.Duration) {
	for _, l := range ls {
		if w := n.worker(l.Worker); w != nil && !l.answered {
			s := &w.slowness
			o := overdue{l.Handoff, askedAt, min(max(2*s.need(n.now), maxAdoptTime), maxExtra)}
			s.overdue = slices.DeleteFunc(s.overdue, func(old overdue) bool { return old == o || n.now-old.askedAt > maxExtra })
			s.overdue, s.silentUntil = append(s.overdue, o), n.now+slowFor
		}
	}
}

func (s *slowness) answered(handoff ID, now time.Duration) {
	s.silentUntil, s.answeringUntil = 0, now+yieldTimeout/2
	for _, o := range s.overdue {
		if took := now - o.askedAt; o.handoff == handoff && took <= maxExtra {
			// With just what it took, every other attempt on a busy host would be late again.
			s.needs, s.until = max(s.need(now), min(2*took, o.mayEarn)), now+slowFor
		}
	}
}

func (s *slowness) need(now time.Duration) time.Duration {
	if now >= s.until {
		return 0
	}
	return s.needs
}

// extraTime is what to add to adoptTimeout for the workers of these ports.
func (n *Node) extraTime(demand []Demand) (extra time.Duration) {
	for _, w := range n.workers {
		if slices.ContainsFunc(demand, func(d Demand) bool { return w.takes(d.Port) }) {
			extra = max(extra, w.slowness.need(n.now))
		}
	}
	return extra
}
