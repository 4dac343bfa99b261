package handoff

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	// askInterval is the least time between two questions to one target. It grows with the age of what is asked about.
	askInterval = 100 * time.Millisecond
	// retirePatience is how long a retiring worker waits to hear that a connection has been taken up.
	retirePatience = 30 * time.Second
	// fairTrial is how many connections are enough for a trial, though their server has ended most of them.
	fairTrial = 8
)

// A record is of the connections that one handoff or transfer has given away. It lasts until their trial is over.
type record struct {
	id          ID
	incarnation uint64 // of its target
	conns       int
	finished    int // those that were closed before they moved, and so show nothing about the target
	flows       []steering.Flow
	retirees    []*worker // that gave some of them
	at, askAt   time.Duration

	hostFailed bool // its target's, which no move answers for
	forgotten  bool // by its target
	takenUp    bool
	takenUpAt  time.Duration
	ended      int
	counts     []Count // of the last finding
	over       bool

	told      bool // its retirees have been
	toldEnded int
}

// tried counts those that the target's application has been given, and has not ended.
func (r *record) tried() int { return max(r.conns-r.finished-r.ended, 0) }

func (ls loans) finished() (count int) {
	for _, l := range ls {
		if l.finished {
			count++
		}
	}
	return count
}

func (a *account) expect(now time.Duration, r *record) {
	r.at, r.askAt, a.usedAt, a.records = now, now+ReceiptTimeout/4, now, append(a.records, r)
	if a.byID == nil {
		a.byID = map[ID]*record{}
	}
	a.byID[r.id] = r
}

// expectReceipt returns the workers that will be told what came of the commit.
func (s *source) expectReceipt() []*worker {
	if len(s.loans) == 0 {
		return nil
	}
	a := s.accountWith(s.peer.Addr)
	r := &record{id: s.id, incarnation: s.peer.Incarnation, conns: len(s.loans), finished: s.loans.finished(), flows: make([]steering.Flow, len(s.loans))}
	for i, l := range s.loans {
		r.flows[i] = l.entry.flow
	}
	r.retirees = slices.DeleteFunc(s.workersOf(s.loans), func(w *worker) bool { return !w.retiring })
	a.expect(s.now, r)
	return r.retirees
}

// releaseGiven promises a receipt to the retirees.
func (s *source) releaseGiven(retirees []*worker) {
	if len(retirees) == 0 {
		s.discardLoans(s.id, s.loans)
		return
	}
	retires := func(l *loan) bool { return slices.Contains(retirees, s.worker(l.Worker)) }
	s.discardLoans(s.id, s.loans.where(func(l *loan) bool { return !retires(l) }))
	theirs := s.loans.where(retires)
	s.endedLoans.add(s.id, theirs.sockets())
	s.releaseAs(Release{Handoff: s.id, Loans: theirs.names(), Discard: true, Receipt: true})
}

func (n *Node) recordOf(target netip.Addr, id ID) (*account, *record) {
	for _, a := range n.accounts {
		if a.target != target {
			continue
		}
		if r := a.byID[id]; r != nil && !r.over {
			return a, r
		}
	}
	return nil, nil
}

func (n *Node) received(m Message, receipt Receipt) {
	if a, r := n.recordOf(m.From.Addr, m.ID); r != nil && !r.takenUp {
		n.countEndedOf(a, r, receipt.Ended+receipt.Unconfirmed, receipt.Why)
		n.takeUp(a, r, receipt.Served)
	}
}

func (n *Node) takeUp(a *account, r *record, served int) {
	r.takenUp, r.takenUpAt, r.askAt = true, n.now, n.now+trialTime
	if a.widen(n.now, served); r.ended > 0 {
		r.askAt = n.now // to learn on which port
	} else if !a.proven {
		r.askAt = n.now + askInterval // most goodbyes come at once, and a drain may have no time for the trial
	}
}

// countEndedOf takes how many of r's connections have ended in all.
func (n *Node) countEndedOf(a *account, r *record, ended int, why reason.Reason) {
	if ended = min(ended, r.conns); ended > r.ended {
		n.blame(a, ended-r.ended, why)
		r.ended = ended
	}
}

