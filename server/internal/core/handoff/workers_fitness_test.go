package handoff

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAnEmptyBucketGoesOnlyWhereItsClientsWouldBeServed(t *testing.T) {
	const port = 7001
	listen := func(n *Node, j Joined) {
		j.Worker, j.Process, j.Port = 2, 22, port
		n.Step(0, j)
		n.Step(0, Ready{Worker: 2})
		n.Step(0, CheckWorkers{})
		n.Step(0, Answered{Loan: Loan{Worker: 1}})
	}
	answers := func(j Joined) func(*Node) {
		return func(n *Node) { listen(n, j); n.Step(0, Answered{Loan: Loan{Worker: 2}}) }
	}
	for name, c := range map[string]struct {
		setUp   func(*Node)
		refusal string
	}{
		"well":           {answers(Joined{Capacity: 5}), ""},
		"not opted in":   {answers(Joined{Capacity: 5, Stationary: true}), ""},
		"dead":           {func(*Node) {}, "no worker for port 7001"},
		"full":           {answers(Joined{}), "port 7001 are out of descriptors"},
		"hung":           {func(n *Node) { listen(n, Joined{Capacity: 5}) }, "(process 22) does not answer"},
		"another user's": {answers(Joined{Capacity: 5, User: "eve"}), "run by eve"},
		"retiring":       {func(n *Node) { answers(Joined{Capacity: 5})(n); n.Step(0, Retiring{Worker: 2}) }, "no worker for port 7001"},
	} {
		n := newNode(0)
		c.setUp(n)
		o := Offer{Claims: []steering.Claim{{Epoch: 2}}, Services: []Demand{{Port: port, User: "app"}}}
		actions := n.Step(time.Second, Message{From: there, To: here, ID: 1, Body: o})
		refuse, refused := actions[len(actions)-1].(Message).Body.(Refuse)
		if refused != (c.refusal != "") || !strings.Contains(refuse.Reason.Text, c.refusal) {
			t.Errorf("%s: the answer was %+v, want a refusal that says %q", name, actions, c.refusal)
		}
		if f := n.Fitness(o.Services); f.Unfit != refused || f.Trouble != refuse.Reason || f.Checking || !refused && f.Room != 5 {
			t.Errorf("%s: a probe would say %+v", name, f)
		}
	}
}

func TestAGatewayThatLacksOneServiceOfTwoIsTroubledButNotUnfit(t *testing.T) {
	n, services := newNode(0), []Demand{{Port: vip.Port()}, {Port: 7001}}
	if f := n.Fitness(services); f.Unfit || f.Unserved != 1 || f.Trouble != noWorkerFor(7001) {
		t.Errorf("with no worker for one: %+v", f)
	}
	n.Step(0, Joined{Worker: 2, Process: 22, Port: 7001})
	n.Step(0, Ready{Worker: 2})
	if f := n.Fitness(services); !f.Unfit || f.Trouble != noRoomFor(7001) {
		t.Errorf("with a full worker for one: %+v", f)
	}
}

// A worker that seems hung is still offered connections, so Unfit would not keep the buckets away.
func TestAGatewayThatLacksAServiceSaysSoThoughAnotherIsHung(t *testing.T) {
	n := newNode(0)
	n.Step(0, CheckWorkers{})
	n.Step(time.Second, Tick{})
	if f := n.Fitness([]Demand{{Port: vip.Port()}, {Port: 7001}}); !f.Partial() || f.Trouble != noWorkerFor(7001) {
		t.Errorf("a probe would say %+v", f)
	}
}
