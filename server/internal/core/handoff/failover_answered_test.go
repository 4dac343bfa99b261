package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// Only a bucket's owner can finish a handshake that has moved. So a holder's stays half-open, however often its client answers.
func TestAnEarlierConnectionsTimeWaitEndsNoHandshakeThatItsClientHasAnswered(t *testing.T) {
	const now = time.Minute
	own, other := []steering.OpeningKey{theOpening.Key()}, []steering.OpeningKey{{Flow: theFlow, Seq: theOpening.Seq + 1}}
	for name, c := range map[string]struct {
		client Acknowledged
		owners KernelState
		kept   bool
	}{
		"answered":                  {Acknowledged{Keys: own}, TimeWait, true},
		"unanswered":                {Acknowledged{}, TimeWait, false},
		"another's answer":          {Acknowledged{Keys: other}, TimeWait, false},
		"the owner's is still open": {Acknowledged{Keys: own}, Open, false},
	} {
		holder, ceded := owner()
		holder.Step(time.Second, Tick{})
		holder.recallOpenings([]steering.Opening{theOpening})
		holder.Step(time.Second, Superseded{By: []Owner{{steering.Claim{Bucket: ceded.id, Epoch: 6}, there}}})
		holder.Step(time.Second, Flushed{holder.ceding.id})
		step(holder, now, NoSocket, c.client)
		flows := bodies[Held](step(holder, now, NoSocket, from(there, 1, List{Claim: ceded.claim()})))[0].Flows
		if len(flows) != 1 || flows[0].State != HalfOpen || flows[0].Age < handshakeTimeout {
			t.Fatalf("%s: the holder lists %+v", name, flows)
		}

		n, b := successor(now)
		knowLastAck(n)
		n.Step(now, Opened{Worker: 1, Socket: 1, Flow: theFlow})
		actions := step(n, now, c.owners, from(there, b.listID, Held{Claim: b.claim(), Flows: flows}))
		verdicts := bodies[List](actions)
		superseded := len(verdicts) > 0 && len(verdicts[0].Superseded) > 0
		if superseded == c.kept || b.entry(theFlow).heldBy(there.Addr) != c.kept || keepsTheEnded(actions) != c.kept {
			t.Errorf("%s: the owner did %+v", name, actions)
		}
	}
}
