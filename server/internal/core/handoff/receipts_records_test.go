package handoff

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// audit asks a target about its one delivery.
func audit(n *Node, now time.Duration, q Question) Finding {
	a := &Audit{Source: there.Addr, Questions: Questions{Handoffs: []Question{q}}}
	n.Step(now, a)
	return a.Statement.Findings[0]
}

// answerPoll lets a target poll its worker, and returns the receipts that it then sends.
func answerPoll(t *testing.T, n *Node, now time.Duration, a Answered) []Receipt {
	t.Helper()
	a.Loan = Loan{Handoff: only[Poll](t, n.Step(now, Tick{})).ID, Worker: 1}
	return receiptsIn(n.Step(now, a))
}

func TestNoTimerTakesAConnectionUp(t *testing.T) {
	n := arrive(t)
	for now := time.Second; now < time.Minute; now += time.Second {
		if sent := answerPoll(t, n, now, Answered{Resuming: 1}); len(sent) > 0 {
			t.Fatalf("after %v it sent %+v", now, sent)
		}
	}
}

func TestATargetWatchesWhatItsWorkerHasTakenUp(t *testing.T) {
	const soon, late = trialTime / 2, 2 * trialTime
	goodbye, exit := []Event{Closing{1, 1, true}, Closed{1, 1}}, []Event{Left{Worker: 1}, Survivors{}}
	for name, c := range map[string]struct {
		waiting int
		at      time.Duration
		events  []Event
		want    Count
	}{
		"it says goodbye":           {0, soon, goodbye, Count{Dropped: 1}},
		"it does so later":          {0, late, goodbye, Count{}},
		"it has only waited so far": {1, late, goodbye, Count{Dropped: 1}},
		"its client left":           {0, soon, []Event{Closing{1, 1, false}, Closed{1, 1}}, Count{}},
		"it exits":                  {0, soon, exit, Count{Ended: 1}},
		"it exits later":            {0, late, exit, Count{}},
		"it closes, and then fails": {0, soon, append(goodbye[:2:2], Abandoned{1, 1, true}), Count{Ended: 1}},
		"it only loses its link":    {0, soon, []Event{Left{Worker: 1}, Joined{Worker: 2, Port: vip.Port()}, Ready{2}, Survivors{}}, Count{}},
	} {
		n := arrive(t)
		q := Question{ID: n.delivered.all[0].id}
		if answerPoll(t, n, 0, Answered{Waiting: c.waiting}); audit(n, 0, q).Final {
			t.Fatalf("%s: it had no trial", name)
		}
		for _, ev := range c.events {
			n.Step(c.at, ev)
		}
		c.want.Port, c.want.Conns = vip.Port(), 1
		if f := audit(n, LongestTrial, q); !f.Final || !slices.Equal(f.Counts, []Count{c.want}) {
			t.Errorf("%s: it found %+v", name, f)
		}
	}
}

// askTarget has a source put its questions to a target, and returns its account.
func askTarget(source, target *Node, now time.Duration, absent bool) Account {
	a := &Audit{Source: here.Addr, Questions: source.Questions(there.Addr), Absent: absent}
	target.Step(now, a)
	source.Step(now, Stated{there.Addr, a.Statement})
	return source.Accounts()[there.Addr]
}

func TestANewAgentAnswersOnlyForWhatItsWorkersHold(t *testing.T) {
	for _, held := range []bool{true, false} {
		source := depart(t, Admit{Handoff: 7})
		target, b := withEgress(3)
		target.self = there
		target.own(b, 6)
		for _, absent := range []bool{false, true} { // the first question has no flows
			if a := askTarget(source, target, 0, absent); a.Unanswered != 1 || a.Ended > 0 {
				t.Fatalf("from a blank answer it concludes %+v", a)
			}
		}
		if held {
			target.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
			askTarget(source, target, 0, false)
			answerPoll(t, target, 0, Answered{})
		}
		if a := askTarget(source, target, trialTime, false); a.Unanswered+a.OnTrial > 0 || (a.Ended == 0) != held {
			t.Errorf("held = %t, and it concludes %+v", held, a)
		}
	}
}