// blame fails the move, and bars its target.
func (n *Node) blame(a *account, conns int, why reason.Reason) {
	if a.ended, a.why = a.ended+conns, why; !a.target.IsValid() || a.forgiven {
		return
	}
	n.bar(a.target, why)
	if a.distrust(); n.now >= a.restUntil {
		a.rest = max(2*a.rest, trialTime)
		a.restUntil = n.now + a.rest
	}
}

// Questions returns what there is to ask a target.
func (n *Node) Questions(target netip.Addr) Questions {
	q := Questions{Workers: n.barOf(target).isWatching()}
	for _, a := range n.accounts {
		if a.target != target {
			continue
		}
		for _, r := range a.records {
			if q.Handoffs = append(q.Handoffs, Question{ID: r.id}); r.forgotten {
				q.Handoffs[len(q.Handoffs)-1].Flows = r.flows
			}
		}
	}
	return q
}

func (e Stated) apply(n *Node) {
	for _, f := range e.Findings {
		if a, r := n.recordOf(e.Target, f.ID); r != nil && (r.incarnation == e.Incarnation || r.incarnation == 0) {
			n.judge(a, r, f)
		}
	}
	for _, a := range n.accounts {
		if a.target != e.Target || len(a.records) == 0 {
			continue
		}
		if e.CutOff.Given() && a.ended == 0 && n.now-e.Ago >= a.records[0].at && !a.closed {
			n.blame(a, 1, e.CutOff) // no finding has a loss that came while the target had no agent
		}
		for _, r := range a.records {
			if e.Incarnation == 0 {
				n.judgeByReceipt(a, r)
			} else if r.incarnation != e.Incarnation && r.incarnation != 0 {
				r.hostFailed, r.over = true, true
			}
		}
		n.closeRecords(a)
	}
	n.reviewBar(e)
}

func (n *Node) judge(a *account, r *record, f Finding) {
	if r.forgotten = !f.Known; r.forgotten {
		r.askAt = min(r.askAt, n.now+askInterval)
		return
	}
	a.sum(r.counts, -1)
	a.sum(f.Counts, +1)
	r.counts, a.longestWatch = f.Counts, max(a.longestWatch, f.Watched)
	n.countEndedOf(a, r, f.receipt().Ended, f.Why)
	for _, c := range f.Counts {
		if c.Ended > 0 {
			n.barOf(a.target).addPort(c.Port)
		}
		n.judgeCount(a, r, c, f.Watched)
	}
	switch allEnded := r.ended == r.conns; {
	case !r.takenUp && (f.TakenUp || allEnded):
		n.takeUp(a, r, r.conns-r.ended)
	case allEnded: // and were served until then
		a.shutUntil = max(a.shutUntil, n.now+trialTime)
	}
	if r.takenUp && !f.Final {
		r.askAt = max(r.takenUpAt+trialTime, n.now+askInterval/2)
	}
	if f.Final || r.ended == r.conns {
		a.endTrial(r)
	}
}

// judgeCount looks at one worker's count, and at the sum for its port.
func (n *Node) judgeCount(a *account, r *record, c Count, watched time.Duration) {
	all := a.port(c.Port)
	var why reason.Reason
	switch mine := r.onPort(c.Port); {
	case n.missesTooMany(mine, n.now-r.at):
		why = goneUnseen(mine)
	case c.Dropped > 0 && (n.dropsTooMany(c, watched) || n.dropsTooMany(*all, a.longestWatch)):
		why = reason.CutOff.Becausef("the server on port %d closed %d of %d just after they had moved to it, far more than ended where they came from",
			c.Port, all.Dropped, all.Conns)
	case n.missesAll(mine, n.now-r.at): // which fails the move, but is too little to bar a target for
		if more := min(mine.Missing, r.conns) - r.ended; more > 0 {
			r.ended, a.ended, a.why = r.ended+more, a.ended+more, goneUnseen(mine)
		}
		return
	default:
		return
	}
	lost := 0
	for _, c := range r.counts {
		lost += c.Ended + c.Dropped + c.Missing
	}
	n.countEndedOf(a, r, lost, why)
	n.barOf(a.target).addPort(c.Port)
	a.distrust()
}

