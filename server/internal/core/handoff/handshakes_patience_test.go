package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

var (
	noLimit   = Admission{Draining: true}
	limited   = Admission{Draining: true, Limited: true}
	outOfTime = Admission{Draining: true, Limited: true, OutOfTime: true}
)

// endedAt returns when a drain ends theFlow's handshake, which cannot move, as in a flood.
func endedAt(n *Node, kernel KernelState) (now time.Duration) {
	for now = time.Second; now < time.Hour; now += time.Second {
		recallAll(n, now)
		if has[Destroy](n.Step(now, Observed{Observations: []Observation{{Flow: theFlow, State: kernel}}})) {
			break
		}
	}
	return now
}

// A cut beyond the fronts may be losing the client's ACKs, and no gateway or front can see it.
func TestADrainGivesUpAHandshakeOnlyIfItHasALimitAndCountsIt(t *testing.T) {
	for name, c := range map[string]struct {
		terms   Admission
		kernel  KernelState
		open    bool // its port is
		at      time.Duration
		counted int
	}{
		"a cookie, with no limit":         {noLimit, NoSocket, false, cookieLife, 0},
		"a cookie, with one":              {limited, NoSocket, false, handshakeTimeout, 1},
		"a cookie, out of time":           {outOfTime, NoSocket, false, time.Second, 1},
		"an open port's, with no limit":   {noLimit, NoSocket, true, cookieLife, 0},
		"an open port's, with one":        {limited, NoSocket, true, handshakeTimeout, 1},
		"a socket that SYNs keep alive":   {noLimit, HalfOpen, false, handshakeTimeout + halfOpenLife, 1},
		"a socket, with a limit":          {limited, HalfOpen, false, handshakeTimeout, 1},
		"an open port's socket, too late": {outOfTime, HalfOpen, true, time.Second, 1},
	} {
		n, _ := owner()
		if c.open {
			n.openPorts = []uint16{theFlow.Service.Port()}
		}
		n.Step(0, Handshake{Flow: theFlow, Cookie: c.kernel == NoSocket})
		leaveAll(n)
		n.Step(0, c.terms)
		if at := endedAt(n, c.kernel); at != c.at || n.Status().GivenUp != c.counted {
			t.Errorf("%s: it is ended after %v, and %d are counted", name, at, n.Status().GivenUp)
		}
	}
}

// leaveAfterForgetting has theFlow's cookie go unanswered, and its bucket leave in a drain at 20 s.
func leaveAfterForgetting(terms Admission) (*Node, *bucket, []Action) {
	const now = 2 * handshakeTimeout
	n, b := owner()
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	n.Step(handshakeTimeout, Observed{Observations: []Observation{{Flow: theFlow}}})
	actions := n.Step(now, terms)
	for _, ev := range []Event{admitAt(n, now, b), Listed{}, Flushed{7}, Dumped{Handoff: 7}, from(there, 7, Vote{}), from(there, 7, Ack{})} {
		actions = append(actions, n.Step(now, ev)...)
	}
	return n, b, actions
}

func TestADrainWithNoLimitAwaitsACookieThatWasForgottenBeforeItBegan(t *testing.T) {
	const soon = 3 * handshakeTimeout
	for name, c := range map[string]struct {
		meanwhile []Event
		until     time.Duration
		counted   int
	}{
		"until it dies":          {nil, cookieLife, 0},
		"until it finishes":      {[]Event{Handshake{Flow: theFlow, Cookie: true}}, soon, 0},
		"until there is a limit": {[]Event{limited}, soon, 1},
	} {
		n, b, actions := leaveAfterForgetting(noLimit)
		if waits := actionsOf[AwaitLatecomers](actions); len(waits) != 1 || waits[0].Until != cookieLife {
			t.Fatalf("the gate is not told to wait: %+v", actions)
		}
		if askList(n, c.until-1, there, b.id, 6); !b.awaiting {
			t.Errorf("%s: the wait ends too soon", name)
		}
		for _, ev := range c.meanwhile {
			n.Step(c.until, ev)
		}
		if askList(n, c.until, there, b.id, 6); b.awaiting || n.Status().GivenUp != c.counted {
			t.Errorf("%s: awaiting is %v, and %d are counted", name, b.awaiting, n.Status().GivenUp)
		}
	}
}

func TestADrainWithALimitCountsTheCookiesThatItDoesNotAwait(t *testing.T) {
	if n, b, _ := leaveAfterForgetting(limited); b.awaiting || n.Status().GivenUp != 1 {
		t.Errorf("awaiting is %v, and %d are counted", b.awaiting, n.Status().GivenUp)
	}
}

func TestANewAgentGoesOnWithAPatientWaitForLatecomers(t *testing.T) {
	for terms, until := range map[Admission]time.Duration{noLimit: halfOpenLife, limited: handshakeTimeout, outOfTime: 0} {
		n, b := owner()
		n.resumeAwaiting(map[steering.Bucket]time.Duration{b.id: halfOpenLife})
		if n.Step(0, terms); n.awaitedUntil(b) != until {
			t.Errorf("with %+v it waits until %v", terms, n.awaitedUntil(b))
		}
	}
}

func TestAFloodsForgottenHandshakesAreCountedInBoundedRoom(t *testing.T) {
	var f forgottenHandshakes
	for i := range 1000 {
		f.add(0, nthFlow(i), cookieLife)
	}
	if len(f.named) > maxNamedForgotten || f.count(cookieLife-1) != 1000 || f.count(cookieLife) != 0 || f.until() != cookieLife {
		t.Errorf("%+v", f)
	}
}
