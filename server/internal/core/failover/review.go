package failover

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// asking says when a Member next asks for a review. It does so only while its own affairs are at stake.
type asking struct {
	reviewAt  time.Duration
	pollAt    time.Duration // when to ask the Node whether it needs one
	pause     time.Duration
	asksFirst bool // and writes its holdings afterwards
}

// AtRest reports that it waits for nothing but its next Check.
func (m *Member) AtRest() bool {
	return m.joined && m.record.Current() && m.view.Stage == fleet.Whole && m.now >= m.retryAt && m.review == nil && m.reviewAt == Never
}

// mayAsk is false for an unheard gateway: it cannot know what else will be taken from it.
func (m *Member) mayAsk() bool { return m.view.hasCensus() && !m.record.Down() }

func (m *Member) reviewDue() bool {
	if !m.mayAsk() {
		return false
	}
	if m.now >= m.pollAt {
		if m.pollAt = m.now + shortestPause; m.involved() {
			m.reviewAt = m.now
		} else if m.reviewAt == Never {
			m.pause = shortestPause
		}
	}
	return m.now >= m.reviewAt
}

// doubtsPatience is longer where a census costs more. In a large fleet, a source that is only slow would
// else have its targets keep a planner reading, and that would slow the store for every other drain.
func doubtsPatience(m fleet.Members) time.Duration {
	const small, perGateway = 20, 20 * time.Millisecond
	return min(time.Duration(max(len(m.Gateways)-small, 0))*perGateway, longestPause)
}

// involved reports whether the store may know something that this gateway is waiting for.
func (m *Member) involved() bool {
	return m.record.Returning || len(m.node.Unlisted())+len(m.node.Stranded()) > 0 ||
		m.node.InDoubt(doubtsPatience(m.view.Members)) || slices.ContainsFunc(m.node.Partners(), m.view.Members.IsDead)
}

func (m *Member) ask() Review {
	m.reviewAt, m.asksFirst = Never, false
	q := Review{Generation: m.generation, Self: m.Self, Unlisted: m.node.Unlisted(), Stranded: m.node.Stranded(), Partners: m.node.Partners()}
	if q.Others = m.committed(); m.record.Returning {
		q.Others = append(q.Others, m.node.Buckets()...)
	}
	return q
}

// committed returns the buckets that it has given away, and still claims.
func (m *Member) committed() (buckets []steering.Bucket) {
	own, _ := m.node.Holdings()
	for _, intent := range own.Intents {
		if intent.Committed {
			buckets = append(buckets, intent.Bucket)
		}
	}
	return buckets
}

// A review is what a Member does with one answer. The order matters:
//
//  1. It takes the commits that the store confirms, and its shares, and gives up what others have taken.
//  2. If it was away, it stores that it is back.
//  3. It tells the Node who is dead. A source that heard that first would drop its
//     claim on a bucket before it had inherited it.
//  4. It tidies the store.
type review struct {
	Reviewed
	question Review
	phase    phase
	claims   []steering.Claim // that the write under way adds
}

type phase uint8

const (
	returning phase = iota
	reportingDeaths
	tidying
)

func (a Reviewed) apply(m *Member) {
	r := &review{Reviewed: a, question: m.request.(Review)}
	m.review, m.request, m.pollAt, m.pause = r, nil, m.now+m.pause, min(2*m.pause, longestPause)
	m.tell(handoff.Confirmed{Handoffs: a.Commits})
	if !a.Skipping && len(a.Kept) > 0 {
		pending := func(o handoff.Owner) bool { return a.Tops[o.Bucket].Pending }
		m.tell(handoff.Relieved{Handoffs: a.Kept, By: slices.DeleteFunc(m.othersClaims(r.question.Stranded), pending)})
	}
	if m.record.Returning {
		m.tell(handoff.Superseded{By: slices.DeleteFunc(m.ahead(), r.pending), SoleAt: m.soleAt, OnlyBypassed: m.record.OnlyBypassed})
	} else if !a.Skipping {
		m.giveWayToRivals()
	}
	m.tell(handoff.Inherit{Claims: a.Inherited})
}

// othersClaims returns the highest claim on each of buckets, unless that is this gateway's.
func (m *Member) othersClaims(buckets []steering.Bucket) (owners []handoff.Owner) {
	for _, b := range buckets {
		if t := m.review.Tops[b]; t.Epoch != 0 && t.Owner.Addr != m.Self.Addr {
			owners = append(owners, handoff.Owner{Claim: steering.Claim{Bucket: b, Epoch: t.Epoch}, Peer: t.Owner})
		}
	}
	return owners
}

