package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// arrive commits a handoff of socket 1 to a new node.
func arrive(t *testing.T) *Node {
	n, _ := withEgress(3)
	o := Offer{Claims: []steering.Claim{{Epoch: 6}}}
	id := only[Message](t, hear(n, 1, o)).Body.(Admit).Handoff
	hear(n, id, Prepare{Conns: []Conn{{Flow: theFlow, Epoch: 1}}})
	n.Step(0, Answered{Loan: onlyGroup[Adopt](t, n.Step(0, Restored{Handoff: id, Results: []Result{{Socket: 1}}})).Loan})
	hear(n, id, Decision{Commit: true})
	if has[Poll](n.Step(0, Tick{})) {
		t.Fatal("its poll could overtake the verdict")
	}
	n.Step(0, Settled{id})
	return n
}

func receiptsIn(actions []Action) (all []Receipt) {
	for _, a := range actions {
		if m, ok := a.(Message); ok {
			if r, ok := m.Body.(Receipt); ok {
				all = append(all, r)
			}
		}
	}
	return all
}

func TestAHandoffHasOneReceiptOnceItsWorkerHasSaid(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile Event
		want      Receipt
	}{
		"served":           {Tick{}, Receipt{Served: 1}},
		"its client left":  {Closed{1, 1}, Receipt{Served: 1}},
		"abandoned":        {Abandoned{Worker: 1, Socket: 1, Arrived: true}, Receipt{Ended: 1}},
		"its worker exits": {Left{Worker: 1}, Receipt{Ended: 1}},
	} {
		n := arrive(t)
		poll := only[Poll](t, n.Step(0, Tick{}))
		got := receiptsIn(n.Step(0, Answered{Loan: Loan{Handoff: poll.ID, Worker: 1}, Resuming: 1}))
		poll = only[Poll](t, n.Step(0, Tick{}))
		for _, ev := range []Event{c.meanwhile, Survivors{}, Answered{Loan: Loan{Handoff: poll.ID, Worker: 1}}, Tick{}, Tick{}} {
			got = append(got, receiptsIn(n.Step(0, ev))...)
		}
		if len(got) != 1 {
			t.Fatalf("%s: it sent %+v", name, got)
		}
		if c.want.Why = got[0].Why; got[0] != c.want || c.want.Why.Given() != (c.want.Served == 0) {
			t.Errorf("%s: it sent %+v", name, got[0])
		}
	}
}

func TestAWorkerThatStopsBeforeItsReceiptIsInDoubt(t *testing.T) {
	n := arrive(t)
	n.Step(0, Answered{Loan: Loan{Handoff: only[Poll](t, n.Step(0, Tick{})).ID, Worker: 1}, Resuming: 1})
	n.Step(0, Tick{})
	n.Step(time.Second, Tick{})
	if why, _ := n.LastInDoubt(there.Addr); !why.Given() {
		t.Error("its first answer was taken for a receipt")
	}
}

// depart commits a handoff of socket 1 from a new node.
func depart(t *testing.T, admit Admit) *Node {
	return departAs(t, admit, Answered{Loan: Loan{7, 1, 1}})
}

func departAs(t *testing.T, admit Admit, yielded Answered) *Node {
	n, b := dialer(3)
	hear(n, offered(n, b), admit)
	n.Step(0, yielded)
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7, Results: []Result{{Socket: 1}}})
	if d := only[Decided](t, hear(n, 7, Vote{})); d.Moved != 1 {
		t.Fatalf("it decided %+v", d)
	}
	return n
}

// passed says that a handoff's trial is over, and that nothing has ended.
func passed(id ID, conns int) Stated {
	f := Finding{ID: id, Known: true, TakenUp: true, Final: true, Counts: []Count{{Port: vip.Port(), Conns: conns}}}
	return Stated{there.Addr, Statement{Incarnation: there.Incarnation, Findings: []Finding{f}}}
}

func TestASourceKeepsAnAccountOfItsReceipts(t *testing.T) {
	n := depart(t, Admit{Handoff: 7})
	expect := func(when string, want Account) {
		t.Helper()
		if got := n.Accounts()[there.Addr]; got != want {
			t.Errorf("%s: %+v", when, got)
		}
	}
	expect("committed", Account{Window: Window{Awaited: 1}, Unconfirmed: 1, Unanswered: 1})
	hear(n, 7, Ack{})
	n.Step(ReceiptTimeout, Tick{})
	expect("overdue", Account{Unconfirmed: 1, Unanswered: 1})
	hear(n, 7, Receipt{Served: 1})
	hear(n, 7, Receipt{Served: 1})
	expect("served", Account{Window: Window{Served: 1}, Watched: 1, OnTrial: 1, TrialLeft: trialTime})
	n.Step(ReceiptTimeout, passed(7, 1))
	expect("after its trial", Account{Window: Window{Served: 1}})
	n.Step(ReceiptTimeout, OpenAccounts{})
	expect("in the next operation", Account{})
}

