package handoff

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

var inUse = reason.NoAddress.Because("in use")

func TestADialTriesEveryRowOnce(t *testing.T) {
	const rows = 100
	n, _ := dialer(rows)
	actions, tried := n.Step(0, aDial), []steering.Flow{}
	for range rows {
		c := only[Connect](t, actions)
		tried = appendNew(tried, c.Flow)
		actions = n.Step(0, Connected{ID: c.ID, Failed: inUse, Taken: true})
	}
	if d := only[Dialed](t, actions); len(tried) != rows || d.Refused.Code != reason.NoAddress {
		t.Errorf("after %d rows: %+v", len(tried), d)
	}
}

func TestADialIsSentToTheHostAtOnceIfEveryTupleIsOpen(t *testing.T) {
	n, b := dialer(2, Leg{2, legIn(0)})
	n.sendAway(b.add(legIn(1)), there.Addr)
	if d := only[Dialed](t, n.Step(0, aDial)); d.Refused.Code != reason.NoAddress {
		t.Errorf("it was told %+v", d)
	}
}

func TestAClientsDialsAreBoundedThoughTheyWait(t *testing.T) {
	for descriptors, want := range map[int]int{maxLoans: MaxLegs, 8: 2} {
		n, _ := dialer(100)
		n.maxLoans = descriptors
		for range MaxLegs {
			if actions := n.Step(0, aDial); has[Dialed](actions) {
				t.Fatalf("with %d descriptors: %+v", descriptors, actions)
			}
		}
		if d := only[Dialed](t, n.Step(0, aDial)); d.Refused.Code != reason.NoAddress || len(n.dials) != want {
			t.Errorf("with %d descriptors and %d dials: %+v", descriptors, len(n.dials), d)
		}
	}
}

func TestAClientThatUsesAnEndedPairsPortGetsALegAndCanMove(t *testing.T) {
	n, b := dialer(3, Leg{2, legIn(0)})
	n.Step(0, Opened{Worker: 1, Socket: 3, Flow: theFlow})
	c := only[Connect](t, n.Step(0, Dial{Worker: 1, Socket: 3, Backend: backend}))
	n.Step(0, Connected{ID: c.ID, Socket: 4})
	n.Step(0, Tick{})
	if c.Flow == legIn(0) || n.sockets[3] == nil || len(n.sockets[3].group.members) != 2 || !b.entry(legIn(0)).live() {
		t.Fatalf("it dialled %v, and has %v", c.Flow, n.sockets)
	}
	if s := n.Status(); s.Connections != 2 {
		t.Errorf("the ended pair no longer counts: %+v", s)
	}
	n.Step(0, Closed{1, 1})
	if n.Step(0, Tick{}); n.sockets[2] == nil || n.sockets[3] == nil {
		t.Error("the ended pair's leg cannot move once its client is closed")
	}
}

// A Dial can be late, so the socket that sends it may be the one that has ended.
func TestAClientGetsItsPlaceBackFromAnEndedOneThatDialled(t *testing.T) {
	n, _ := dialer(3, Leg{2, legIn(0)})
	n.Step(0, Opened{Worker: 1, Socket: 3, Flow: theFlow})
	c := only[Connect](t, n.Step(0, Dial{Worker: 1, Socket: 3, Backend: backend}))
	n.Step(0, Connected{ID: c.ID, Socket: 4})
	only[Connect](t, n.Step(0, aDial))
	if e := n.sockets[1]; e == nil || len(e.group.members) != 2 {
		t.Errorf("it has %v", n.sockets)
	}
}

func TestAClientThatIsLentKeepsItsPlaceFromOneThatDials(t *testing.T) {
	n, b := dialer(3)
	n.Step(0, Opened{Worker: 1, Socket: 3, Flow: theFlow})
	only[Yield](t, hear(n, offered(n, b), Admit{Handoff: 7}))
	if d := only[Dialed](t, n.Step(0, Dial{Worker: 1, Socket: 3, Backend: backend})); d.Refused.Code != reason.Moving || n.sockets[1] == nil {
		t.Errorf("it was told %+v, and the ledger has %v", d, n.sockets)
	}
}

