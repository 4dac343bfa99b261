package failover

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A census is megabytes in a large fleet. If everybody read one after each failure,
// the store would have no time for the successors. So a Member first looks at what
// the failed hold, and then waits for its turn, unless its own affairs are at stake.

const (
	// The pause between one census and the next doubles for as long as nothing changes.
	shortestPause, longestPause = 200 * time.Millisecond, 2 * time.Second
	betweenTurns                = 250 * time.Millisecond
	// successorsTime is how long a successor's share is kept for it. Its agent may never live long enough to take it.
	successorsTime = 3 * time.Second
)

type watch struct {
	partners   []steering.Peer // from before the census, which would take a later incarnation for a dead one
	marks      []mark
	failedAt   time.Duration // of the latest failure
	lookAt     time.Duration // when to ReadFailed
	censusAt   time.Duration
	pause      time.Duration
	restoredAt time.Duration // when the last missing gateway was accounted for, after a wipe
	pollAt     time.Duration // when to ask the Node whether it needs a census
	orphans    int           // the buckets that needed a successor in the last census
	orphanedAt time.Duration // since when none has got one
}

// A mark is a gateway's being unheard or bypassed, as this one first saw it.
type mark struct {
	gateway  fleet.Gateway
	silenced time.Duration // by when its proof for resets has surely run out
	looked   bool
}

func (k mark) is(g fleet.Gateway) bool {
	return g.Peer == k.gateway.Peer && g.Unheard == k.gateway.Unheard && g.Bypassed == k.gateway.Bypassed
}

func (m *Member) noteChanges(before View) {
	if m.pause = shortestPause; before.Generation != m.view.Generation {
		m.marks = nil
	}
	gateways := m.view.Members.Gateways
	m.marks = slices.DeleteFunc(m.marks, func(k mark) bool { return !slices.ContainsFunc(gateways, k.is) })
	for _, g := range gateways {
		if (g.Unheard != 0 || g.Bypassed != 0) && !slices.ContainsFunc(m.marks, func(k mark) bool { return k.is(g) }) {
			m.marks = append(m.marks, mark{gateway: g, silenced: m.now - m.view.Age + ProofOver, looked: g.Mode == fleet.Drained})
		}
	}
	for _, dead := range m.view.Members.DeadSince(before.Members) {
		// A roll reboots every gateway. The drained leave only a record, which the first in line delete.
		was, _ := before.Members.At(dead.Addr)
		is, _ := m.view.Members.At(dead.Addr)
		if was.Mode != fleet.Drained || is.Mode != fleet.Drained || m.turn(steering.Holdings{Owner: dead}) == 0 {
			m.look()
		}
	}
	m.pollAt = min(m.pollAt, m.now+shortestPause)
	if m.censusAt != never {
		m.censusAt = min(m.censusAt, m.now+shortestPause)
	}
	if before.Stage == fleet.Restoring {
		m.restoredAt = m.now
	}
}

// AtRest reports that it waits for nothing but its next Check.
func (m *Member) AtRest() bool {
	return m.joined && m.record.Current() && m.view.Stage == fleet.Whole && m.now >= m.retryAt && m.review == nil &&
		min(m.lookAt, m.censusAt) == never && !slices.ContainsFunc(m.marks, func(k mark) bool { return !k.looked })
}

func (m *Member) look() { m.failedAt, m.lookAt = m.now, m.now }

func (m *Member) turn(failed steering.Holdings) time.Duration {
	return time.Duration(placement.Turn(m.view.Members, failed, m.Self)) * betweenTurns
}

// dueRead returns the read that is due, if any. An unheard gateway makes none: it
// may take nothing, and cannot know what else will be taken from it.
func (m *Member) dueRead() Request {
	if m.view.Stage == fleet.Restoring && !m.standsInForSkipped() || m.record.Down() {
		return nil
	}
	for i := range m.marks {
		if k := &m.marks[i]; !k.looked && m.now >= k.silenced {
			k.looked = true
			m.look()
		}
	}
	if m.now >= m.pollAt {
		if m.pollAt = m.now + shortestPause; m.involved() {
			m.censusAt = m.now
		} else if m.censusAt == never {
			m.pause = shortestPause
		}
	}
	switch {
	case m.now >= m.censusAt:
		m.censusAt, m.partners = never, m.node.Partners()
		return m.readCensus()
	case m.now >= m.lookAt:
		m.lookAt = never
		return ReadFailed{}
	}
	return nil
}

// standsInForSkipped reports whether this gateway reads the store though some are missing, which can no longer reset anybody.
// That may last, so only those do who are likely to inherit.
func (m *Member) standsInForSkipped() bool {
	// Any mark will do, for their proofs are all older than this generation of the store.
	return slices.ContainsFunc(m.marks, func(k mark) bool { return m.now >= k.silenced }) && len(m.view.Members.Skipped()) > 0 &&
		(m.turn(steering.Holdings{}) == 0 || len(m.node.Parties()) > 0)
}

// doubtsPatience is longer where a census costs more. In a large fleet, a source that is only slow would
// else have all its targets read one, and that would slow the store for every other drain.
func doubtsPatience(m fleet.Members) time.Duration {
	const small, perGateway = 20, 20 * time.Millisecond
	return min(time.Duration(max(len(m.Gateways)-small, 0))*perGateway, longestPause)
}

// involved reports whether the store may know something that this gateway is waiting for.
func (m *Member) involved() bool {
	if m.record.Returning || m.view.Stage != fleet.Whole {
		// After a wipe that is everybody. Those whose drains are waiting go first.
		if m.record.Mode == fleet.Draining || m.now >= m.restoredAt+m.turn(steering.Holdings{}) {
			return true
		}
	}
	members := m.view.Members
	if len(m.node.Unlisted())+len(m.node.Stranded()) > 0 || m.node.InDoubt(doubtsPatience(members)) {
		return true
	}
	// When a rack dies, that is everybody too.
	return slices.ContainsFunc(m.node.Partners(), members.IsDead) &&
		m.now >= m.failedAt+time.Duration(placement.SuccessorsTurn(members, m.Self))*betweenTurns
}

func (c Looked) apply(m *Member) {
	m.request = nil
	turn := never
	var empty []steering.Peer
	for _, h := range c.Census.Holdings {
		g, _ := c.Census.Members.At(h.Owner.Addr)
		switch dead := c.Census.Members.IsDead(h.Owner); {
		case len(h.Claims)+len(h.Inherited)+len(h.Intents)+len(h.Commits) > 0 || g.Mode != fleet.Drained:
			// Even one with no claims may be the target of a commit.
			turn = min(turn, m.turn(h))
		case dead:
			empty = append(empty, h.Owner)
		}
	}
	if m.review = (&review{Counted: Counted{settled: empty}, phase: forgetting}); turn == never {
		return
	} else if m.now >= m.failedAt+turn {
		m.censusAt = m.now
	} else {
		m.lookAt = min(m.lookAt, m.failedAt+turn)
	}
}
