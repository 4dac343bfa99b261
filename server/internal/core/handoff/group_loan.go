package handoff

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// A loan is a handoff's hold on one group. It keeps its own copy of the names,
// because the worker may close a socket or leave at any time.
type loan struct {
	Loan
	members
	entry     *entry // the first
	report    Opened
	answered  bool
	wildcard  bool // its lender listens at every address
	snapshot  []byte
	timeWaits []steering.Flow // of its connections that have ended
}

// borrow asks for e's group.
func (n *Node) borrow(id ID, e *entry, urgency Urgency) *loan {
	l := &loan{Loan: Loan{id, e.worker.id, e.socket}, members: e.group.members, entry: e, report: e.group.report(), wildcard: e.kind().wildcard}
	l.setLent(true)
	n.withdrawDials(e.group)
	n.do(Yield{Loan: l.Loan, Flow: e.flow, Urgency: urgency, Legs: l.report.Legs})
	return l
}

// offerTo has w adopt the sockets of l, and returns w's own loan of them.
func (n *Node) offerTo(w *worker, l *loan) *loan {
	to := &loan{Loan: Loan{l.Handoff, w.id, l.Socket}, members: l.members, entry: l.entry, report: l.report}
	n.serve(l.members, w, l.report)
	n.do(Adopt{Loan: to.Loan, Flow: l.entry.flow, Legs: l.report.Legs, Service: l.report.Service})
	return to
}

// whole reports whether a worker still has every socket of l.
func (l *loan) whole() bool {
	return l.entry.socket == l.Socket && slices.Equal(l.entry.group.members, l.members)
}

type loans []*loan

func (ls loans) unanswered(a Answered) *loan {
	return find(ls, func(l *loan) bool { return l.Loan == a.Loan && !l.answered })
}

func (ls loans) allAnswered() bool {
	return !slices.ContainsFunc(ls, func(l *loan) bool { return !l.answered })
}

func (ls loans) sockets() (count int) {
	for _, l := range ls {
		count += len(l.members)
	}
	return count
}

func (ls loans) names() []Loan {
	names := make([]Loan, len(ls))
	for i, l := range ls {
		names[i] = l.Loan
	}
	return names
}

// giveBack ends the loans, and returns the verdicts for their workers.
func (ls loans) giveBack() []Verdict {
	verdicts := make([]Verdict, len(ls))
	for i, l := range ls {
		l.setLent(false)
		verdicts[i] = Verdict{l.Loan, l.entry.epoch}
	}
	return verdicts
}

// where returns the loans for which test is true.
func (ls loans) where(test func(*loan) bool) loans {
	return slices.DeleteFunc(slices.Clone(ls), func(l *loan) bool { return !test(l) })
}