// giveWayToRivals is for a bucket that was adopted from a skipped gateway, which has come back with a higher claim.
// Its holders stay unknown, so it stays quiet and is looked at again, until it is ceded.
// That waits until the rival has raised its claim. Before then it expects no stragglers, and would disown them.
func (m *Member) giveWayToRivals() {
	r := m.review
	beaten := m.beating(r.question.Unlisted)
	for _, o := range beaten {
		delete(r.Holders.Of, o.Bucket)
	}
	unready := func(o handoff.Owner) bool { return r.pending(o) || !r.Tops[o.Bucket].Current }
	if beaten = slices.DeleteFunc(beaten, unready); len(beaten) > 0 {
		m.tell(handoff.Superseded{By: beaten})
	}
}

// pending reports whether o's maker may yet publish it, or its successor a higher claim. Until then the fronts
// still send the bucket's packets to its last owner, which must go on serving them, and cannot be drained.
func (r *review) pending(o handoff.Owner) bool {
	return r.Tops[o.Bucket].Pending && !r.Tops[o.Bucket].Heirless
}

// ahead returns the claims of others that this gateway has yet to give way to.
// It may also be offered a bucket by a source that does not know that it has lost it.
func (m *Member) ahead() []handoff.Owner {
	buckets := m.node.Buckets()
	buckets = append(buckets, m.review.Intended...)
	slices.Sort(buckets)
	return m.beating(slices.Compact(buckets))
}

func (m *Member) beating(buckets []steering.Bucket) []handoff.Owner {
	return slices.DeleteFunc(m.othersClaims(buckets), func(o handoff.Owner) bool { return !m.node.Behind(o) })
}

// leavesOut is true of a bucket that has come up since the question.
func (r *review) leavesOut(b steering.Bucket) bool {
	_, known := r.Tops[b]
	return !known
}

// goOnReviewing returns the review's next request. It returns nil, with events for the Node, between phases.
func (m *Member) goOnReviewing() Request {
	r := m.review
	if r.phase == returning {
		r.phase = reportingDeaths
		if w := m.comeBack(); w.Gateway != nil {
			return w
		}
	}
	if r.phase == reportingDeaths {
		r.phase = tidying
		m.tell(r.Holders)
		m.tell(m.deaths())
		return nil
	}
	if len(r.ToAcknowledge) > 0 {
		owner := r.ToAcknowledge[0]
		r.ToAcknowledge = r.ToAcknowledge[1:]
		return Acknowledge{owner}
	}
	if spent := r.Spent; len(spent) > 0 {
		r.Spent = nil
		return DropCommits{spent}
	}
	m.review = nil
	return m.next()
}

// deaths names the dead among the Node's partners, and the buckets committed to them that may have no new owner yet.
func (m *Member) deaths() handoff.Died {
	r := m.review
	died := handoff.Died{Peers: r.Dead}
	if len(died.Peers) == 0 {
		return died
	}
	for _, b := range m.committed() {
		t := r.Tops[b]
		// A planner owes nothing to a source that it sees as unheard, and no bucket is dealt once its last claim is gone.
		lastClaim := t.Owner == m.Self && !t.Pending
		if r.leavesOut(b) || lastClaim || t.Pending && t.Owner != m.Self {
			died.Pending = append(died.Pending, b)
		}
	}
	return died
}

// comeBack returns the write that clears this gateway's mark, or one with no record if that is not due.
func (m *Member) comeBack() (w Write) {
	r := m.review
	if !m.record.Returning || len(m.ahead()) > 0 || slices.ContainsFunc(m.node.Buckets(), r.leavesOut) {
		return w
	}
	// Others may inherit from a bypassed gateway until the moment that it clears its mark.
	if m.record.Bypassed != 0 {
		w.Census = r.Revision
	}
	w.Gateway, w.Holdings = m.finishReturning(), m.holdings()
	w.Holdings.Inherited = append(w.Holdings.Inherited, r.claims...)
	return w
}

// finishReturning returns the record without its mark, or nil if it is too soon.
//
// A successor that died with the store may have claimed this gateway's buckets, and
// fronts may still steer by that. So it first raises its claims above any that were lost.
func (m *Member) finishReturning() *fleet.Gateway {
	r := m.review
	low, unsettled := m.node.Below(r.Floor)
	// A lost successor's handoff may have brought one to a gateway that is about to adopt it, at that same epoch.
	expectedElsewhere := func(b steering.Bucket) bool { return r.Tops[b].Epoch == 0 && r.Tops[b].Moving }
	if unsettled || slices.ContainsFunc(low, expectedElsewhere) {
		return nil
	}
	for _, b := range low {
		r.claims = append(r.claims, steering.Claim{Bucket: b, Epoch: r.Floor + 1})
	}
	g := m.record
	g.Returning, g.Bypassed, g.OnlyBypassed = false, 0, false
	return &g
}