func TestAFewClientsThatLeaveWhileAnAgentIsAwayBarNobody(t *testing.T) {
	for _, c := range []struct {
		conns, missing int
		fails, bars    bool
	}{{8, 1, false, false}, {1, 1, true, false}, {8, 8, true, true}, {60, 30, true, true}} {
		n := newNode(0)
		n.accountWith(there.Addr).expect(0, &record{id: 7, conns: c.conns})
		stated := passed(7, c.conns)
		stated.Findings[0].Counts[0].Missing = c.missing
		if n.Step(0, stated); (n.Accounts()[there.Addr].Ended > 0) != c.fails || n.Barred(there.Addr).Given() != c.bars {
			t.Errorf("%+v: it concludes %+v, and the bar is %q", c, n.Accounts()[there.Addr], n.Barred(there.Addr).Text)
		}
	}
}

func TestASourceAsksUntilItIsAnswered(t *testing.T) {
	n := depart(t, Admit{Handoff: 7})
	for now := time.Second; now < time.Minute; now += 10 * time.Second {
		if q := only[Ask](t, n.Step(now, Tick{})); len(q.Handoffs) != 1 || q.Handoffs[0].ID != 7 {
			t.Fatalf("it asks %+v", q)
		}
	}
	if n.Step(time.Minute, passed(7, 1)); has[Ask](n.Step(time.Minute+10*time.Second, Tick{})) {
		t.Error("it asks again")
	}
}

func TestLaterHandoffsAreWatchedTooThoughTheyHoldNothingUp(t *testing.T) {
	n := depart(t, Admit{Handoff: 7})
	n.Step(0, passed(7, 1))
	n.accountWith(there.Addr).expect(0, &record{id: 8, conns: 5, retirees: n.workers})
	hear(n, 8, Receipt{Served: 5})
	if a := n.Accounts()[there.Addr]; a.Watched != 5 || a.Room() <= 0 || has[PassReceipt](n.Step(0, Tick{})) {
		t.Errorf("its account is %+v, or it has told a retiring worker too soon", a)
	}
	if !has[PassReceipt](n.Step(trialTime, passed(8, 5))) {
		t.Error("that worker is never told")
	}
}

// withTurnover returns a source of 1,000 connections. In each of ten seconds, so many have ended after lasting that long.
func withTurnover(each int, lasting time.Duration) *Node {
	n, b := withEgress(3)
	n.own(b, 5)
	next := 0
	open := func(at time.Duration) {
		next++
		n.Step(at, Opened{Worker: 1, Socket: SocketID(next), Flow: nthFlow(next)})
	}
	for range 1000 {
		open(0)
	}
	for second := range time.Duration(10) {
		n.Step(second*time.Second, Tick{})
		first := SocketID(next + 1)
		for range each {
			open(second * time.Second)
		}
		for id := first; id <= SocketID(next); id++ {
			n.Step(second*time.Second+lasting, Closed{1, id})
		}
	}
	return n
}

func TestWhatAServerDropsIsJudgedByWhatEndsAtHome(t *testing.T) {
	for name, c := range map[string]struct {
		each           int
		lasting        time.Duration
		conns, dropped int
		fails          bool
	}{
		"all, and none at home":          {0, 0, 16, 16, true},
		"the only one":                   {0, 0, 1, 1, false},
		"a few":                          {0, 0, 16, 3, false},
		"a third":                        {0, 0, 120, 40, true},
		"all, and half at home":          {600, 900 * time.Millisecond, 16, 16, false},
		"all, beside brief ones at home": {600, time.Millisecond, 16, 16, true},
	} {
		n := withTurnover(c.each, c.lasting)
		n.accountWith(there.Addr).expect(n.now, &record{id: 7, conns: c.conns})
		stated := passed(7, c.conns)
		stated.Findings[0].Counts[0].Dropped = c.dropped
		n.Step(n.now, stated)
		if a := n.Accounts()[there.Addr]; (a.Ended > 0) != c.fails || n.Barred(there.Addr).Given() != c.fails {
			t.Errorf("%s: it concludes %+v", name, a)
		}
	}
}

