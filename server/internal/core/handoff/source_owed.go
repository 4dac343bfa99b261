package handoff

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A target that is unheard, or has no agent, may never acknowledge a commit, and may yet
// come back and ask for it. A drain need not wait to see which. The source lets go of each
// bucket once somebody has a later claim, and its stragglers follow that one. The commit
// itself stays in the store until its target has read it, even if the source is dead by then.

const (
	// overdueAfter is how long a source waits for an Ack before it looks in the store.
	overdueAfter = 2 * time.Second
	// strandedAfter is how long a drain with no deadline waits for its stragglers' silent owner. To go round one that is only paused can move clients again.
	strandedAfter = 10 * time.Second
)

// Owed has, for each unacknowledged commit that has let go of any bucket, the claims that it gave its target.
type Owed map[ID][]steering.Claim

// overdue reports whether s is a commit that only the store can bring to an end.
func (s *source) overdue() bool {
	return s.state == committed && !s.relieved && s.now >= s.committedAt+overdueAfter
}

// Stranded returns the buckets that wait for a gateway which does not answer: the target of
// their commit, or, in a drain, the owner of their stragglers.
func (n *Node) Stranded() (ids []steering.Bucket) {
	for _, s := range n.sources {
		for _, b := range s.scope.given(s) {
			if s.overdue() {
				ids = append(ids, b.id)
			}
		}
	}
	for _, b := range n.split {
		// After a cession or a restart, the owner may never have been heard.
		awaitedSince := max(b.heardUntil-ownerSilence, n.drainingSince)
		silent := b.route.Kind == steering.Forward && n.now >= b.heardUntil && (n.admission.Hurried || n.now >= awaitedSince+strandedAfter)
		if n.admission.Draining && silent && !n.isDown(b.route.Peer) && b.holdsStragglers() {
			ids = append(ids, b.id)
		}
	}
	return ids
}

func (r Relieved) apply(n *Node) {
	for _, id := range r.Handoffs {
		s := n.source(id)
		if s == nil || s.state != committed || n.unsettled[id] > 0 {
			continue
		}
		for _, b := range slices.Clone(s.parts) {
			i := slices.IndexFunc(r.By, func(o Owner) bool { return o.Bucket == b.id && o.Epoch >= b.route.Epoch })
			if !s.gave {
				s.letGo(b)
			} else if i >= 0 && !b.owned() {
				s.letGo(b)
				n.forward(b, r.By[i].Peer.Addr, r.By[i].Epoch)
			}
		}
		s.relieved = len(s.parts) == 0
	}
}

// letGo frees b from a committed handoff, whose sockets must be gone. The store goes on saying
// that the target may have connections of b, so that no successor resets them.
func (s *source) letGo(b *bucket) {
	s.endTimeWaits(len(s.timeWaits))
	if s.gave {
		s.given = appendNew(s.given, b.intent.Claim)
	}
	s.parts, s.noted, s.repeated = remove(s.parts, b), true, true
	s.noteOwed() // first, since the next agent would otherwise know of b only by its route
	s.publishCommit()
	s.leave(b)
}

func (n *Node) noteOwed() {
	owed := Owed{}
	for _, s := range n.sources {
		if s.noted {
			owed[s.id] = slices.Clone(s.given)
		}
	}
	n.do(NoteOwed{owed})
}

// Commits returns those whose Ack is late. A drain must leave them in the fronts' memory, or they would be lost with the store.
func (n *Node) Commits() (late []steering.Commit) {
	for _, s := range n.sources {
		if s.published {
			late = append(late, s.asCommit())
		}
	}
	return late
}

func (s *source) asCommit() steering.Commit { return steering.Commit{Target: s.peer, ID: uint64(s.id)} }

// addOwed adds to h what the targets of commits, and their successors, need to know. A commit
// that is not yet late goes with any write, since its target would discard it if this gateway died.
func (n *Node) addOwed(h *steering.Holdings) {
	for _, s := range n.sources {
		if s.gave || s.published {
			h.Commits = append(h.Commits, s.asCommit())
		}
		for _, c := range s.given {
			h.Intents = appendNew(h.Intents, steering.Intent{Claim: c, Target: s.peer, Committed: true})
		}
	}
}
