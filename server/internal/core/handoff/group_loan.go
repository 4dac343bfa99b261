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
	finished  bool // as in Answered
	wildcard  bool // its lender listens at every address
	snapshot  []byte
	timeWaits []steering.Flow // of its connections that have ended
}

// borrow asks for the groups that these entries stand for.
func (n *Node) borrow(id ID, firsts []*entry, urgency Urgency) loans {
	ls := newLoans(len(firsts))
	for i, e := range firsts {
		*ls[i] = loan{Loan: Loan{id, e.worker.id, e.socket}, members: e.group.members, entry: e, report: e.group.report(), wildcard: e.kind().wildcard}
		e.group.setLent(true)
		n.withdrawDials(e.group)
	}
	if len(ls) > 0 {
		n.do(Yield{Handoff: id, Urgency: urgency, Groups: ls.groups()})
	}
	return ls
}

// assign makes l a loan of w's, which is yet to be asked to adopt it.
func (n *Node) assign(w *worker, l *loan) *loan {
	l.Worker, l.answered = w.id, false
	n.serve(l.members, w, l.report)
	return l
}

func (n *Node) adopt(id ID, assigned loans) {
	if len(assigned) > 0 {
		n.do(Adopt{Handoff: id, Groups: assigned.groups()})
	}
}

// whole reports whether a worker still has every socket of l.
func (l *loan) whole() bool {
	return l.entry.socket == l.Socket && slices.Equal(l.entry.group.members, l.members)
}

type loans []*loan

// newLoans makes empty ones, side by side in memory.
func newLoans(n int) loans {
	all, ls := make([]loan, n), make(loans, n)
	for i := range all {
		ls[i] = &all[i]
	}
	return ls
}

func (ls loans) groups() []Group {
	groups := make([]Group, len(ls))
	for i, l := range ls {
		groups[i] = Group{l.Loan, l.report.Flow, l.report.Legs, l.report.Service}
	}
	return groups
}

// A cursor is where a search of some loans last ended. They are nearly always looked for in their order.
type cursor int

// find goes once round ls, in which at most one may match.
func (c *cursor) find(ls loans, match func(*loan) bool) *loan {
	for range ls {
		if int(*c) >= len(ls) {
			*c = 0
		}
		if l := ls[*c]; match(l) {
			return l
		}
		*c++
	}
	return nil
}

func (c *cursor) unanswered(ls loans, a Answered) *loan {
	return c.find(ls, func(l *loan) bool { return l.Loan == a.Loan && !l.answered })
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
	var some loans
	for _, l := range ls {
		if test(l) {
			some = append(some, l)
		}
	}
	return some
}
