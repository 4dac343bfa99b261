package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAConnectionThatWasJustClosedIsNoBlockerInADryRun(t *testing.T) {
	n, _ := owner()
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	if inv := n.Inventory(nil, nil); inv.ByPort[theFlow.Service.Port()] != 1 || len(inv.Obstacles) != 0 {
		t.Fatalf("while it is served: %+v", inv)
	}
	n.Step(0, Closed{Worker: 1, Socket: 1})
	if len(n.Unattended()) > 0 {
		t.Errorf("it counts as a socket that no worker answers for")
	}
}

func TestADryRunNamesOnlyTheSocketsThatWouldHoldUpADrain(t *testing.T) {
	opened, closed := Opened{Worker: 1, Socket: 1, Flow: theFlow}, Closed{Worker: 1, Socket: 1}
	open, spent := Observed{Observations: []Observation{{Flow: theFlow, State: Open}}}, Observed{Observations: []Observation{{Flow: theFlow, State: Open, Spent: true}}}
	for name, c := range map[string]struct {
		events       []Event
		atOnce, then int
	}{
		"closed, with bytes to deliver":        {[]Event{opened, closed, open}, 0, 1},
		"closed, and its client has not":       {[]Event{opened, closed, spent}, 0, 0},
		"waiting to be accepted":               {[]Event{Handshake{Flow: theFlow}, open}, 0, 1},
		"its worker has lost its link":         {[]Event{Handshake{Flow: theFlow}, open, opened, Left{Worker: 1}}, 1, 1},
		"its worker died with nothing to send": {[]Event{opened, Left{Worker: 1}, spent}, 0, 0},
		"on a port that has no worker":         {[]Event{Left{Worker: 1}, Handshake{Flow: theFlow}, open}, 1, 1},
		"found by a new agent":                 {[]Event{open}, 1, 1},
	} {
		n, _ := owner()
		for _, ev := range c.events {
			n.Step(0, ev)
		}
		atOnce := len(n.Unattended())
		n.Step(time.Minute, Tick{})
		if then := len(n.Unattended()); atOnce != c.atOnce || then != c.then {
			t.Errorf("%s: it counts %d at once, and %d after a minute", name, atOnce, then)
		}
	}
}

func TestAClientThatWaitsToBeAcceptedIsCountedWithinASecond(t *testing.T) {
	n, _ := owner()
	n.Step(0, Handshake{Flow: theFlow})
	n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: Open}}})
	if n.Step(time.Second-sweepInterval, Tick{}); len(n.Unattended()) != 1 {
		t.Error("status leaves it out")
	}
}

// Its client reset in the accept queue, so its bucket left without it.
func TestAConnectionThatIsReportedAfterItsBucketHasLeftIsCountedAndNamed(t *testing.T) {
	n, b := owner()
	n.forward(b, there.Addr, b.route.Epoch+1)
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	if s, inv := n.Status(), n.Inventory(nil, nil); s.Connections != 1 || s.Stragglers != 1 || inv.Obstacles[theFlow].Why != notRead {
		t.Errorf("its status is %+v, and a dry run finds %+v", s, inv)
	}
}

func TestAConnectionThatIsReportedAfterItsBucketHasLeftFollowsIt(t *testing.T) {
	bug := testkit.KnownBug(t, "L35c")
	n, b := owner()
	n.forward(b, there.Addr, b.route.Epoch+1)
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	if n.Step(time.Second, Tick{}); len(n.sources) == 0 {
		bug.Errorf("no follow-up offers it, so a drain waits for its application")
	}
}

func TestAnInventoryFindsEachKindOfObstacleWithoutLookingEverywhere(t *testing.T) {
	why := reason.Application.Because("it is busy")
	for name, c := range map[string]struct {
		arrange   func(*Node)
		byWorkers map[SocketID]reason.Reason
		byKernel  map[steering.Flow]reason.Reason
		movable   int
	}{
		"its worker keeps it":     {arrange: func(*Node) {}, byWorkers: map[SocketID]reason.Reason{1: why}},
		"the kernel would refuse": {arrange: func(*Node) {}, byKernel: map[steering.Flow]reason.Reason{theFlow: why}},
		"it stayed last time":     {arrange: func(n *Node) { n.sockets[1].setStays(why) }, movable: 1},
		"its worker never yields": {arrange: func(n *Node) { n.worker(1).stationary = true }},
	} {
		n, _ := owner()
		n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
		if looked := n.mayHaveObstacles(nil, nil); len(looked) > 0 {
			t.Fatalf("with nothing in the way, it looks at %d buckets", len(looked))
		}
		c.arrange(n)
		inv := n.Inventory(c.byWorkers, c.byKernel)
		if !inv.Obstacles[theFlow].Why.Given() || len(inv.ByPort) != c.movable || inv.ByPort[vip.Port()] != c.movable {
			t.Errorf("%s: %+v", name, inv)
		}
	}
}
