//go:build linux

package worker

import "github.com/tidewater/relay/internal/workerlink"

// An answerRoom is where each answer is put together, so that none allocates. The link sends those of one batch together.
type answerRoom struct {
	entry [1]workerlink.Entry
	cargo workerlink.Cargo
}

// answer tells the agent, if there is one.
func (l *Listener) answer(handoff uint64, e workerlink.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.answerLocked(handoff, e)
}

func (l *Listener) answerLocked(handoff uint64, e workerlink.Entry) {
	if l.link != nil {
		l.room.entry[0] = e
		_ = l.link.GiveBatch(&workerlink.Batch{Step: workerlink.StepAnswer, Handoff: handoff, Entries: l.room.entry[:]})
	}
	l.room = answerRoom{}
}

func (l *Listener) decline(handoff, cookie uint64, reason string) {
	l.answer(handoff, workerlink.Entry{Socket: cookie, Declined: true, Reason: sendable(reason)})
}

// give answers a pending Yield, whose link is therefore still there, and takes over fds.
func (l *Listener) give(s *socket, fds []int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := s.loan(fds[0], &l.room.cargo)
	for i, leg := range s.legs() {
		e.Legs = append(e.Legs, leg.loan(fds[1+i], new(workerlink.Cargo)))
	}
	l.answerLocked(s.handoff, e)
}

// loan fills in cargo, which is empty.
func (s *socket) loan(fd int, cargo *workerlink.Cargo) workerlink.Entry {
	cargo.State, cargo.Unread, cargo.Unflushed = s.saved, s.unread, s.unflushed
	cargo.Resumed, cargo.WriteClosed, cargo.Closed, cargo.Untouched = s.resumed, s.writeClosed, s.closed, !s.touched
	cargo.Patience, cargo.Ahead, cargo.Discarded, cargo.Warned = int64(s.patience), s.ahead, s.discarded, s.warned
	if s.broken != nil {
		cargo.Failure = uint32(s.errno())
	}
	if s.touched || s.ownLinger != nil || s.listener.config.Control != nil {
		if own := s.lingerOption(); own.Onoff != 0 {
			cargo.Linger = &own.Linger
		}
	}
	return workerlink.Entry{Socket: s.cookie, FD: fd, HasFD: true, Cargo: cargo}
}
