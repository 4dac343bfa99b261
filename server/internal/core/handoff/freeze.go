package handoff

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// The freeze, from the target's Admit to the source's Prepare:
//
//	yield   the applications stop, and hand over their state
//	hold    no more packets come in, so no more connections can begin
//	fence   stragglers are pinned, and nothing else may send
//	wait    until what was sent before the fence has left the host
//	dump    so no byte that is missing from a snapshot was ever acknowledged

// candidates returns the entries that this handoff should try to move.
func (s *source) candidates() []*entry {
	if s.only != nil {
		if s.only.state != served || s.only.lent {
			return nil
		}
		return []*entry{s.only}
	}
	var entries []*entry
	room := min(s.spareLoans(), maxLoansPerHandoff)
	for _, b := range s.parts {
		for _, e := range b.entries {
			if s.mayLeave(e) && !e.alone && len(entries) < room {
				entries = append(entries, e)
			}
		}
	}
	return entries
}

func (n *Node) movable(e *entry) bool {
	// A worker that is not ready may yet say that the socket is suspended.
	return e.state == served && e.worker.ready && e.worker.yields() && !e.lent && e.retry <= n.now && !n.isSuspended(e.socket)
}

// mayLeave is movable, but leaves a retiring worker's socket that has ended to a transfer. Nothing
// else can save its input, and a handoff that kept trying would always get there first.
func (n *Node) mayLeave(e *entry) bool {
	return n.movable(e) && (e.stays.Code != reason.Closed || !e.worker.retiring || n.roomiest(e.flow.Service) == nil)
}

func (s *source) yield() {
	s.state, s.admitted, s.deadline = yielding, s.now, s.now+yieldTimeout<<s.patience+s.leeway
	if s.only != nil {
		s.deadline = s.now + yieldTimeout<<min(s.only.late, maxPatience)
	}
	for _, e := range s.candidates() {
		e.lent = true
		e.epoch = max(e.epoch, s.floor) + 1
		l := &loan{Loan: Loan{s.id, e.worker.id, e.socket}, entry: e}
		s.loans = append(s.loans, l)
		s.do(Yield{l.Loan, e.flow, s.admission.Draining && !s.excused(e)})
	}
	if len(s.loans) == 0 {
		s.hold()
	}
}

func (s *source) answered(a Answered) {
	l := s.loans.unanswered(a)
	if l == nil || s.state != yielding {
		return
	}
	l.entry.late = 0
	switch {
	case a.Declined.Given():
		s.leaveBehind(l, a.Declined)
	case s.only == nil && (a.Size > maxSharedSize || s.size+a.Size > maxSharedTotal):
		s.leaveBehind(l, reason.Overload.Because("its queues are big, so it moves alone"))
		l.entry.alone, l.entry.retry = a.Size > maxSharedSize, 0
	case a.Size > maxOutgoingBytes:
		s.leaveBehind(l, reason.Overload.Because("its queues are too big for a snapshot"))
	case s.outgoingBytes()+a.Size > maxOutgoingBytes:
		s.leaveBehind(l, reason.Overload.Because("the agent has no memory for more snapshots"))
	default:
		l.answered = true
		s.size += a.Size
	}
	if s.loans.allAnswered() {
		s.hold()
	}
}

// leaveBehind makes a straggler of one connection, and lets it run again.
func (s *source) leaveBehind(l *loan, why reason.Reason) {
	e := l.entry
	e.stays, e.retry = why, s.now+backoff(e.tries)
	e.tries++
	s.stayed++
	s.loans = remove(s.loans, l)
	if s.held {
		s.pin(e)
	}
	s.resume(s.id, loans{l}.giveBack())
}

func backoff(tries int) time.Duration { return min(10*time.Millisecond<<min(tries, 8), time.Second) }

func (s *source) hold() {
	late := s.loans.where(func(l *loan) bool { return !l.answered })
	s.silent = len(late)
	for _, l := range late {
		// Once may be bad luck. After that it gets more time, at nobody else's cost.
		e, why := l.entry, reason.Application.Because("its application did not yield in time")
		if e.late++; e.late > 1 {
			e.alone = true
		}
		if e.late < blameAfter {
			why = cmp.Or(e.stays, why)
		}
		s.leaveBehind(l, why)
	}

	s.state, s.held = flushing, true
	if !s.followUp {
		s.noteStandInsOf(s.parts)
	}
	s.do(SetRecord{s.slot, steering.Record{Phase: steering.Holding, ID: uint64(s.id), Peer: s.peer}})
	for _, b := range s.parts {
		if !s.followUp {
			s.routeBucket(b, steering.Route{Kind: steering.InHandoff, Epoch: b.intent.Epoch, Slot: s.slot, Quiet: b.route.Quiet})
			continue
		}
		for _, e := range b.entries {
			if e.state == gone && e.cookie != 0 && e.route.Kind == steering.Local {
				s.expired = append(s.expired, e.flow)
			}
			if !e.live() || s.carries(e) {
				s.routeFlow(e, steering.Route{Kind: steering.InHandoff, Slot: s.slot})
			}
		}
	}
	if !s.followUp && !s.findUnseen(s.parts...) {
		s.pollForUnseen()
	}
	s.do(Flush{s.id})
}

