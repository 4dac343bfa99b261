package handoff

import "testing"

func TestOneUsersReportsCrowdOutNoOthers(t *testing.T) {
	n := newNode(0)
	n.Step(0, Joined{Worker: 2, Port: vip.Port(), User: "greedy"})
	for i := range SocketID(maxUnplaced + 1) {
		Opened{Worker: 2, Socket: 2 + i, Flow: theFlow}.apply(n) // its bucket is not here
	}
	Opened{Worker: 1, Socket: 1, Flow: nthFlow(1)}.apply(n)
	if n.dropped.Reports != 1 || find(n.unplaced, reports(Loan{Worker: 1, Socket: 1})) == nil {
		t.Errorf("it dropped %d reports, and kept %d", n.dropped.Reports, len(n.unplaced))
	}
}
