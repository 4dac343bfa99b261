package handoff

import "testing"

func TestASourceHearsOfAWorkerThatDiedBetweenTheVoteAndTheCommit(t *testing.T) {
	for _, commit := range []bool{false, true} {
		n, _ := withEgress(3)
		n.workers[0].beacon = "7000/a"
		id, _ := offerGroup(t, n, 0)
		adopt := onlyGroup[Adopt](t, n.Step(0, Restored{Handoff: id, Results: []Result{{Socket: 1}}}))
		n.Step(0, Answered{Loan: adopt.Loan})
		n.Step(0, Left{Worker: adopt.Worker})
		hear(n, id, Decision{Commit: commit})
		n.Step(0, Survivors{})
		if why, _ := n.LastCutOff(there.Addr); why.Given() != commit {
			t.Errorf("committed = %t, and its source is told %q", commit, why.Text)
		}
	}
}