func (s *source) carries(e *entry) bool {
	return e.lent && find(s.loans, func(l *loan) bool { return l.entry == e }) != nil
}

// The gate notes each SYN-ACK before it reads the route, and lets none out
// during a hold. So after the flush the ledger has every flow that a client
// could believe in.
func (f Flushed) apply(n *Node) {
	if f.Handoff == 0 {
		n.destroyYielded()
		return
	}
	if n.ceding != nil && n.ceding.id == f.Handoff {
		n.finishCession()
	}
	s := n.source(f.Handoff)
	if s == nil || s.state != flushing {
		return
	}
	for _, b := range s.parts {
		if !s.followUp && n.wouldHide(b) {
			s.doomed = reason.Handshake.Because("a handshake has begun in a bucket that is shared with a gateway that has no agent")
		}
		for _, e := range b.entries {
			if e.live() && !s.carries(e) {
				s.pin(e)
			}
		}
		if !s.followUp {
			s.awaitLatecomers(b, s.peer)
		}
	}
	s.do(SetPhase{s.slot, steering.Frozen})
	s.state, s.waited = dumping, s.now-s.admitted
	if len(s.expired) > 0 {
		s.askKernel(s.expired...) // a cookie leaves no note when it comes back
	}

	dump := Dump{Handoff: s.id, Loans: s.loans.names(), Alone: s.only != nil}
	for _, l := range s.loans {
		dump.Insist = dump.Insist || l.entry.tries >= insistAfter
	}
	// So long a wait must freeze nobody else, and a bucket's hold would take in its new clients.
	dump.Paced = s.followUp && dump.Insist && find(s.loans, func(l *loan) bool { return !l.entry.mayBePaced() }) == nil
	s.paced = dump.Paced
	s.do(dump)
}

func (e *entry) mayBePaced() bool { return e.tries > insistAfter && e.stays.Code == reason.Socket }

// Wait is how long the sockets' segments have to leave the host.
func (d Dump) Wait() time.Duration {
	if d.Paced {
		return pacedQueueTimeout
	}
	if d.Alone || d.Insist {
		return longQueueTimeout
	}
	return queueTimeout
}

func (d Dumped) apply(n *Node) {
	s := n.source(d.Handoff)
	if s == nil || s.state != dumping {
		return
	}
	s.waited += d.Waited
	for _, f := range s.expired {
		if e := s.parts[0].entry(f); e != nil && e.live() {
			s.pin(e)
		}
	}
	size := 0
	for i, l := range append(loans(nil), s.loans...) {
		if result := d.Results[i]; result.Failed.Given() {
			s.leaveBehind(l, result.Failed)
		} else {
			l.snapshot = result.Snapshot
			size += len(l.snapshot)
		}
	}
	s.state, s.deadline = voting, s.admitted+s.waited+voteTimeout<<s.patience+s.extra+transferTime(size)+2*s.leeway
	if s.doomed.Given() {
		s.abort(s.doomed)
		return
	}
	s.send(s.peer, s.id, s.prepare())
}

func (s *source) prepare() Prepare {
	p := Prepare{Waited: s.waited, Conns: make([]Conn, len(s.loans))}
	for i, l := range s.loans {
		p.Conns[i] = Conn{Flow: l.entry.flow, Epoch: l.entry.epoch, Age: s.age(l.entry), Snapshot: l.snapshot}
	}
	for _, b := range s.parts {
		if b.awaiting {
			p.Quiet = append(p.Quiet, Quiet{b.id, appendNew(slices.Clone(b.unlisted), s.self)})
		} else if b.route.Quiet {
			p.Quiet = append(p.Quiet, Quiet{b.id, slices.Clone(b.unlisted)})
		}
		for _, e := range b.entries {
			switch {
			case e.pinned():
				p.Stragglers = append(p.Stragglers, Straggler{e.flow, e.epoch, s.self.Addr})
			case e.state == away:
				p.Stragglers = append(p.Stragglers, Straggler{e.flow, e.epoch, e.route.Peer})
			case e.state == ended && e.until > s.now:
				p.Ended = append(p.Ended, Ended{Flow: e.flow, For: e.until - s.now, Age: s.age(e)})
			}
		}
	}
	return p
}
