package failover

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Reading is what a [Planner] knew before it read a census.
type Reading struct {
	buckets  uint32
	silenced []mark
	overdue  uint64 // the digest of shares that have waited too long
}

// A Plan is all that one census calls for. Any of its writes may fail, or be left out.
//
// The planner first puts a token of its own in the store, provided that nobody has inherited since the
// census. It then adds each share to its successor's holdings, provided that the token is still there.
// Each of those counts as an inheritance, so no bucket is ever dealt twice from one claim.
type Plan struct {
	Revision int64
	Shares   []*placement.Inheritance
	// Adopting says that a share is good only while no gateway's record has changed. Any may turn out to have had its buckets.
	Adopting bool

	// Calls are the gateways that have a commit to read. Each successor is called too, once its share is stored.
	Calls []steering.Peer
	// Bypasses change records, provided that those are still From.
	Bypasses []Verdict
	// Forget has the dead whose holdings can be deleted.
	Forget []steering.Peer
	// Spent are the commits among the members whose targets are dead.
	Spent []steering.Commit
	// Adopted says that every bucket has a living owner again, after the store was lost.
	Adopted bool
	// Report, unless it is zero, is the next [Glance.SettledAt]. It is for when every other write has succeeded.
	Report int64

	// Answers go with the questions. They are sent after the writes, which those gateways' own would else refuse.
	Answers []Reviewed

	settled bool
	untaken uint64
}

// HasWrites does not count the report.
func (p *Plan) HasWrites() bool {
	return len(p.Shares)+len(p.Calls)+len(p.Bypasses)+len(p.Forget)+len(p.Spent) > 0 || p.Adopted
}

// Plan may take a quarter of a second, and run on any goroutine. The questions must be older than the census.
func (r Reading) Plan(c placement.Census, revision int64, questions []Review) *Plan {
	c.Present = slices.Clip(c.Present)
	for _, q := range questions {
		if g, _ := c.Members.At(q.Self.Addr); g.Peer == q.Self && !slices.Contains(c.Present, g.Name) {
			c.Present = append(c.Present, g.Name)
		}
	}
	ownerships, skipping := c.Ownerships(r.buckets), len(c.Members.Skipped()) > 0
	silenced, waiting := r.stillSilenced(c.Members)
	p := &Plan{Revision: revision, Adopting: c.Adopting, Forget: c.Settled(ownerships), Adopted: c.Adopting && !skipping && c.Adopted(ownerships)}

	var overdue []steering.Holdings
	if overdue, p.untaken = c.Untaken(ownerships); p.untaken != r.overdue {
		overdue = nil
	}
	dealer := c.NewDealer(ownerships, silenced)
	dealer.DealOrphans(overdue)
	absent := append(c.Absentees(ownerships, silenced), c.Laggards(overdue)...)
	if !skipping {
		absent = append(absent, relieve(dealer, ownerships, silenced, questions)...)
	}
	// Any mark will do for the skipped, since their proofs are all older than this generation of the store.
	if !skipping || len(r.silenced) > 0 {
		p.Shares = dealer.Shares
	}
	p.bypass(absent)
	dead := p.tidy(c, questions)

	p.settled = !waiting && !c.Adopting && dealer.Orphans+len(p.Shares)+len(p.Bypasses)+dead == 0 && p.untaken == 0
	if p.settled {
		p.Report = revision
	} else if !waiting { // else the others would wait for a planner whose watch may be stuck
		p.Report = Unsettled
	}
	p.Answers = answer(c, revision, ownerships, dealer.Owed, questions)
	return p
}

// stillSilenced returns the unheard and bypassed gateways of a census that can no longer reset anybody, and whether it waits for others.
func (r Reading) stillSilenced(members fleet.Members) (peers []steering.Peer, waiting bool) {
	for _, g := range members.Gateways {
		if !isMarked(g) {
			continue
		} else if slices.ContainsFunc(r.silenced, func(k mark) bool { return k.is(g) }) {
			peers = append(peers, g.Peer)
		} else if g.Mode != fleet.Drained {
			waiting = true
		}
	}
	return peers, waiting
}

// relieve lets gateways stop waiting for others that have no agent. It returns those that must first be bypassed.
func relieve(d *placement.Dealer, ownerships []placement.Ownership, silenced []steering.Peer, questions []Review) (absent []fleet.Gateway) {
	for _, q := range questions {
		claims, inTheWay := d.Rescue(ownerships, silenced, q.Self, q.Stranded)
		for _, claim := range claims {
			d.Give(handoff.Owner{Claim: claim, Peer: q.Self})
		}
		absent = append(absent, inTheWay...)
	}
	for _, o := range d.Intercept(ownerships, silenced) {
		d.Give(o)
	}
	return absent
}

func (p *Plan) bypass(gateways []fleet.Gateway) {
	for i, g := range gateways {
		if !slices.Contains(gateways[:i], g) {
			marked := g
			marked.Returning, marked.Bypassed, marked.OnlyBypassed = true, p.Revision, !g.Returning
			p.Bypasses = append(p.Bypasses, Verdict{g, marked})
		}
	}
}

// tidy deals with what the dead have left, and returns how many of them will still have holdings.
func (p *Plan) tidy(c placement.Census, questions []Review) (dead int) {
	for _, commit := range c.Members.Commits {
		if c.Members.IsDead(commit.Target) {
			p.Spent = append(p.Spent, commit)
		}
	}
	for _, h := range c.Holdings {
		if !c.Members.IsDead(h.Owner) {
			continue
		}
		dead++
		for _, commit := range h.Commits {
			g, _ := c.Members.At(commit.Target.Addr)
			asking := slices.ContainsFunc(questions, func(q Review) bool { return q.Self == commit.Target })
			if g.Peer == commit.Target && !g.Down() && slices.Contains(c.Present, g.Name) && !asking && !slices.Contains(p.Calls, g.Peer) {
				p.Calls = append(p.Calls, g.Peer)
			}
		}
	}
	return dead - len(p.Forget)
}
