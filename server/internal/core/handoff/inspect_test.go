package handoff

import (
	"testing"
	"time"
)

func TestAConnectionThatWasJustClosedIsNoBlockerInADryRun(t *testing.T) {
	n, _ := owner()
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
	if inv := n.Inventory(); inv.ByPort[theFlow.Service.Port()] != 1 || inv.Unattended != 0 {
		t.Fatalf("while it is served: %+v", inv)
	}
	n.Step(0, Closed{Worker: 1, Socket: 1})
	if n.Inventory().Unattended > 0 {
		t.Errorf("it counts as a socket that no worker answers for")
	}
}

func TestADryRunNamesOnlyTheSocketsThatWouldHoldUpADrain(t *testing.T) {
	opened, closed := Opened{Worker: 1, Socket: 1, Flow: theFlow}, Closed{Worker: 1, Socket: 1}
	open, spent := Observed{[]Observation{{Flow: theFlow, State: Open}}}, Observed{[]Observation{{Flow: theFlow, State: Open, Spent: true}}}
	for name, c := range map[string]struct {
		events       []Event
		atOnce, then int
	}{
		"closed, with bytes to deliver":        {[]Event{opened, closed, open}, 0, 1},
		"closed, and its client has not":       {[]Event{opened, closed, spent}, 0, 0},
		"waiting to be accepted":               {[]Event{Handshake{Flow: theFlow}, open}, 0, 1},
		"its worker has lost its link":         {[]Event{Handshake{Flow: theFlow}, open, opened, Left{Worker: 1}}, 1, 1},
		"its worker died with nothing to send": {[]Event{opened, Left{Worker: 1}, spent}, 0, 0},
		"found by a new agent":                 {[]Event{open}, 1, 1},
	} {
		n, _ := owner()
		for _, ev := range c.events {
			n.Step(0, ev)
		}
		atOnce := n.Inventory().Unattended
		n.Step(time.Minute, Tick{})
		if then := n.Inventory().Unattended; atOnce != c.atOnce || then != c.then {
			t.Errorf("%s: it counts %d at once, and %d after a minute", name, atOnce, then)
		}
	}
}
