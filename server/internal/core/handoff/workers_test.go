package handoff

import (
	"net/netip"
	"slices"
	"testing"
)

func TestAWorkerThatHasStoppedIsPassedOverUntilItAnswers(t *testing.T) {
	n := newNode(0)
	n.Step(0, Joined{Worker: 2, Process: 2, Port: vip.Port(), Capacity: 100})
	n.Step(0, Ready{Worker: 2})
	var id ID
	arrive := func(i int) Loan {
		flow := nthFlow(i)
		id = offer(n, n.layout.Bucket(flow), 1).(Admit).Handoff
		answer(n, id, Prepare{Conns: []Conn{{Flow: flow, Epoch: 1}}})
		return n.Step(0, Restored{Handoff: id, Results: []Result{{Socket: SocketID(i)}}})[0].(Adopt).Groups[0].Loan
	}
	first := arrive(1)
	n.target(id).vote() // as at its deadline
	second := arrive(2)
	n.Step(0, Answered{Loan: first})
	if third := arrive(3); first.Worker != 1 || second.Worker != 2 || third.Worker != 1 {
		t.Errorf("they went to workers %d, %d and %d", first.Worker, second.Worker, third.Worker)
	}
}

func TestAHandoffWakesOneProcessForAllItsPorts(t *testing.T) {
	n := newNode(0)
	for id := range 4 {
		n.Step(0, Joined{Worker: WorkerID(10 + id), Process: 10 + id/2, Port: uint16(80 + id%2), Capacity: 3})
		n.Step(0, Ready{WorkerID(10 + id)})
	}
	p := picker{Node: n}
	var got []int
	for _, port := range []uint16{80, 81, 80, 81} {
		w := p.next(kind{service: netip.AddrPortFrom(theFlow.Service.Addr(), port)}, 1)
		w.count(0, 1)
		got = append(got, w.process.id)
	}
	if want := []int{10, 10, 10, 11}; !slices.Equal(got, want) {
		t.Errorf("the sockets went to processes %v, not %v", got, want)
	}
}

func TestWhatAnOldLinkSaidCostsNoWorkerItsSocket(t *testing.T) {
	n := newNode(0)
	n.own(n.bucketOf(theFlow), 1)
	join := func(id WorkerID, process int, beacon string) {
		n.Step(0, Joined{Worker: id, Process: process, Port: vip.Port(), Capacity: 100, Beacon: beacon})
	}
	join(2, 2, "giver")
	n.Step(0, Opened{Worker: 2, Socket: 7, Flow: theFlow})
	n.Step(0, Ready{Worker: 2})
	join(3, 2, "giver") // it has passed the socket on, and the end of its old link is late
	join(4, 4, "taker")
	n.Step(0, Opened{Worker: 4, Socket: 7, Flow: theFlow})

	var resumed bool
	for _, e := range []Event{Suspended{Loan: Loan{Handoff: 9, Worker: 4, Socket: 7}}, Ready{Worker: 4}, Tick{}, Left{Worker: 2}, Tick{}} {
		for _, action := range n.Step(0, e) {
			switch action.(type) {
			case Release:
				t.Fatalf("after %T it had the only copy closed", e)
			case Resume:
				resumed = true
			}
		}
	}
	if !resumed {
		t.Error("the socket stays suspended")
	}
}
