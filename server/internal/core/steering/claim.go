package steering

import "net/netip"

// A Peer is one life of a gateway. A gateway that boots, or that was taken for
// dead, comes back as a new incarnation and inherits nothing by default.
type Peer struct {
	Addr        netip.Addr
	Incarnation uint64
}

// A Claim says that its maker owns Bucket, unless there is a claim with a
// higher Epoch. So claims can arrive late, twice or out of order.
type Claim struct {
	Bucket Bucket
	Epoch  Epoch
}

// An Intent announces a handoff before it starts: Target may come to hold the
// Claim. It tells the survivors of a crash where a bucket may have gone.
type Intent struct {
	Claim
	Target Peer
	// Committed says that the handoff is decided. Its absence says nothing.
	Committed bool
}

// A Commit names a handoff whose Target has not acknowledged it.
type Commit struct {
	Target Peer
	ID     uint64
}

// Holdings are all that one gateway publishes about its buckets.
type Holdings struct {
	Owner   Peer
	Claims  []Claim
	Intents []Intent
	// Inherited are claims that Owner has won from a failed gateway, and its gate has
	// yet to take. Fronts ignore them, so none ever steers by a claim that no gate holds.
	Inherited []Claim
	// WithStragglers are the buckets of others that had stragglers here at the time.
	// With the intents, they cover every bucket that may have some now.
	WithStragglers []Bucket
	// Expected are the claims that handoffs under way may bring here. They stand
	// in for the source's intents if those are lost with the store.
	Expected []Claim
	// Commits stay in the store when Owner is dead, until each target has read its own.
	Commits []Commit
	// CommittedAt is when the oldest of the handoffs that are new in these holdings
	// committed, in nanoseconds since 1970, or zero. It is only for measuring.
	CommittedAt int64
}

// A Table maps each bucket to its owner. A bucket with no owner has epoch 0.
type Table interface {
	Steering(Bucket) (owner netip.Addr, e Epoch)
	Steer(b Bucket, owner netip.Addr, e Epoch)
}

// Merge applies the claims in h that beat what t has.
func Merge(t Table, h Holdings) {
	for _, c := range h.Claims {
		if _, e := t.Steering(c.Bucket); c.Epoch > e {
			t.Steer(c.Bucket, h.Owner.Addr, c.Epoch)
		}
	}
}