func TestAClientThatLostItsTupleToAnotherGatewayTakesNoPlaceBack(t *testing.T) {
	n, b := dialer(3)
	n.keepUnplaced(b.entry(theFlow))
	n.Step(0, Opened{Worker: 1, Socket: 3, Flow: theFlow})
	if n.Step(0, aDial); n.sockets[3] == nil {
		t.Error("the tuple's later client has lost its place")
	}
}

func TestAnEndedClientWhoseBucketHasLeftDoesNotWaitForAMove(t *testing.T) {
	n, b := withEgress(3)
	n.own(b, 5)
	n.forward(b, there.Addr, b.route.Epoch+1)
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	if d := only[Dialed](t, n.Step(0, aDial)); d.Refused.Code != reason.NoAddress {
		t.Errorf("it was told %+v", d)
	}
}

// After an agent's restart, either of a tuple's two clients may be reported first.
func TestAnEndedClientThatHasTheOpenOnesPlaceIsTheObstacle(t *testing.T) {
	n, b := dialer(3)
	n.Step(0, Opened{Worker: 1, Socket: 3, Flow: theFlow})
	leave(t, n, b)
	n.sockets[1].stays = reason.Closed.Because("its addresses have a new connection")
	if o := n.Inventory(nil, nil).Obstacles[theFlow]; !o.MayHaveEnded() {
		t.Errorf("an evictor finds %+v", o)
	}
}

// crowded has room for 32 dials, and so many clients that have each dialled a silent backend.
func crowded(clients int) (n *Node, connects []Connect) {
	n, _ = dialer(1000)
	n.maxLoans = 64
	for i := range clients {
		socket := SocketID(100 + i)
		n.Step(0, Opened{Worker: 1, Socket: socket, Flow: nthFlow(2 + i)})
		for _, a := range n.Step(0, Dial{Worker: 1, Request: uint64(i), Socket: socket, Backend: netip.AddrPortFrom(backend.Addr(), uint16(1+i%3))}) {
			connects = append(connects, a.(Connect)) // and no refusal
		}
	}
	return n, connects
}

func TestSilentBackendsLeaveRoomForOthersDials(t *testing.T) {
	n, connects := crowded(300)
	if len(connects) > n.maxLoans/2 {
		t.Errorf("%d dials leave too little for a drain", len(connects))
	}
	only[Connect](t, n.Step(0, aDial))
}

func TestDialsThatWaitForRoomBeginInTurnOrTimeOut(t *testing.T) {
	n, connects := crowded(300)
	next := only[Connect](t, n.Step(0, Connected{ID: connects[0].ID, Socket: 2}))
	if next.Dial.Request != uint64(len(connects)) {
		t.Errorf("after %d dials came %+v", len(connects), next)
	}
	if has[Dialed](n.Step(ConnectTimeout-1, Tick{})) {
		t.Error("some gave up early")
	}
	timedOut := 0
	for _, a := range n.Step(ConnectTimeout, Tick{}) {
		if d, ok := a.(Dialed); ok && d.Refused.Code == reason.Timeout {
			timedOut++
		}
	}
	if want := 300 - len(connects) - 1; timedOut != want || len(n.dialQueues.queues) > 0 {
		t.Errorf("%d timed out, of %d", timedOut, want)
	}
}

func TestADialThatWaitsForRoomIsWithdrawnWhenItsClientIsAskedFor(t *testing.T) {
	n, b := dialer(3)
	n.maxLoans = 2
	n.Step(0, Opened{Worker: 1, Socket: 2, Flow: nthFlow(2)})
	first := only[Connect](t, n.Step(0, Dial{Worker: 1, Socket: 2, Backend: backend}))
	n.Step(0, aDial)
	actions := hear(n, offered(n, b), Admit{Handoff: 7})
	if d := only[Dialed](t, actions); d.Dial != aDial || d.Refused.Code != reason.Moving || onlyGroup[Yield](t, actions).Socket != 1 {
		t.Fatalf("it did %+v", actions)
	}
	if d := only[Dialed](t, n.Step(0, Connected{ID: first.ID, Socket: 3})); d.Dial != first.Dial {
		t.Errorf("it was answered again: %+v", d)
	}
}
