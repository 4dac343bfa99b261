package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAStragglerCountsUntilItsFollowUpCommits(t *testing.T) {
	n := newNode(0)
	b := n.bucketOf(nthFlow(1))
	n.own(b, 1)
	n.Step(0, Opened{Worker: 1, Socket: 1, Flow: nthFlow(1)})
	n.pin(b.entries[0])
	n.forward(b, there.Addr, 2)
	n.followUp(b)
	s := n.sources[0]
	answer(n, s.id, Admit{Handoff: 7})
	n.Step(0, Answered{Loan: s.loans[0].Loan})
	if got := n.Status().Stragglers; !s.held || got != 1 {
		t.Fatalf("%d stragglers while one is held (%t), want 1", got, s.held)
	}
}

func TestAnOwnerThatOnlyMissesDeadlinesHasNotRefusedOutright(t *testing.T) {
	for code, want := range map[reason.Code]bool{reason.Timeout: false, reason.Application: true} {
		n, b := owner()
		n.Step(0, Opened{Worker: 1, Socket: 1, Flow: theFlow})
		leaveAll(n)
		for _, now := range []time.Duration{0, unwelcomeAfter} {
			n.Step(now, Tick{})
			id := ID(1000 + now)
			n.Step(now, from(there, n.sourceOf(b).id, Admit{Handoff: id}))
			n.Step(now, Answered{Loan: Loan{id, 1, 1}})
			n.Step(now, Flushed{id})
			n.Step(now, Dumped{Handoff: id, Results: []Result{{}}})
			n.Step(now, from(there, id, Vote{[]Refusal{{theFlow, code.Because("no")}}}))
			n.Step(now, Settled{Handoff: id})
			n.Step(now, from(there, id, Ack{}))
		}
		if u := n.Unwelcome()[there.Addr]; len(u.Loads) != 1 || u.Outright != want {
			t.Errorf("after refusals for %v: %+v", code, u)
		}
	}
}

// The target writes each to its gate while the bucket's clients are frozen.
func TestABucketsLoadCountsEveryEndedConnectionThatItsHandoffCarries(t *testing.T) {
	n, b := owner()
	n.lingers = func(steering.Flow) time.Duration { return time.Second }
	for i, count := 1, 0; count < 300; i++ {
		f := nthFlow(i)
		if n.layout.Bucket(f) != b.id {
			continue
		}
		switch count++; count % 3 {
		case 0:
			n.end(b.add(f))
		case 1:
			n.keepEnded(Ended{Flow: f, For: time.Minute})
		case 2:
			n.noteLingering(f)
		}
	}
	p := (&source{Node: n, scope: buckets{}, parts: []*bucket{b}}).prepare()
	if load := n.Loads()[0]; load.Ended != 300 || len(p.Ended)+len(p.Earlier) != 300 {
		t.Errorf("its load is %+v, and it carries %d", load, len(p.Ended)+len(p.Earlier))
	}
}
