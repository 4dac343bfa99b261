package handoff

import (
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A scope is what a handoff moves: whole buckets, or their stragglers, which makes it a follow-up.
// The steps and the messages are the same. This is all that differs, in the order that it happens.
type scope interface {
	// On the source.
	given(*source) []*bucket                    // the buckets that get a new owner
	obstacle(*source) reason.Reason             // why it cannot begin, if it cannot
	offer(*source) Offer                        // but for the claims and the demand
	refused(*source, Refuse)                    // the offer was
	hold(*source)                               // points routes at the record
	flushed(*source)                            // the ledger has every flow, and those that stay are pinned
	fenced(*source, *Dump)                      // nothing that moves can send
	dumped(*source)                             // the Prepare is next
	objection(*source, []Refusal) reason.Reason // why a vote with these must not commit, if it must not
	decided(*source, Decided)
	undo(*source, *bucket)   // points the routes back
	finish(*source, *bucket) // the handoff has let go of the bucket

	// On the target.
	closed(n *Node, source steering.Peer) reason.Reason // why it takes no such offer, if it does not
	check(n *Node, source steering.Peer, c steering.Claim) Refuse
	screen(*target, Prepare) Prepare                       // takes out the groups that must stay for now
	mayArrive(t *target, e *entry, at steering.Epoch) bool // e is nil if the ledger lacks the flow
	expect(*target, Prepare)                               // fences the flows that are to come
}

func scopeOf(followUp bool) scope {
	if followUp {
		return &stragglers{}
	}
	return buckets{}
}

// givesBuckets and getsBuckets are false of a follow-up, which changes no claim.
func (s *source) givesBuckets() bool { return len(s.scope.given(s)) > 0 }
func (t *target) getsBuckets() bool  { return len(t.claims) > 0 }
