package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// The gate answers a SYN after the agent last read its notes, and before the agent has fenced the tuple.
func TestAVerdictSparesAHandshakeThatBeginsAsItIsCarriedOut(t *testing.T) {
	n, b := owner()
	n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: TimeWait}}})
	n.pin(b.entry(theFlow))
	n.forward(b, there.Addr, 6)
	step(n, 0, TimeWait, from(there, 1, List{Claim: b.claim()}))
	verdict := from(there, 2, List{Claim: b.claim(), Superseded: []steering.Flow{theFlow}})
	step(n, time.Millisecond, TimeWait, verdict) // the kernel is asked just before the SYN
	step(n, 2*time.Millisecond, HalfOpen, Handshake{Flow: theFlow, At: time.Millisecond})
	if e := b.entry(theFlow); e == nil || !e.pinned() {
		t.Error("the verdict on a TIME_WAIT has cut off a handshake, whose client may be connected")
	}
}

// The follow-up has frozen the tuple as one that has ended, before the worker's report is read.
func TestALateCookieThatComesBackAsAFollowUpBeginsKeepsItsConnection(t *testing.T) {
	n, b := owner()
	n.Step(0, Handshake{Flow: theFlow, Cookie: true})
	leaveAll(n)
	n.Step(0, Admission{})
	const now = 2 * handshakeTimeout
	step(n, now, NoSocket, Tick{})
	n.Step(now, Tick{})
	n.Step(now, from(there, n.sources[0].id, Admit{Handoff: 7}))
	if e := b.entry(theFlow); e.route.Kind != steering.InHandoff {
		t.Fatalf("its route is %+v", e.route)
	}
	if n.Step(now, Opened{Worker: 1, Socket: 1, Flow: theFlow}); b.entry(theFlow).state != served {
		t.Error("the follow-up says that it has ended, and its client is reset")
	}
}

// Its worker has yet to accept it, so only the kernel knows.
func TestAFollowUpAsksTheKernelAboutACookieThatItHasGivenUp(t *testing.T) {
	for kernel, stays := range map[KernelState]bool{Open: true, NoSocket: false} {
		n, _ := owner()
		n.Step(0, Handshake{Flow: theFlow, Cookie: true})
		leaveAll(n)
		n.Step(0, Admission{})
		const now = 2 * handshakeTimeout
		step(n, now, NoSocket, Tick{})
		n.Step(now, Tick{})
		s := n.sources[0]
		n.Step(now, from(there, s.id, Admit{Handoff: 7}))
		step(n, now, kernel, Flushed{7})
		n.Step(now, Dumped{Handoff: 7})
		if named := slices.ContainsFunc(s.prepare().Stragglers, func(s Straggler) bool { return s.Flow == theFlow }); named != stays {
			t.Errorf("the kernel says %v, and the follow-up names it: %t", kernel, named)
		}
	}
}

func TestAVerdictIsCarriedOutOnlyUnderASeal(t *testing.T) {
	n, b := owner()
	n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: TimeWait}}})
	n.pin(b.entry(theFlow))
	n.forward(b, there.Addr, 6)
	step(n, 0, TimeWait, from(there, 1, List{Claim: b.claim()}))
	verdict := List{Claim: b.claim(), Superseded: []steering.Flow{theFlow}}
	const later = 2 * time.Second // when the first seal has lapsed
	for i, now := range []time.Duration{0, later} {
		step(n, now, TimeWait, from(there, ID(2+i), verdict))
		if e := b.entry(theFlow); e == nil || !e.route.IsSealed(now) || e.route.IsSealed(now+later) {
			t.Fatalf("at %v it is not sealed for a moment: %+v", now, e)
		}
	}
	if step(n, later, TimeWait, from(there, 4, verdict)); b.entry(theFlow) != nil {
		t.Error("it outlived a verdict under a seal")
	}
}

// The agent stops at each point of a verdict in turn. A SYN comes just before it goes on, if the gate then takes one.
func TestAVerdictSparesAHandshakeHoweverLongItsAgentIsPaused(t *testing.T) {
	for _, pause := range []time.Duration{0, 900 * time.Millisecond, time.Minute} {
		for pausedAt := range 6 {
			n, b := owner()
			n.Step(0, Observed{Observations: []Observation{{Flow: theFlow, State: TimeWait}}})
			n.pin(b.entry(theFlow))
			n.forward(b, there.Addr, 6)
			step(n, 0, TimeWait, from(there, 1, List{Claim: b.claim()}))
			verdict := List{Claim: b.claim(), Superseded: []steering.Flow{theFlow}}
			step(n, 0, TimeWait, from(there, 2, verdict))

			now, gate, fenced, answered := 1200*time.Millisecond, b.entry(theFlow).route, false, false
			actions := n.Step(now, from(there, 3, verdict))
			for i := 0; i < len(actions); i++ {
				if i == pausedAt {
					now += pause
					answered = gate.Kind == steering.Local && !gate.IsSealed(now)
				}
				switch a := actions[i].(type) {
				case SetFlow:
					gate, fenced = a.Route, fenced || a.Route.Kind == steering.Forward
				case Look: // a cookie has no socket
					actions = append(actions, n.Step(now, Observed{Observations: []Observation{{Flow: theFlow}}})...)
				}
			}
			if answered && fenced || pause == 0 && !fenced {
				t.Errorf("paused for %v at action %d: a SYN was answered = %t, and the tuple given up = %t", pause, pausedAt, answered, fenced)
			}
			// The owner has changed its mind.
			step(n, now, TimeWait, from(there, 4, List{Claim: b.claim()}))
			if e := b.entry(theFlow); e != nil && e.route.IsSealed(now+2*time.Second) {
				t.Errorf("paused for %v at action %d: the tuple stays sealed", pause, pausedAt)
			}
		}
	}
}

func TestASealThatACrashLeftHeldEndsWithTheNextList(t *testing.T) {
	old, b := owner()
	old.forward(b, there.Addr, 6)
	n, _ := Recover(Config{Self: old.self, Layout: old.layout}, time.Minute, Leftovers{
		Buckets: map[steering.Bucket]steering.Route{b.id: b.route},
		Flows:   map[steering.Flow]steering.Route{theFlow: steering.Sealed(heldSeal)},
		Sockets: []Observation{{Flow: theFlow, State: Open}},
	})
	step(n, time.Minute, Open, from(there, 1, List{Claim: b.claim()}))
	if r := n.bucket(b.id).entry(theFlow).route; r.Kind != steering.Local || r.IsSealed(time.Minute+verdictSeal) {
		t.Errorf("its route is %+v", r)
	}
}
