package failover

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A review is what a Member does with one census. The order matters:
//
//  1. It gives up what others have taken, and takes the commits that the store confirms.
//  2. It stores what it inherits, and only then takes it.
//  3. It tells the Node who is dead. A source that heard that first would drop its
//     claim on a bucket before it had inherited it.
//  4. It tidies the store.
type review struct {
	Counted
	phase  phase
	claims []steering.Claim // that the write under way adds
}

type phase uint8

const (
	inheriting phase = iota
	reportingDeaths
	forgetting
)

func (m *Member) beginReview(c Counted) {
	r := &review{Counted: c}
	m.review = r
	m.tell(handoff.Confirmed{Handoffs: c.commits})
	if len(c.relieved.Handoffs) > 0 {
		m.tell(c.relieved)
	}
	if m.record.Returning {
		m.tell(handoff.Superseded{By: slices.DeleteFunc(m.ahead(), r.pending), SoleAt: m.soleAt, OnlyBypassed: m.record.OnlyBypassed})
	} else {
		m.giveWayToRivals()
	}
}

// giveWayToRivals is for a bucket that was adopted from a skipped gateway, which has come back with a higher claim.
// Its holders stay unknown, so it stays quiet and is looked at again, until it is ceded.
// That waits until the rival has raised its claim. Before then it expects no stragglers, and would disown them.
func (m *Member) giveWayToRivals() {
	r := m.review
	beaten := slices.DeleteFunc(r.rivals, func(o handoff.Owner) bool { return !m.node.Behind(o) })
	for _, o := range beaten {
		delete(r.holders.Of, o.Bucket)
	}
	unready := func(o handoff.Owner) bool { return r.pending(o) || !r.members.IsCurrent(o.Peer) }
	if beaten = slices.DeleteFunc(beaten, unready); len(beaten) > 0 {
		m.tell(handoff.Superseded{By: beaten})
	}
}

// pending reports whether o's maker may yet publish it, or its successor a higher claim. Until then the fronts
// still send the bucket's packets to its last owner, which must go on serving them, and cannot be drained.
func (r *review) pending(o handoff.Owner) bool {
	return r.ownerships[o.Bucket].Pending && !slices.Contains(r.heirless, o.Peer)
}

// ahead returns the claims of others that this gateway has yet to give way to.
// It may also be offered a bucket by a source that does not know that it has lost it.
func (m *Member) ahead() (owners []handoff.Owner) {
	buckets := m.node.Buckets()
	for _, intent := range m.review.intended {
		buckets = append(buckets, intent.Bucket)
	}
	slices.Sort(buckets)
	for _, b := range slices.Compact(buckets) {
		t := m.review.ownerships[b]
		o := handoff.Owner{Claim: steering.Claim{Bucket: b, Epoch: t.Epoch}, Peer: t.Owner}
		if t.Epoch != 0 && t.Owner.Addr != m.Self.Addr && m.node.Behind(o) {
			owners = append(owners, o)
		}
	}
	return owners
}

// goOnReviewing returns the review's next request. It returns nil, with events for the Node, between phases.
func (m *Member) goOnReviewing() Request {
	r := m.review
	if r.phase == inheriting {
		r.phase = reportingDeaths
		if w, needed := m.inherit(); needed {
			return w
		}
	}
	if r.phase == reportingDeaths {
		r.phase = forgetting
		m.tell(r.holders)
		m.tell(m.deaths())
		return nil
	}
	if len(r.absent) > 0 {
		b := Bypass{From: r.absent[0], To: r.absent[0]}
		b.To.Returning, b.To.Bypassed, r.absent = true, r.revision, r.absent[1:]
		b.To.OnlyBypassed = !b.From.Returning
		return b
	}
	if len(r.toAcknowledge) > 0 {
		owner := r.toAcknowledge[0]
		r.toAcknowledge = r.toAcknowledge[1:]
		return Acknowledge{owner}
	}
	if spent := r.spent; len(spent) > 0 {
		r.spent = nil
		return DropCommits{spent}
	}
	if len(r.settled) > 0 {
		owner := r.settled[0]
		r.settled = r.settled[1:]
		return Forget{owner}
	}
	if m.review = nil; r.adopted {
		return EndAdoption{}
	}
	return m.next()
}

// deaths names the dead among the Node's partners, and the buckets committed to them that are only pending on another gateway.
func (m *Member) deaths() handoff.Died {
	r := m.review
	died := handoff.Died{Peers: slices.DeleteFunc(m.partners, func(p steering.Peer) bool { return !r.members.IsDead(p) })}
	if len(died.Peers) == 0 {
		return died
	}
	own, _ := m.node.Holdings()
	for _, intent := range own.Intents {
		if t := r.ownerships[intent.Bucket]; intent.Committed && t.Pending && t.Owner != m.Self {
			died.Pending = append(died.Pending, intent.Bucket)
		}
	}
	return died
}

func (m *Member) inherit() (w Write, needed bool) {
	r := m.review
	if r.orphans > 0 && m.record.Mode != fleet.Drained {
		// Whoever is chosen may fail too. The first in line will notice.
		m.censusAt = m.now + m.pause + time.Duration(placement.Turn(r.members, steering.Holdings{}, m.Self))*longestPause
	}
	if r.inheriting {
		m.censusAt = m.now + m.pause // the dead can be forgotten only once those are claims
	}
	if m.record.Returning {
		ahead := m.ahead()
		r.claims = without(r.inherits, ahead)
		if len(ahead) == 0 {
			w.Gateway = m.finishReturning()
		}
	} else {
		r.claims = r.inherits
	}
	// Others may inherit from a bypassed gateway until the moment that it clears its mark.
	if len(r.inherits) > 0 || m.record.Bypassed != 0 {
		w.Census = r.revision
		w.Share = r.share && m.record.Current()
	}
	w.Holdings = m.holdings()
	w.Holdings.Inherited = append(w.Holdings.Inherited, r.claims...)
	return w, len(r.claims) > 0 || w.Gateway != nil
}

// finishReturning returns the record without its mark, or nil if it is too soon.
//
// A successor that died with the store may have claimed this gateway's buckets, and
// fronts may still steer by that. So it first raises its claims above any that were lost.
func (m *Member) finishReturning() *fleet.Gateway {
	r := m.review
	low, unsettled := m.node.Below(r.floor)
	// A lost successor's handoff may have brought one to a gateway that is about to adopt it, at that same epoch.
	expectedElsewhere := func(b steering.Bucket) bool { return r.ownerships[b].Epoch == 0 && r.ownerships[b].Intent.Epoch != 0 }
	if unsettled || slices.ContainsFunc(low, expectedElsewhere) {
		return nil
	}
	for _, b := range low {
		r.claims = append(r.claims, steering.Claim{Bucket: b, Epoch: r.floor + 1})
	}
	g := m.record
	g.Returning, g.Bypassed, g.OnlyBypassed = false, 0, false
	return &g
}

func without(claims []steering.Claim, owners []handoff.Owner) []steering.Claim {
	taken := make(map[steering.Bucket]bool, len(owners))
	for _, o := range owners {
		taken[o.Bucket] = true
	}
	return slices.DeleteFunc(slices.Clone(claims), func(c steering.Claim) bool { return taken[c.Bucket] })
}
