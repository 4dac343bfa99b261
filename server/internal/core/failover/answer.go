package failover

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Review asks a planner what the next census means for one gateway. It is answered by Reviewed, and
// fails while gateways are missing from the store, unless they are skipped.
type Review struct {
	Generation string
	Self       steering.Peer
	Unlisted   []steering.Bucket // see [handoff.Node.Unlisted]
	Stranded   []steering.Bucket // and [handoff.Node.Stranded]
	Others     []steering.Bucket // whose owners it wants to know too
	// Partners are named before the census, which would take a later incarnation for a dead one.
	Partners []steering.Peer
}

// Reviewed tells only of the buckets that the gateway named, has inherited, or is offered.
type Reviewed struct {
	Revision int64
	Floor    steering.Epoch
	// Skipping says that some gateways are still missing, so any claim may yet be beaten.
	Skipping bool

	Inherited []steering.Claim  // in its stored holdings, and not beaten
	Intended  []steering.Bucket // for it
	Tops      map[steering.Bucket]Top
	Holders   handoff.Holders
	// Dead are among its partners. It has nothing more to inherit from them.
	Dead []steering.Peer

	Commits       []handoff.ID      // that are for it
	Kept          []handoff.ID      // its own, which the store will keep for their targets
	ToAcknowledge []steering.Peer   // the dead among the sources of Commits
	Spent         []steering.Commit // those of Commits that are among the members
}

// A Top is the highest claim on a bucket. Its Epoch is zero if there is none.
type Top struct {
	Owner steering.Peer
	Epoch steering.Epoch
	// Pending says that it is only inherited so far, so no front steers by it.
	Pending bool
	// Heirless says that its owner is dead, and nobody is fit to take it over just now.
	Heirless bool
	// Current is as in [fleet.Members.IsCurrent].
	Current bool
	// Moving says that a handoff of the bucket is announced, or expected.
	Moving bool
}

// answer goes through the holdings once for all the questions.
func answer(c placement.Census, revision int64, ownerships []placement.Ownership, owed map[steering.Peer][]steering.Peer, questions []Review) []Reviewed {
	if len(questions) == 0 {
		return nil
	}
	answers, quiet := make([]Reviewed, len(questions)), make([][]steering.Bucket, len(questions))
	skipping, heirless, current := len(c.Members.Skipped()) > 0, c.Heirless(), map[steering.Peer]bool{}
	for _, g := range c.Members.Gateways {
		current[g.Peer] = g.Current()
	}
	for i, q := range questions {
		a := &answers[i]
		*a = Reviewed{Revision: revision, Floor: c.Floor, Skipping: skipping, Tops: map[steering.Bucket]Top{}}
		a.readHoldings(c, q.Self)
		a.Inherited = slices.DeleteFunc(slices.Clone(a.Inherited), func(claim steering.Claim) bool {
			return ownerships[claim.Bucket].Owner != q.Self
		})
		a.Dead = slices.DeleteFunc(slices.Clone(q.Partners), func(p steering.Peer) bool {
			isOwed := func(party steering.Peer) bool { return party.Addr == p.Addr }
			return !c.Members.IsDead(p) || slices.ContainsFunc(owed[q.Self], isOwed)
		})
		quiet[i] = slices.Clone(q.Unlisted)
		for _, claim := range a.Inherited {
			quiet[i] = append(quiet[i], claim.Bucket)
		}
		for _, b := range slices.Concat(quiet[i], q.Stranded, q.Others, a.Intended) {
			t := ownerships[b]
			a.Tops[b] = Top{t.Owner, t.Epoch, t.Pending, slices.Contains(heirless, t.Owner), current[t.Owner], t.Intent.Epoch != 0}
		}
	}
	all := c.Holders(slices.Concat(quiet...))
	for i, q := range questions {
		holders := make(map[steering.Bucket][]steering.Peer, len(quiet[i]))
		for _, b := range quiet[i] {
			holders[b] = all[b]
		}
		if skipping {
			answers[i].Holders.Likely = likelyHolders(holders, c, q.Self)
		} else {
			answers[i].Holders.Of = holders
		}
	}
	return answers
}

func (a *Reviewed) readHoldings(c placement.Census, self steering.Peer) {
	for _, intent := range c.IntendedFor(self) {
		a.Intended = append(a.Intended, intent.Bucket)
	}
	for _, commit := range c.Members.Commits {
		if commit.Target == self {
			a.Commits, a.Spent = append(a.Commits, handoff.ID(commit.ID)), append(a.Spent, commit)
		}
	}
	for _, h := range c.Holdings {
		if h.Owner == self {
			a.Inherited = h.Inherited
		}
		before := len(a.Commits)
		for _, commit := range h.Commits {
			if commit.Target == self {
				a.Commits = append(a.Commits, handoff.ID(commit.ID))
			} else if h.Owner == self {
				a.Kept = append(a.Kept, handoff.ID(commit.ID))
			}
		}
		if len(a.Commits) > before && c.Members.IsDead(h.Owner) {
			a.ToAcknowledge = append(a.ToAcknowledge, h.Owner)
		}
	}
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
