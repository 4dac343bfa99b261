package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

var stillHalfOpen = Observed{Observations: []Observation{{Flow: theFlow, State: HalfOpen}}}

func TestADrainWaitsForAHandshakeThatNoOwnerCouldFinish(t *testing.T) {
	for name, arrange := range map[string]func(*Node){
		"an open port":                   func(n *Node) { n.workers, n.openPorts = nil, []uint16{vip.Port()} },
		"a server that has not opted in": func(n *Node) { n.workers[0].stationary = true },
		"a worker that has yet to link":  func(n *Node) { n.workers, n.relinkBy = nil, time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			n := leaveUnfinished()
			arrange(n)
			if p := prepareFollowUp(n, time.Second, 1); len(p.Openings) > 0 || len(p.Stragglers) != 1 {
				t.Fatalf("the owner gets %+v", p)
			}
			n.Step(n.now, from(there, 7, Vote{}))
			n.Step(n.now, from(there, 7, Ack{}))
			for now := time.Second; now < 3*handshakeTimeout; now += recallInterval {
				n.lookedAt = now
				if recallAll(n, now); has[Destroy](n.Step(now, stillHalfOpen)) {
					t.Fatalf("it is ended after %v, though its client may be connected", now)
				}
			}
			if n.Step(n.now, Admission{Draining: true, Limited: true, Evicting: true}); !has[Destroy](n.Step(n.now, stillHalfOpen)) {
				t.Error("it holds up a drain that may evict")
			}
		})
	}
}

func TestAWorkersHandshakeMovesThoughItsPortIsOpenOrItHasCrashed(t *testing.T) {
	for name, arrange := range map[string]func(*Node){
		"open":    func(n *Node) { n.openPorts = []uint16{vip.Port()} },
		"crashed": func(n *Node) { n.workers = nil },
	} {
		n := leaveUnfinished()
		if arrange(n); len(prepareFollowUp(n, time.Second, 1).Openings) != 1 {
			t.Errorf("%s: it stays", name)
		}
	}
}

func TestAnOwnerRefusesAHandshakeThatItCouldNotFinish(t *testing.T) {
	n := leaveUnfinished()
	n.Step(time.Second, stillHalfOpen)
	offer := bodies[Offer](n.Step(time.Second, Tick{}))[0]
	refusal := func(arrange func(*Node)) reason.Reason {
		target, b := owner()
		target.sendAway(b.entryOrNew(theFlow), there.Addr)
		arrange(target)
		refuse, _ := answer(target, 1, offer).(Refuse)
		return refuse.Reason
	}
	if why := refusal(func(*Node) {}); why.Given() {
		t.Errorf("with a worker: %v", why)
	}
	if why := refusal(func(n *Node) { n.workers[0].port++ }); why.Code != reason.NoWorker {
		t.Errorf("with only another service: %v", why)
	}
	if why := refusal(func(n *Node) { n.workers[0].stationary = true }); why.Code != reason.NotOptedIn {
		t.Errorf("with a server that has not opted in: %v", why)
	}
}

func TestAHandshakeStaysOutOfAFollowUpThatWasOfferedWithoutIt(t *testing.T) {
	n := leaveUnfinished()
	if len(bodies[Offer](n.Step(finishingFor-1, Tick{}))) != 1 {
		t.Fatal("the Recall was not answered")
	}
	if p := prepareFollowUp(n, finishingFor, 1); len(p.Openings) > 0 {
		t.Error("the owner had no chance to refuse it")
	}
}