func goneUnseen(c Count) reason.Reason {
	return reason.CutOff.Becausef("its agent restarted, and %d of them on port %d had gone before the new one could look", c.Missing, c.Port)
}

func (a *account) port(port uint16) *Count {
	i := slices.IndexFunc(a.ports, func(c Count) bool { return c.Port == port })
	if i < 0 {
		i, a.ports = len(a.ports), append(a.ports, Count{Port: port})
	}
	return &a.ports[i]
}

func (a *account) sum(counts []Count, sign int) {
	for _, c := range counts {
		all := a.port(c.Port)
		all.Conns, all.Dropped = all.Conns+sign*c.Conns, all.Dropped+sign*c.Dropped
	}
}

// onPort is the sum of r's counts for one port.
func (r *record) onPort(port uint16) Count {
	all := Count{Port: port}
	for _, c := range r.counts {
		if c.Port == port {
			all.Conns, all.Missing = all.Conns+c.Conns, all.Missing+c.Missing
		}
	}
	return all
}

// endTrial opens the window, unless what was dropped is too much to pass and too little to judge.
// Finished connections open it only if there are no others to go by.
func (a *account) endTrial(r *record) {
	if r.over = true; r.ended == r.conns || r.tried() == 0 && (a.proven || a.hasTried()) {
		return
	}
	a.watched += r.tried()
	for _, c := range r.counts {
		a.dropped += c.Dropped
	}
	a.proven = a.proven || 2*a.dropped <= a.watched || a.watched >= fairTrial && r.ended == 0
}

func (a *account) hasTried() bool {
	return a.ended > 0 || slices.ContainsFunc(a.records, func(r *record) bool { return r.finished < r.conns })
}

// closeRecords tells retiring workers what they have yet to hear, and forgets the records that are over.
func (n *Node) closeRecords(a *account) {
	a.records = slices.DeleteFunc(a.records, func(r *record) bool {
		r.over = r.over || n.now > r.at+receiptMemory
		if len(r.retirees) > 0 && n.unsettled[r.id] > 0 {
			return false // a receipt must not overtake the verdicts
		}
		if n.tellRetirees(a, r); r.over && !r.takenUp {
			if a.unconfirmed += r.conns; !r.hostFailed && !n.isDown(a.target) {
				a.owed += r.conns
			}
		}
		if r.over {
			a.usedAt = n.now
			delete(a.byID, r.id)
		}
		return r.over
	})
}

func (n *Node) tellRetirees(a *account, r *record) {
	late := !r.takenUp && (r.over || n.now > r.at+retirePatience)
	if due := late || r.over; len(r.retirees) == 0 || r.ended == r.toldEnded && (r.told || !due) {
		return
	}
	receipt := Receipt{Ended: r.ended - r.toldEnded}
	if receipt.Ended > 0 {
		receipt.Why = a.why
	} else if late {
		receipt.Unconfirmed, receipt.Why = r.conns, reason.NoWorker.Because("no server has said that it has taken them up")
	}
	r.told, r.toldEnded = true, r.ended
	for _, w := range r.retirees {
		if n.worker(w.id) != nil {
			n.do(PassReceipt{Handoff: r.id, Worker: w.id, Receipt: receipt})
		}
	}
}

// tendRecords asks about the records that are due. A retiring worker's are answered on the spot.
func (n *Node) tendRecords() {
	for _, w := range n.workers {
		for _, r := range w.account.records {
			if d := n.delivered.byID[r.id]; d != nil && !r.over && (!r.takenUp || n.now >= r.askAt) {
				n.judge(&w.account, r, n.disclose(d))
			}
		}
		n.closeRecords(&w.account)
	}
	for _, a := range n.accounts {
		n.closeRecords(a)
		due := find(a.records, func(r *record) bool { return n.now >= r.askAt })
		if due != nil && n.now >= a.askAt && !n.isDown(a.target) {
			a.askAt = n.now + max(askInterval, (n.now-a.records[len(a.records)-1].at)/16)
			n.do(Ask{a.target, n.Questions(a.target)})
		}
	}
	n.accounts = slices.DeleteFunc(n.accounts, func(a *account) bool { return a.closed && len(a.records) == 0 })
	n.tendBars()
}