func TestASourceRemembersItsTurnoverOnceItIsEmpty(t *testing.T) {
	const clients, life = 100, 500 * time.Millisecond
	n, b := withEgress(3)
	n.own(b, 5)
	// They begin together, and all have gone after a second.
	for id := range SocketID(2 * clients) {
		at := time.Duration(id/clients) * life
		n.Step(at, Opened{Worker: 1, Socket: id + 1, Flow: nthFlow(int(id + 1))})
		if id%clients < clients-1 {
			continue
		}
		for now := at; now < at+life; now += sweepInterval {
			n.Step(now, Tick{})
		}
		for old := id + 2 - clients; old <= id+1; old++ {
			n.Step(at+life, Closed{1, old})
		}
	}
	for now := 2 * life; now < 3*time.Second; now += sweepInterval {
		n.Step(now, Tick{})
	}
	if n.dropsTooMany(Count{Port: vip.Port(), Conns: 1000, Dropped: 1000}, trialTime) {
		t.Error("it blames a target on which they end just as soon")
	}
}

// cutOffBy has a target end the one connection of a handoff.
func cutOffBy(n *Node, id ID) {
	n.accountWith(there.Addr).expect(n.now, &record{id: id, conns: 1})
	stated := passed(id, 1)
	stated.Findings[0].Counts[0].Ended, stated.Findings[0].Why = 1, reason.CutOff.Because("a panic")
	n.Step(n.now, stated)
}

func TestABarIsLiftedOnceByNewWorkersAndThenOnlyByAnOperator(t *testing.T) {
	n := newNode(0)
	expect := func(when string, barred bool, workers ...Beacon) {
		t.Helper()
		if n.Step(0, Stated{there.Addr, Statement{Incarnation: 1, Workers: workers}}); n.Barred(there.Addr).Given() != barred {
			t.Fatalf("%s: barred is not %t", when, barred)
		}
	}
	on := func(name string) Beacon { return Beacon{vip.Port(), name} }
	other := Beacon{1, "other"}
	cutOffBy(n, 7)
	if !only[Ask](t, n.Step(0, Tick{})).Workers {
		t.Fatal("it does not ask who the workers are")
	}
	expect("at first", true, on("a"), on("b"), other)
	expect("with another port's replaced", true, on("a"), on("b"), Beacon{1, "new"})
	expect("with one of two replaced", true, on("a"), on("c"), other)
	expect("with none", true, other)
	expect("with both replaced", false, on("c"), on("d"), other)
	cutOffBy(n, 8)
	expect("the second time", true, on("c"), on("d"))
	expect("with those replaced too", true, on("e"), on("f"))
	n.Step(0, Retry{})
	expect("after a command", false)
}

func TestBucketsAreGivenBackWithinTheWindowAndNotToABarredGateway(t *testing.T) {
	for _, barred := range []bool{false, true} {
		n := newNode(0)
		for i := range 200 {
			n.own(n.bucketOf(nthFlow(i+1)), 5)
			n.Step(0, Opened{Worker: 1, Socket: SocketID(i + 1), Flow: nthFlow(i + 1)})
		}
		if barred {
			n.Step(0, Blame{there.Addr, reason.CutOff.Because("a panic")})
		}
		for i := range 200 {
			n.owe(n.bucketOf(nthFlow(i+1)), there)
		}
		n.Step(0, Tick{})
		stored(n)
		n.Step(retryInterval, Tick{})
		var offered []steering.Claim
		for _, s := range n.sources {
			offered = append(offered, s.reminder.Body.(Offer).Claims...)
		}
		if want := map[bool]int{false: 1}[barred]; len(offered) != want {
			t.Errorf("barred = %t, and it offers %d buckets", barred, len(offered))
		}
	}
}

func TestARetiringWorkerHearsWhatAnotherGatewayMadeOfItsConnections(t *testing.T) {
	n, b := dialer(3)
	n.Step(0, Retiring{Worker: 1})
	hear(n, offered(n, b), Admit{Handoff: 7})
	n.Step(0, Answered{Loan: Loan{7, 1, 1}})
	n.Step(0, Flushed{7})
	n.Step(0, Dumped{Handoff: 7, Results: []Result{{Socket: 1}}})
	if !only[Release](t, hear(n, 7, Vote{})).Receipt {
		t.Fatal("it is promised no receipt")
	}
	if hear(n, 7, Receipt{Ended: 1}); has[PassReceipt](n.Step(0, Tick{})) {
		t.Fatal("its receipt could overtake the verdict")
	}
	n.Step(0, Settled{7})
	if told := only[PassReceipt](t, n.Step(0, Tick{})); told.Receipt.Ended != 1 {
		t.Errorf("it is told %+v", told)
	}
}
