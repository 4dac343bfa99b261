package handoff

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
)

func TestARetiringWorkerStopsFeedingOneThatCutsMostClientsOff(t *testing.T) {
	bug := testkit.KnownBug(t, "V5e")
	const clients = 4000
	for oneIn, wantAll := range map[SocketID]bool{1: false, 3: true} {
		n := newNode(0)
		for i := range clients {
			n.own(n.bucketOf(nthFlow(i+1)), 5)
			n.Step(0, Opened{Worker: 1, Socket: SocketID(i + 1), Flow: nthFlow(i + 1)})
		}
		n.Step(0, Joined{Worker: 2, Process: 2, Port: vip.Port(), Capacity: 1 << 16})
		n.Step(0, Ready{Worker: 2})
		obey := func(first []Action) {
			for actions := append([]Action(nil), first...); len(actions) > 0; actions = actions[1:] {
				switch a := actions[0].(type) {
				case Yield:
					actions = append(actions, n.Step(0, Answered{Loan: a.Loan})...)
				case Adopt:
					actions = append(actions, n.Step(0, Answered{Loan: a.Loan})...)
					if a.Worker == 2 && a.Socket%oneIn == 0 {
						actions = append(actions, n.Step(0, Abandoned{Worker: 2, Socket: a.Socket, Arrived: true})...)
					}
				}
			}
		}
		obey(n.Step(0, Retiring{Worker: 1}))
		for range 100 {
			obey(n.Step(0, Tick{}))
		}
		if left := n.worker(1).conns; wantAll && left > 0 {
			t.Errorf("with one in %d cut off, it has kept %d", oneIn, left)
		} else if !wantAll && left < clients/2 {
			bug.Errorf("with all cut off, it has kept %d", left)
		}
	}
}
