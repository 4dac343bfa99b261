package handoff

import (
	"slices"
	"time"
)

// A worker that misses adoptTimeout may be slow or stopped. Waiting longer for a
// stopped one would only freeze its clients for longer. So a worker earns more
// time by answering late, and only a second attempt grants it, since a first
// one has other services' connections in it too.

const (
	// maxAdoptTime is the slowest answer that is worth waiting for.
	maxAdoptTime = 2 * time.Second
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
}

// missed notes the loans whose Adopt, sent at askedAt, has not been answered.
func (n *Node) missed(ls loans, askedAt time.Duration) {
	for _, l := range ls {
		if w := n.worker(l.Worker); w != nil && !l.answered {
			s, o := &w.slowness, overdue{l.Handoff, askedAt}
			s.overdue = slices.DeleteFunc(s.overdue, func(old overdue) bool { return old == o || n.now-old.askedAt > maxAdoptTime })
			s.overdue, s.silentUntil = append(s.overdue, o), n.now+slowFor
		}
	}
}

func (s *slowness) answered(handoff ID, now time.Duration) {
	s.silentUntil, s.answeringUntil = 0, now+yieldTimeout/2
	for _, o := range s.overdue {
		if took := now - o.askedAt; o.handoff == handoff && took <= maxAdoptTime {
			s.needs, s.until = max(s.need(now), took), now+slowFor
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
