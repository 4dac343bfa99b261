package failover

import (
	"math"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Never is later than any time.
const Never = time.Duration(math.MaxInt64)

const (
	retryAfter = 50 * time.Millisecond
	checkEvery = 450 * time.Millisecond // just under a whole number of an agent's ticks
)

// Config is what a Member is made from.
type Config struct {
	Name    string
	Self    steering.Peer
	Buckets uint32
}

// A Member is one gateway's dealings with the store. This file keeps its own
// records true, and review.go asks a planner about the rest of the fleet.
type Member struct {
	Config
	now  time.Duration
	node *handoff.Node
	out  Output
	view View

	joined     bool          // and its records are not in doubt
	generation string        // of the store, at the last Join
	record     fleet.Gateway // as stored then, or since
	written    bool          // it has stored the holdings since
	wanted     fleet.Mode
	retryAt    time.Duration
	checkAt    time.Duration
	soleAt     time.Duration // when it last had proof that it has no successor

	request Request // under way
	sentAt  time.Duration
	version uint64 // of the holdings in it

	called bool // by a planner, since the last Check was sent

	asking
	review *review
}

// NewMember returns a Member that waits for its first View.
func NewMember(c Config) *Member {
	return &Member{Config: c, asking: asking{reviewAt: Never}}
}

// Step applies an input at time now. It only asks questions of node.
func (m *Member) Step(now time.Duration, node *handoff.Node, in Input) Output {
	m.now, m.node, m.out = now, node, Output{}
	in.apply(m)
	return m.out
}

func (m *Member) tell(ev handoff.Event) { m.out.Events = append(m.out.Events, ev) }

func (Tick) apply(m *Member) {
	if m.request != nil || m.now < m.retryAt || m.view.Generation == "" {
		return
	}
	m.request, m.sentAt = m.next(), m.now
	m.out.Request = m.request
}

func (m *Member) next() Request {
	switch {
	case !m.joined || m.generation != m.view.Generation:
		m.review = nil
		return Join{m.view.Generation, m.holdings()}
	case m.review != nil:
		return m.goOnReviewing()
	case m.asksFirst && m.mayAsk():
		return m.ask()
	case m.wanted != "":
		// With the claims: once it is drained, others may inherit what it has taken and not yet stored.
		g := m.record
		g.Mode = m.wanted
		return Write{Gateway: &g, Holdings: m.holdings()}
	case !m.written:
		return Write{Holdings: m.holdings()}
	}
	switch {
	case m.called:
		m.called, m.reviewAt = false, m.now
		return Check{} // which fails if it has been dealt a share
	case m.reviewDue():
		return m.ask()
	case m.node.WriteDue():
		return Write{Holdings: m.holdings()}
	case m.now >= m.checkAt:
		return Check{}
	}
	return nil
}

func (m *Member) holdings() (h steering.Holdings) {
	h, m.version = m.node.Holdings()
	return h
}

func (w WantMode) apply(m *Member) { m.wanted = w.Mode }

func (v View) apply(m *Member) {
	m.view, m.called = v, m.called || v.Called
	seen, _ := v.Members.Named(m.Name)
	if seen.Peer == m.Self && seen.Life != fleet.Alive {
		m.out.Dead = true
	} else if seen != m.record {
		m.checkAt = m.now // one of the two is out of date
	}
	m.pause, m.pollAt = shortestPause, min(m.pollAt, m.now+shortestPause)
	m.tellLiveness()
}

func (m *Member) tellLiveness() {
	members := m.view.Members
	m.tell(handoff.Liveness{
		Down:      members.Addrs(fleet.Gateway.Down),
		Returning: members.Addrs(func(g fleet.Gateway) bool { return !g.Current() }),
		Missing:   members.Addrs(func(g fleet.Gateway) bool { return g.Incarnation == fleet.Missing }),
		Unsure:    !m.record.Current(),
	})
}

// The stored holdings may have more than the Node knows: its first buckets, a planner's share, or
// the fruit of a write that seemed to fail.
func (j Joined) apply(m *Member) {
	// Before any front steers an inherited bucket here, the gate should know whom to send its copies.
	m.asksFirst = len(j.Holdings.Inherited) > 0
	m.joined, m.generation, m.written = true, m.request.(Join).Generation, false
	m.request = nil
	m.setRecord(j.Gateway)
	m.tell(handoff.Inherit{Claims: j.Holdings.Claims})
	m.tell(handoff.Inherit{Claims: j.Holdings.Inherited})
}

func (m *Member) setRecord(g fleet.Gateway) {
	m.record = g
	m.tellLiveness()
}

func (Done) apply(m *Member) {
	request := m.request
	m.request = nil
	switch r := request.(type) {
	case Write:
		m.wrote(r)
	case Check:
		m.proven()
	}
}

func (m *Member) wrote(w Write) {
	// Before Published, which could start a handoff at the epoch that was just inherited.
	if m.review != nil {
		m.tell(handoff.Inherit{Claims: m.review.claims})
	}
	if w.Gateway != nil {
		if m.setRecord(*w.Gateway); m.wanted == m.record.Mode {
			m.wanted = ""
		}
	}
	m.written = true
	m.tell(handoff.Published{Version: m.version})
	m.proven()
}

// proven notes that the record was unchanged at some time after the request was sent.
// A successor needs a mark in it, and then waits for longer than this lasts.
func (m *Member) proven() {
	if m.checkAt = m.sentAt + checkEvery; m.record.Current() {
		m.soleAt, m.out.ResetsUntil = m.sentAt, m.sentAt+ResetProof
	} else if m.record.Unheard != 0 && m.record.Life == fleet.Alive {
		m.out.LeasedUntil = m.sentAt + Lease // it is not yet dying, and the fronts wait for longer than this after that
	}
}

func (f Failed) apply(m *Member) {
	switch m.request.(type) {
	case Check:
	case Review:
		m.reviewAt, m.pollAt, f.Unanswered = m.now+m.pause, m.now+m.pause, true
	default:
		m.joined = false
	}
	if m.review != nil {
		m.reviewAt, m.joined = m.now, false
	}
	// A read that got no answer has changed nothing. To join again for it would give a slow store more work.
	m.joined = m.joined && f.Unanswered
	m.request, m.wanted, m.retryAt = nil, "", m.now+retryAfter
}
