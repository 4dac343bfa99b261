//go:build linux

package worker

import "github.com/tidewater/relay/internal/workerlink"

// An answerRoom is where each answer is put together, so that none allocates. The link sends those of one batch together.
type answerRoom struct {
	batch workerlink.Batch
	entry [1]workerlink.Entry
	cargo workerlink.Cargo
}

// answer tells the agent, if there is one, what say puts in an empty entry.
func (l *Listener) answer(handoff, cookie uint64, say func(*workerlink.Entry)) {
	l.reply(workerlink.StepAnswer, handoff, cookie, say)
}

func (l *Listener) reply(step workerlink.Step, handoff, cookie uint64, say func(*workerlink.Entry)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := &l.room
	r.batch.Step, r.batch.Handoff, r.batch.Entries, r.entry[0].Socket = step, handoff, r.entry[:], cookie
	if say(&r.entry[0]); l.link != nil {
		_ = l.link.GiveBatch(&r.batch)
	}
	*r = answerRoom{}
}

func (l *Listener) decline(handoff, cookie uint64, reason string) {
	l.answer(handoff, cookie, func(e *workerlink.Entry) { e.Declined, e.Reason = true, workerlink.Sendable(reason) })
}

// give answers a pending Yield or Lend, whose link is therefore still there, and takes over fds. A group that is in place has none.
func (l *Listener) give(step workerlink.Step, s *socket, fds []int) {
	l.reply(step, s.handoff, s.cookie, func(e *workerlink.Entry) {
		s.describeLoan(e, fds, 0, &l.room.cargo)
		e.Legs = make([]workerlink.Entry, len(s.legs()))
		for i, leg := range s.legs() {
			leg.describeLoan(&e.Legs[i], fds, 1+i, new(workerlink.Cargo))
		}
	})
}

// describeLoan fills in e and cargo, which are empty.
func (s *socket) describeLoan(e *workerlink.Entry, fds []int, place int, cargo *workerlink.Cargo) {
	if e.Socket, e.Cargo, e.InPlace, e.KeepAlive = s.cookie, cargo, s.inPlace, s.hushed; !s.inPlace {
		e.FD, e.HasFD = fds[place], true
	}
	cargo.State, cargo.Unread, cargo.Unflushed = s.saved, s.unread, s.unflushed
	cargo.Resumed, cargo.WriteClosed, cargo.Closed, cargo.Untouched = s.resumed, s.writeClosed, s.closed, !s.touched
	cargo.Patience, cargo.Ahead, cargo.Discarded, cargo.Warned = int64(s.patience), s.ahead, s.discarded, s.warned
	cargo.Spilled = uint32(s.spilled)
	if s.broken != nil {
		cargo.Failure = uint32(s.errno())
	}
	if s.touched || s.isLeg() || s.ownLinger != nil || s.listener.config.Control != nil {
		if own := s.lingerOption(); own.Onoff != 0 {
			cargo.Linger = &own.Linger
		}
	}
}
