package failover

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// ReadCensus asks for the whole fleet at one revision, and fails while gateways are missing, unless they are skipped.
// In a large fleet that is megabytes, and a quarter of a second to go through. A Node must not
// wait so long, so whoever reads the census also calls [ReadCensus.Answer], outside Step.
type ReadCensus struct {
	config   Config
	silenced []mark
	unlisted []steering.Bucket
	stranded []steering.Bucket
	late     bool // buckets have been without a successor for too long
}

// Counted is what a census means for one gateway.
type Counted struct {
	revision      int64
	members       fleet.Members
	floor         steering.Epoch
	ownerships    []placement.Ownership
	intended      []steering.Intent // for this gateway
	commits       []handoff.ID      // likewise
	toAcknowledge []steering.Peer   // the dead among their sources
	spent         []steering.Commit // those among the members that nobody will need after this review
	relieved      handoff.Relieved
	inherits      []steering.Claim
	share         bool // see [placement.Inheritance]
	orphans       int  // buckets that need a successor
	inheriting    bool // some claims of this gateway's are only inherited so far
	holders       handoff.Holders
	rivals        []handoff.Owner // for the buckets whose holders it asked for
	absent        []fleet.Gateway
	settled       []steering.Peer
	heirless      []steering.Peer
	adopted       bool
}

// Answer may be called on any goroutine.
func (r ReadCensus) Answer(c placement.Census, revision int64) Counted {
	self, ownerships, silenced := r.config.Self, c.Ownerships(r.config.Buckets), r.stillSilenced(c.Members)
	counted := Counted{
		revision: revision, members: c.Members, floor: c.Floor, ownerships: ownerships, intended: c.IntendedFor(self),
		absent: c.Absentees(ownerships, silenced), settled: c.Settled(ownerships), adopted: c.Adopting && c.Adopted(ownerships),
	}
	counted.heirless = c.Heirless()
	in := c.Inheritance(ownerships, silenced, self, r.late)
	counted.inherits, counted.share, counted.orphans = in.Claims, in.Share, in.Orphans
	counted.inheriting = slices.ContainsFunc(ownerships, func(t placement.Ownership) bool { return t.Pending && t.Owner == self })
	counted.findCommits(c, self)
	skipped := c.Members.Skipped()
	if len(skipped) == 0 {
		r.relieve(&counted, c, silenced)
	}
	quiet := slices.Clone(r.unlisted)
	for _, claim := range counted.inherits {
		quiet = append(quiet, claim.Bucket)
	}
	holders := c.Holders(quiet)
	if len(skipped) > 0 {
		counted.holders.Likely, counted.adopted = likelyHolders(holders, c, self), false
		return counted
	}
	// A gateway that was skipped may return with a claim above the floor that was known without it.
	for _, b := range r.unlisted {
		if t := ownerships[b]; t.Epoch != 0 && t.Owner.Addr != self.Addr {
			counted.rivals = append(counted.rivals, handoff.Owner{Claim: steering.Claim{Bucket: b, Epoch: t.Epoch}, Peer: t.Owner})
		}
	}
	counted.holders.Of = holders
	return counted
}

// likelyHolders returns who should get each bucket's copies. An owner that has failed since the store did comes first,
// and then the skipped gateway that the fronts steered to, for there may be more of those than can get copies.
func likelyHolders(known map[steering.Bucket][]steering.Peer, c placement.Census, self steering.Peer) map[steering.Bucket][]netip.Addr {
	m, agentless := c.Members, c.Members.Agentless()
	likely, down, skipped := make(map[steering.Bucket][]netip.Addr, len(known)), m.Addrs(fleet.Gateway.Down), m.Skipped()
	for b, holders := range known {
		var first, last []netip.Addr
		for _, p := range holders {
			if slices.Contains(down, p.Addr) {
				first = append(first, p.Addr)
			} else {
				last = append(last, p.Addr)
			}
		}
		steered := slices.IndexFunc(skipped, func(g fleet.Gateway) bool { return g.Addr == c.Steered[b] })
		for i := range min(len(skipped), fleet.CopiedSkipped) {
			if g := skipped[(max(steered, 0)+i)%len(skipped)]; !slices.Contains(first, g.Addr) {
				first = append(first, g.Addr)
			}
		}
		likely[b] = slices.DeleteFunc(slices.Concat(first, agentless, last), func(a netip.Addr) bool { return a == self.Addr })
	}
	return likely
}

func (counted *Counted) findCommits(c placement.Census, self steering.Peer) {
	for _, commit := range c.Members.Commits {
		if commit.Target == self {
			counted.commits = append(counted.commits, handoff.ID(commit.ID))
		}
		if commit.Target == self || c.Members.IsDead(commit.Target) {
			counted.spent = append(counted.spent, commit)
		}
	}
	for _, h := range c.Holdings {
		before := len(counted.commits)
		for _, commit := range h.Commits {
			if commit.Target == self {
				counted.commits = append(counted.commits, handoff.ID(commit.ID))
			}
		}
		if len(counted.commits) > before && c.Members.IsDead(h.Owner) {
			counted.toAcknowledge = append(counted.toAcknowledge, h.Owner)
		}
	}
}

// relieve finds what lets this gateway stop waiting for others that do not answer.
func (r ReadCensus) relieve(counted *Counted, c placement.Census, silenced []steering.Peer) {
	self := r.config.Self
	for _, h := range c.Holdings {
		for _, commit := range h.Commits {
			if h.Owner == self {
				counted.relieved.Handoffs = append(counted.relieved.Handoffs, handoff.ID(commit.ID))
			}
		}
	}
	for _, b := range r.stranded {
		if t := counted.ownerships[b]; t.Epoch != 0 && !t.Pending && t.Owner.Addr != self.Addr {
			counted.relieved.By = append(counted.relieved.By, handoff.Owner{Claim: steering.Claim{Bucket: b, Epoch: t.Epoch}, Peer: t.Owner})
		}
	}
	claims, absent := c.Rescue(counted.ownerships, silenced, self, r.stranded)
	claims = append(claims, c.Intercept(counted.ownerships, silenced, self)...)
	if len(claims) > 0 { // a bucket may be named twice
		counted.inherits, counted.share = append(counted.inherits, claims...), false
		slices.SortFunc(counted.inherits, func(a, b steering.Claim) int { return cmp.Compare(a.Bucket, b.Bucket) })
		counted.inherits = slices.Compact(counted.inherits)
	}
	if len(counted.absent) == 0 { // else the same gateway could be named twice
		counted.absent = absent
	}
}

// stillSilenced returns the unheard and bypassed gateways of a census that can no longer reset anybody.
func (r ReadCensus) stillSilenced(members fleet.Members) (peers []steering.Peer) {
	for _, k := range r.silenced {
		if slices.ContainsFunc(members.Gateways, k.is) {
			peers = append(peers, k.gateway.Peer)
		}
	}
	return peers
}

func (m *Member) readCensus() ReadCensus {
	r := ReadCensus{config: m.Config, unlisted: m.node.Unlisted(), stranded: m.node.Stranded()}
	r.late = m.orphans > 0 && m.now >= max(m.orphanedAt, m.failedAt)+successorsTime
	for _, k := range m.marks {
		if m.now >= k.silenced {
			r.silenced = append(r.silenced, k)
		}
	}
	return r
}

func (c Counted) apply(m *Member) {
	m.request, m.pollAt, m.pause = nil, m.now+m.pause, min(2*m.pause, longestPause)
	if m.orphans == 0 || c.orphans < m.orphans {
		m.orphanedAt = m.now
	}
	m.orphans = c.orphans
	m.beginReview(c)
}
