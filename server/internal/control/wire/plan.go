package wire

import (
	"net/netip"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func bucketNumber(b steering.Bucket) uint32 { return uint32(b) }

// EncodeReview encodes q.
func EncodeReview(q failover.Review) *ReviewRequest {
	return &ReviewRequest{
		Generation: q.Generation, Self: EncodePeer(q.Self), Partners: each(q.Partners, EncodePeer),
		Unlisted: each(q.Unlisted, bucketNumber), Stranded: each(q.Stranded, bucketNumber), Others: each(q.Others, bucketNumber),
	}
}

// DecodeReview checks and decodes a question for a fleet with this many buckets.
func DecodeReview(in *ReviewRequest, buckets uint32) (failover.Review, error) {
	d := &decoder{buckets: buckets}
	return failover.Review{
		Generation: in.GetGeneration(), Self: d.peer(in.GetSelf()), Partners: each(in.GetPartners(), d.peer),
		Unlisted: each(in.GetUnlisted(), d.bucket), Stranded: each(in.GetStranded(), d.bucket), Others: each(in.GetOthers(), d.bucket),
	}, d.result("question")
}

// EncodeReviewed encodes a.
func EncodeReviewed(a failover.Reviewed) *Reviewed {
	number := func(id handoff.ID) uint64 { return uint64(id) }
	out := &Reviewed{
		Revision: a.Revision, Floor: uint32(a.Floor), Skipping: a.Skipping, Inherited: encodeClaims(a.Inherited), Intended: each(a.Intended, bucketNumber),
		Dead: each(a.Dead, EncodePeer), Commits: each(a.Commits, number), Kept: each(a.Kept, number), ToAcknowledge: each(a.ToAcknowledge, EncodePeer),
		Spent: each(a.Spent, func(c steering.Commit) *StoredCommit { return &StoredCommit{Target: EncodePeer(c.Target), Id: c.ID} }),
	}
	alike := map[failover.Top]*Tops{}
	for b, t := range a.Tops {
		claim := steering.Claim{Bucket: b, Epoch: t.Epoch}
		if t.Epoch = 0; alike[t] == nil {
			alike[t] = &Tops{Claims: &Claims{}, Pending: t.Pending, Heirless: t.Heirless, Current: t.Current, Moving: t.Moving}
			if out.Tops = append(out.Tops, alike[t]); t.Owner.Addr.IsValid() {
				alike[t].Owner = EncodePeer(t.Owner)
			}
		}
		alike[t].Claims.add(claim)
	}
	for b, holders := range a.Holders.Of {
		out.Holders = append(out.Holders, &BucketHolders{Bucket: uint32(b), Holders: each(holders, EncodePeer)})
	}
	for b, likely := range a.Holders.Likely {
		out.Holders = append(out.Holders, &BucketHolders{Bucket: uint32(b), Holders: each(likely, func(a netip.Addr) *Peer { return &Peer{Addr: a.AsSlice()} })})
	}
	return out
}

// DecodeReviewed checks and decodes an answer for a fleet with this many buckets.
func DecodeReviewed(in *Reviewed, buckets uint32) (failover.Reviewed, error) {
	d, id := &decoder{buckets: buckets}, func(n uint64) handoff.ID { return handoff.ID(n) }
	a := failover.Reviewed{
		Revision: in.GetRevision(), Floor: d.epoch(in.GetFloor()), Skipping: in.GetSkipping(), Inherited: d.claims(in.GetInherited()),
		Intended: each(in.GetIntended(), d.bucket), Dead: each(in.GetDead(), d.peer), ToAcknowledge: each(in.GetToAcknowledge(), d.peer),
		Commits: each(in.GetCommits(), id), Kept: each(in.GetKept(), id), Tops: map[steering.Bucket]failover.Top{},
		Spent: each(in.GetSpent(), func(c *StoredCommit) steering.Commit {
			return steering.Commit{Target: d.peer(c.GetTarget()), ID: c.GetId()}
		}),
	}
	for _, group := range in.GetTops() {
		t := failover.Top{Pending: group.GetPending(), Heirless: group.GetHeirless(), Current: group.GetCurrent(), Moving: group.GetMoving()}
		if group.GetOwner() != nil {
			t.Owner = d.peer(group.GetOwner())
		}
		for _, c := range d.claims(group.GetClaims()) {
			d.check(c.Epoch == 0 || group.GetOwner() != nil, "a claim with no owner")
			t.Epoch = c.Epoch
			a.Tops[c.Bucket] = t
		}
	}
	if a.Skipping {
		a.Holders.Likely = map[steering.Bucket][]netip.Addr{}
	} else {
		a.Holders.Of = map[steering.Bucket][]steering.Peer{}
	}
	for _, h := range in.GetHolders() {
		if b := d.bucket(h.GetBucket()); a.Skipping {
			a.Holders.Likely[b] = each(h.GetHolders(), func(p *Peer) netip.Addr { return d.addr(p.GetAddr()) })
		} else {
			a.Holders.Of[b] = each(h.GetHolders(), d.peer)
		}
	}
	return a, d.result("answer")
}
