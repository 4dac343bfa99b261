package handoff

import "github.com/tidewater/relay/internal/steering"

// The store decides. A handoff has one record there, and the first write to it
// stands. Only a source that has the vote proposes a commit, so until then it
// may still abort alone. A target that has waited too long proposes an abort.

// settleAfter is how long after its vote a target turns to the store. By then
// a source that never had the vote has given up.
const settleAfter = voteTimeout

// Propose offers the store a decision. It is answered by Resolved, however long that takes.
type Propose struct {
	Handoff ID
	Commit  bool
}

func (Propose) action() {}

// Resolved brings the decision that the store holds.
type Resolved struct {
	Handoff ID
	Commit  bool
}

func (s *source) propose(commit bool) {
	s.state = deciding
	s.do(Propose{s.id, commit})
}

func (t *target) settle() {
	if !t.proposed && t.now >= t.votedAt+settleAfter {
		t.proposed = true
		t.do(Propose{Handoff: t.id})
	}
}

func (r Resolved) apply(n *Node) {
	if s := n.source(r.Handoff); s != nil && s.state == deciding {
		s.resolve(r.Commit)
	}
	if t := n.target(r.Handoff); t != nil && t.state == voted {
		t.receive(Decision{Commit: r.Commit})
	}
}

func (s *source) resolve(commit bool) {
	switch {
	case !commit:
		s.state = voting
		s.abort("the store holds an abort")
	case s.recovered:
		s.do(SetPhase{s.slot, steering.Committed})
		s.resumeCommit()
	default:
		s.commit()
	}
}
