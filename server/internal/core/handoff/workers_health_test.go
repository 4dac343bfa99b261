package handoff

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

const otherPort = 7001

// withTwoServices has a bucket, and workers 2 and 3, each in a process of its own. Worker 2 has a client.
func withTwoServices() *Node {
	n, _ := Recover(Config{Self: here, Layout: steering.Layout{VIPs: []netip.Addr{vip.Addr()}, Buckets: 256}}, 0, Leftovers{})
	for _, w := range []Joined{{Worker: 2, Process: 7, Port: vip.Port(), Capacity: 10}, {Worker: 3, Process: 8, Port: otherPort, Capacity: 10}} {
		n.Step(0, w)
		n.Step(0, Ready{w.Worker})
	}
	n.own(n.bucketOf(theFlow), 5)
	n.Step(0, Opened{Worker: 2, Socket: 1, Flow: theFlow})
	return n
}

// watch polls the workers, of which all but the silent answer.
func watch(n *Node, at time.Duration, silent ...WorkerID) {
	for _, a := range n.Step(at, WatchWorkers{}) {
		if p, ok := a.(Poll); ok && !slices.Contains(silent, p.Worker) {
			defer n.Step(at, Answered{Loan: Loan{Handoff: p.ID, Worker: p.Worker}})
		}
	}
}

func TestAGatewayKnowsWhichPortItCannotServe(t *testing.T) {
	steps := func(events ...Event) func(*Node) {
		return func(n *Node) {
			for _, e := range events {
				n.Step(0, e)
			}
		}
	}
	another := Joined{Worker: 4, Process: 9, Port: otherPort, Capacity: 10}
	for name, c := range map[string]struct {
		fault func(*Node)
		want  Health
		port  uint16
	}{
		"well":                       {steps(), Well, 0},
		"a last worker stops":        {steps(Retiring{Worker: 2}), Leaving, vip.Port()},
		"it has a successor":         {steps(Retiring{Worker: 2}, Joined{Worker: 4, Process: 9, Port: vip.Port(), Capacity: 1}, Ready{4}), Well, 0},
		"it stops with no client":    {steps(Retiring{Worker: 3}), Lost, otherPort},
		"it crashes":                 {steps(Left{Worker: 3}), Lost, otherPort},
		"it has long been gone":      {func(n *Node) { n.Step(0, Left{Worker: 3}); watch(n, 2*lostFor) }, Lacking, otherPort},
		"a reload removes it":        {steps(Former{Worker: 3, Is: true}), Lacking, otherPort},
		"it is full":                 {steps(Occupied{Worker: 3, By: 10}), Full, otherPort},
		"it hangs":                   {func(n *Node) { watch(n, 0, 3); watch(n, time.Second, 3) }, Failing, otherPort},
		"one of two hangs":           {func(n *Node) { steps(another, Ready{4})(n); watch(n, 0, 3); watch(n, time.Second, 3) }, Ailing, 0},
		"it reaches no backend":      {steps(Backends{Worker: 3, Checked: true}), Failing, otherPort},
		"one of two reaches none":    {steps(another, Ready{4}, Backends{Worker: 3, Checked: true}), Well, 0},
		"the last agent had another": {steps(ServedBefore{Ports: []uint16{otherPort, 7002}}), Lost, 7002},
		"an open port's server goes": {func(n *Node) { n.Step(0, OpenListeners{[]uint16{80}}); watch(n, 0); n.Step(0, OpenListeners{}) }, Lacking, 80},
	} {
		n := withTwoServices()
		c.fault(n)
		got := n.Condition()
		if got.Health != c.want || (len(got.Services) == 0) != (c.port == 0) || c.port != 0 && got.Services[0].Port != c.port {
			t.Errorf("%s: its condition is %+v, want %d for port %d", name, got, c.want, c.port)
		}
	}
}

func TestAConditionCountsTheClientsOfPortsThatAreStillServed(t *testing.T) {
	for leaving, want := range map[WorkerID]int{2: 0, 3: 1} {
		n := withTwoServices()
		if n.Step(0, Retiring{Worker: leaving}); n.Condition().Clients[vip.Port()] != want {
			t.Errorf("once worker %d has retired its condition is %+v", leaving, n.Condition())
		}
	}
}

func TestAGatewayWithNoBucketsForgetsAServiceThatHasLongBeenGone(t *testing.T) {
	n := newNode(0)
	n.Step(0, ServedBefore{Ports: []uint16{otherPort}})
	if watch(n, lostFor); n.Condition().Health != Lost {
		t.Errorf("at first its condition is %+v", n.Condition())
	}
	if watch(n, lostFor+time.Second); n.Condition().Health != Well {
		t.Errorf("it would never ask for its buckets back: %+v", n.Condition())
	}
}

func TestAnAnswerToTheWatchEarnsNoTrust(t *testing.T) {
	n := withTwoServices()
	watch(n, time.Second)
	if n.Step(time.Second, CheckWorkers{}); !n.Fitness(n.Services()).Checking {
		t.Error("a probe would take a worker for well that has hung since")
	}
}

func TestATargetThatCannotServeAPortRefusesItsBuckets(t *testing.T) {
	for want, fault := range map[string]Event{
		"port 7001 reaches none of its backends": Backends{Worker: 3, Checked: true},
		"no worker for port 7001":                Former{Worker: 3, Is: true},
		"no server on the open port 80":          OpenListeners{},
	} {
		source, target := withTwoServices(), withTwoServices()
		for _, n := range []*Node{source, target} {
			n.Step(0, OpenListeners{[]uint16{80}})
		}
		refusal := func(all bool) string { return target.unfit(Offer{Services: source.Services(), AllServices: all}).Text }
		if refusal(true) != "" {
			t.Errorf("with no fault it says %q", refusal(true))
		}
		target.Step(0, fault)
		if f := target.Fitness(source.Services()); !strings.Contains(refusal(true), want) || !f.Partial() || f.Trouble.Text != refusal(true) {
			t.Errorf("it says %q to an offer and %+v to a probe, want %q", refusal(true), f, want)
		}
		if refusal(false) != "" {
			t.Errorf("to a host that is going down it says %q", refusal(false))
		}
		if source.Step(0, fault); refusal(true) != "" {
			t.Errorf("to a source with the same fault it says %q", refusal(true))
		}
	}
}

func TestATargetMustReachEveryRouteThatTheSourceDoes(t *testing.T) {
	type routes struct{ reached, missed uint64 }
	for name, c := range map[string]struct {
		source, target routes
		refuses        bool
	}{
		"the target is cut off from one": {routes{3, 0}, routes{1, 2}, true},
		"each is cut off from another":   {routes{2, 1}, routes{1, 2}, true},
		"one is down for both":           {routes{1, 2}, routes{1, 2}, false},
		"and shares another's bit":       {routes{3, 2}, routes{3, 2}, false},
		"only the target has it":         {routes{1, 0}, routes{1, 2}, false},
	} {
		source, target := withTwoServices(), withTwoServices()
		for n, r := range map[*Node]routes{source: c.source, target: c.target} {
			n.Step(0, Backends{Worker: 3, Checked: true, Reached: true, RoutesReached: r.reached, RoutesMissed: r.missed})
		}
		if why := target.unfit(Offer{Services: source.Services(), AllServices: true}); why.Given() != c.refuses || target.Fitness(source.Services()).Partial() != c.refuses {
			t.Errorf("%s: it says %q", name, why.Text)
		}
		if why := target.unfit(Offer{Services: source.Services()}); why.Given() {
			t.Errorf("%s: to a host that is going down it says %q", name, why.Text)
		}
	}
}
