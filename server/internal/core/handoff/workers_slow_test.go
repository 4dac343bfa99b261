package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A slowHost is a target whose agent and worker both take their time.
type slowHost struct {
	*Node
	restore, adopt time.Duration
	sourceWaits    time.Duration // besides the extra
}

// attempt offers one connection patiently, and reports the extra time that the target asked for and whether it voted for the connection.
func (h slowHost) attempt() (extra time.Duration, voted bool) {
	n, b := h.Node, h.bucketOf(theFlow)
	o := Offer{Patient: true, Claims: []steering.Claim{{Bucket: b.id, Epoch: b.route.Epoch + 1}}, Demand: []Demand{{Port: vip.Port(), Conns: 1}}}
	admit := actionsOf[Message](n.Step(n.now, from(there, n.newID(), o)))[0].Body.(Admit)
	id, begun := admit.Handoff, n.now
	n.Step(begun, from(there, id, Prepare{Conns: []Conn{{Flow: theFlow}}}))
	due := map[time.Duration]Event{
		h.restore:                   Restored{Handoff: id, Results: []Result{{Socket: 100}}},
		h.restore + h.adopt:         Answered{Loan: Loan{id, 1, 100}},
		h.sourceWaits + admit.Extra: from(there, id, Decision{}),
	}
	for since := time.Duration(0); len(due) > 0; since += 10 * time.Millisecond {
		var actions []Action
		if ev := due[since]; ev != nil {
			actions = n.Step(begun+since, ev)
			delete(due, since)
		}
		for _, m := range actionsOf[Message](append(actions, n.Step(begun+since, Tick{})...)) {
			vote, ok := m.Body.(Vote)
			voted = voted || ok && len(vote.Refused) == 0
		}
	}
	for n.unsettled[id] > 0 {
		n.Step(n.now, Settled{id})
	}
	return admit.Extra, voted
}

func TestATargetThatIsSlowButAnswersEarnsTheTimeToVote(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		slowHost
		attempts int
	}{
		"its worker is slow":              {slowHost{restore: 10 * ms, adopt: 300 * ms, sourceWaits: 1600 * ms}, 2},
		"its agent is slower":             {slowHost{restore: 500 * ms, adopt: 100 * ms, sourceWaits: 1600 * ms}, 2},
		"the source gives up in between":  {slowHost{restore: 500 * ms, adopt: 100 * ms, sourceWaits: 200 * ms}, 2},
		"together they need four seconds": {slowHost{restore: 1500 * ms, adopt: 2400 * ms, sourceWaits: 1600 * ms}, 3},
		"and seven":                       {slowHost{restore: 3000 * ms, adopt: 4000 * ms, sourceWaits: 1600 * ms}, 4},
	} {
		c.Node = newNode(0)
		for i := 1; i <= c.attempts; i++ {
			if extra, voted := c.attempt(); voted != (i == c.attempts) {
				t.Errorf("%s: attempt %d had %v more, and its vote was %v", name, i, extra, voted)
			}
		}
	}
}

func TestAWorkerThatWasPausedEarnsLittleTime(t *testing.T) {
	for pause, want := range map[time.Duration]time.Duration{7 * time.Second: maxAdoptTime, 20 * time.Second: 0} {
		h := slowHost{Node: newNode(0), restore: 10 * time.Millisecond, adopt: pause, sourceWaits: voteTimeout}
		h.attempt()
		if extra, _ := h.attempt(); extra != want {
			t.Errorf("after a pause of %v it asks for %v more, want %v", pause, extra, want)
		}
	}
}

func TestASourceWaitsAsLongAsItsTargetAsksButNoLongerThanAnyMayAsk(t *testing.T) {
	for asked, want := range map[time.Duration]time.Duration{0: 0, maxExtra: maxExtra, time.Hour: maxExtra} {
		n, b := owner()
		answer(n, offered(n, b), Admit{Handoff: 7, Extra: asked})
		n.Step(0, Flushed{7})
		n.Step(0, Dumped{Handoff: 7})
		if has[Decided](n.Step(want+voteTimeout/2, Tick{})) || !has[Decided](n.Step(want+voteTimeout, Tick{})) {
			t.Errorf("asked for %v more, it does not wait %v more", asked, want)
		}
	}
}
