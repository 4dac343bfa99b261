package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

var isCrowded = Crowded{Worker: 1, Is: true}

func endsNone(SocketID) bool { return false }

func TestACrowdedWorkerIsRelievedUntilItIsNoFullerThanAnother(t *testing.T) {
	for _, clients := range []int{1, 2, 350, 4001} {
		n := newNode(0)
		passTo(n, isCrowded, clients, 10*time.Second, endsNone)
		if kept, given := n.worker(1).conns, n.worker(2).conns; kept+given != clients || kept < given || kept-given > max(1, kept/evenWithin) {
			t.Errorf("of %d it has kept %d, and given %d", clients, kept, given)
		}
	}
}

func TestNothingIsPassedOnUnlessOneWorkerIsCrowdedAndAnotherIsFit(t *testing.T) {
	for name, cause := range map[string]Event{
		"it is not crowded":    Crowded{Worker: 1},
		"both are":             events{isCrowded, Crowded{Worker: 2, Is: true}},
		"the other is former":  events{isCrowded, Former{Worker: 2, Is: true}},
		"the other is leaving": events{isCrowded, Retiring{Worker: 2}},

		"the other reaches no backend": events{isCrowded, Backends{Worker: 2, Checked: true}},
		"the other has yet to check":   events{isCrowded, reachesBoth(1)},
		"the other lacks a route":      events{isCrowded, reachesBoth(1), Backends{Worker: 2, Checked: true, Reached: true, RoutesReached: 1}},
		"the other misses a route":     events{isCrowded, reachesBoth(1), Backends{Worker: 2, Checked: true, Reached: true, RoutesReached: 1, RoutesMissed: 2}},
	} {
		n := newNode(0)
		if passTo(n, cause, 100, 3*time.Second, endsNone); n.worker(1).conns != 100 {
			t.Errorf("%s, and it has kept %d", name, n.worker(1).conns)
		}
	}
}

func reachesBoth(w WorkerID) Backends {
	return Backends{Worker: w, Checked: true, Reached: true, RoutesReached: 1 | 2}
}

func TestAWorkerThatReachesTheSameBackendsRelievesACrowdedOne(t *testing.T) {
	n := newNode(0)
	if passTo(n, events{isCrowded, reachesBoth(1), reachesBoth(2)}, 100, 10*time.Second, endsNone); n.worker(2).conns < 45 {
		t.Errorf("it was given %d", n.worker(2).conns)
	}
}

type events []Event

func (all events) apply(n *Node) {
	for _, ev := range all {
		ev.apply(n)
	}
}

func TestACrowdedWorkerGivesNoMoreToOneThatHasCutAClientOff(t *testing.T) {
	n := newNode(0)
	third := events{isCrowded, Joined{Worker: 3, Process: 3, Port: vip.Port(), Capacity: 1 << 16}, Ready{Worker: 3}}
	lost, reported := passTo(n, third, 400, 10*time.Second, func(SocketID) bool { return true })
	if lost != 1 || reported != 0 || n.worker(3).conns < 190 {
		t.Errorf("it has lost %d, was told of %d, and has given %d to a sound one", lost, reported, n.worker(3).conns)
	}
}

func TestAReliefHurriesNoHandshakeAndSparesNoLaterRetirementItsTrial(t *testing.T) {
	n := newNode(0)
	passTo(n, isCrowded, 400, 10*time.Second, endsNone)
	n.Step(n.now, Retiring{Worker: 1})
	if y := only[Yield](t, n.Step(n.now, Tick{})); len(y.Groups) != 1 || y.Urgency != Exiting {
		t.Errorf("it begins with %+v", y)
	}
	n = newNode(0)
	passTo(n, isCrowded, 400, 0, endsNone)
	if y := only[Yield](t, n.Step(0, Tick{})); y.Urgency != Crowding || y.ToDump() {
		t.Errorf("it begins with %+v", y)
	}
}

func TestASocketThatIsDeclinedWaitsForTheRestAndIsThenAskedForAgain(t *testing.T) {
	n := newNode(0)
	passTo(n, isCrowded, 4, 0, endsNone)
	var asked []SocketID
	for now := time.Duration(0); now < 2*reliefInterval; now += sweepInterval {
		if actions := n.Step(now, Tick{}); has[Yield](actions) {
			l := only[Yield](t, actions).Groups[0].Loan
			asked = append(asked, l.Socket)
			n.Step(now, Answered{Loan: l, Declined: reason.Busy.Because("it is dialling")})
		}
	}
	if slices.Sort(asked); !slices.Equal(asked, []SocketID{1, 1, 2, 2, 3, 3, 4, 4}) || n.sockets[1].tries > 0 {
		t.Errorf("it asked for %v, and counts %d tries of the first", asked, n.sockets[1].tries)
	}
}