func TestAConnectionThatWasClosedBeforeItMovedIsNoTrialOfItsTarget(t *testing.T) {
	for _, alone := range []bool{false, true} {
		n := departAs(t, Admit{Handoff: 7}, Answered{Loan: Loan{7, 1, 1}, Finished: true})
		hear(n, 7, Receipt{Served: 1})
		if room := n.Accounts()[there.Addr].Room(); room != 1 {
			t.Fatalf("there is room for %d to follow it", room)
		}
		want := 1 + widening // or thousands such would go one by one
		if !alone {
			n.accountWith(there.Addr).expect(0, &record{id: 8, conns: 1})
			hear(n, 8, Receipt{Served: 1})
			want = 0
		}
		if n.Step(trialTime, passed(7, 1)); n.Accounts()[there.Addr].Room() != want {
			t.Errorf("alone = %t, and after its trial the account is %+v", alone, n.Accounts()[there.Addr])
		}
	}
}

func TestStragglersFollowOnlyWithinTheWindow(t *testing.T) {
	const count = 20
	for name, c := range map[string]struct {
		event Event
		want  int
	}{
		"no receipt yet":  {Tick{}, 0},
		"one is on trial": {from(there, 1, Receipt{Served: 1}), 0},
		"one was served":  {passed(1, 1), 1 + widening},
		"one has ended":   {from(there, 1, Receipt{Ended: 1}), 0},
		"out of time":     {WaiveReceipts{}, count},
	} {
		n, b := withEgress(3)
		n.own(b, 5)
		for i := range count {
			n.Step(0, Opened{Worker: 1, Socket: SocketID(i + 1), Flow: nthFlow(i + 1)})
			n.pin(b.entry(nthFlow(i + 1)))
		}
		n.forward(b, there.Addr, 6)
		n.accountWith(there.Addr).expect(0, &record{id: 1, conns: 1})
		n.Step(0, c.event)
		n.followUp(b)
		offered := 0
		for _, s := range n.sources {
			offered += totalConns(s.reminder.Body.(Offer).Demand)
		}
		if offered != c.want {
			t.Errorf("%s: it offers %d, not %d", name, offered, c.want)
		}
	}
}

// retireTo has worker 1 retire for so long, to one that ends the connections for which ends is true. It returns how many that ended, and said so.
func retireTo(n *Node, clients int, period time.Duration, ends func(SocketID) bool) (lost, reported int) {
	return passTo(n, Retiring{Worker: 1}, clients, period, ends)
}

// passTo is retireTo, for any cause.
func passTo(n *Node, cause Event, clients int, period time.Duration, ends func(SocketID) bool) (lost, reported int) {
	for i := range clients {
		n.own(n.bucketOf(nthFlow(i+1)), 5)
		n.Step(0, Opened{Worker: 1, Socket: SocketID(i + 1), Flow: nthFlow(i + 1)})
	}
	n.Step(0, Joined{Worker: 2, Process: 2, Port: vip.Port(), Capacity: 1 << 16})
	n.Step(0, Ready{Worker: 2})
	n.Step(0, cause)
	for now := time.Duration(0); now < period; now += briskTick {
		for actions := slices.Clone(n.Step(now, Tick{})); len(actions) > 0; actions = actions[1:] {
			answer := func(ev Event) { actions = append(actions, n.Step(now, ev)...) }
			switch a := actions[0].(type) {
			case Yield:
				for _, g := range a.Groups {
					answer(Answered{Loan: g.Loan})
				}
			case Adopt:
				for _, g := range a.Groups {
					answer(Answered{Loan: g.Loan})
				}
			case Poll:
				answer(Answered{Loan: Loan{Handoff: a.ID, Worker: a.Worker}})
			case Release:
				answer(Settled{a.Handoff})
			case Resume:
				for _, v := range a.Verdicts {
					if v.Worker == 2 && ends(v.Socket) {
						lost++
						answer(Abandoned{Worker: 2, Socket: v.Socket, Arrived: true})
					}
				}
				answer(Settled{a.Handoff})
			case PassReceipt:
				reported += a.Receipt.Ended
			}
		}
	}
	return lost, reported
}

func TestARetiringWorkerStopsFeedingOneThatCutsMostClientsOff(t *testing.T) {
	const clients = 4000
	var n *Node
	for name, c := range map[string]struct {
		ends           func(SocketID) bool
		mostLost, kept int
	}{
		"all are cut off":   {func(SocketID) bool { return true }, 15, clients - 15},
		"one in three is":   {func(id SocketID) bool { return id%3 == 0 }, clients / 3, 0},
		"a fault that ends": {func(SocketID) bool { return n.now < time.Second/2 }, 5, 0},
	} {
		n = newNode(0)
		lost, reported := retireTo(n, clients, 10*time.Second, c.ends)
		if kept := n.worker(1).conns; lost == 0 || lost > c.mostLost || reported != lost || kept < c.kept || c.kept == 0 && kept > 0 {
			t.Errorf("%s: it has kept %d and lost %d, and was told of %d", name, kept, lost, reported)
		}
	}
}

func TestATargetOwesAnAnswerForACommitThatItNeverAcknowledged(t *testing.T) {
	n := depart(t, Admit{Handoff: 7})
	n.Step(receiptMemory+time.Second, Tick{})
	if got := n.Accounts()[there.Addr]; got.Unanswered != 1 {
		t.Errorf("once the record is forgotten, its account is %+v", got)
	}
}
