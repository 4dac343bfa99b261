package agent

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

// A settlement is the end of one loan.
type settlement struct {
	handoff.Verdict
	socket    *socket // nil if it was never lent, or has been settled with another worker
	worker    *worker // nil if it has left
	suspended bool
	discard   bool
	earlier   *atomic.Bool // see [overdue]
}

func (s settlement) user() uint32 {
	if s.socket == nil {
		return root
	}
	return s.socket.user
}

func (l *loop) take(v handoff.Verdict) settlement {
	s := settlement{Verdict: v, worker: l.workers[v.Worker], earlier: l.overdue[v.Socket]}
	if s.socket, s.suspended = l.suspended[v.Loan]; s.suspended {
		delete(l.suspended, v.Loan)
	} else {
		s.socket = l.borrowed[keyOf(v.Loan)]
		delete(l.borrowed, keyOf(v.Loan))
	}
	return s
}

// settleAll ends loans. A socket that is running may be asked for again at
// once, so its verdict has to be sent at once. Only frozen ones take time.
func settleAll[A handoff.Action](l *loop, id handoff.ID, all []settlement, settle func(settlement)) {
	frozen := slices.ContainsFunc(all, func(s settlement) bool { return !s.suspended && s.socket.stopped() })
	if !frozen {
		for i, s := range all {
			settle(s)
			progress[A](i+1, len(all))
		}
		l.queued = append(l.queued, handoff.Settled{Handoff: id})
		return
	}
	l.background.Go(func() {
		slices.SortStableFunc(all, func(a, b settlement) int {
			return cmp.Or(cmp.Compare(a.user(), b.user()), cmp.Compare(a.Worker, b.Worker))
		})
		settled, done := make([]atomic.Bool, len(all)), make(chan struct{})
		l.background.Go(func() {
			defer close(done)
			inRuns(len(all), func(i int) uint32 { return all[i].user() }, func(from, to int) {
				for i := from; i < to; i++ {
					if w := all[i].worker; w != nil && (i == from || w != all[i-1].worker) {
						w.link.Cork()
						defer w.link.Uncork()
					}
					settle(all[i])
					settled[i].Store(true)
					corkedProgress[A](all[from:i+1], i+1, len(all))
				}
			})
		})
		if !awaitSockets(done, settlePatience) && !l.leaveOverdue(id, all, settled) {
			<-done
		}
		l.mail.post(handoff.Settled{Handoff: id})
	})
}

func (l *loop) resume(a handoff.Resume) (err error) {
	all := make([]settlement, len(a.Verdicts))
	for i, v := range a.Verdicts {
		all[i] = l.take(v)
	}
	// A handoff that may yet commit leaves its sockets behind one at a time.
	if len(all) == 1 && !all[0].suspended && all[0].socket != nil && all[0].socket.fenced {
		err = l.ops.fds.NoteLeftBehind(all[0].Loan)
	}
	settleAll[handoff.Resume](l, a.Handoff, all, func(s settlement) {
		switch {
		case s.suspended && (s.socket.disconnected || l.ops.fds.GivenUp(s.socket.fd, s.Handoff)):
			l.queued = append(l.queued, handoff.Closed{Worker: s.Worker, Socket: s.Socket})
			l.ops.errands.do(s.socket.user, func() {
				if l.ops.repair.Frozen(s.socket.fd) {
					l.discard(s)
				}
				l.ops.close(s.socket)
			})
			s.worker.release(s.Loan)
		case s.suspended && (s.socket.stopped() || s.socket.endangered || s.earlier != nil):
			// Until then its worker declines to yield it.
			l.ops.errands.do(s.socket.user, func() { s.awaitEarlier(); l.wakeAndResume(s) })
		case s.socket.stopped(): // so this is not the loop
			l.wakeAndResume(s)
		default:
			s.worker.resume(s.Verdict)
			l.ops.letGo(s.socket)
		}
	})
	return err
}

func (l *loop) wakeAndResume(s settlement) {
	s.socket.dumping.Lock()
	defer s.socket.dumping.Unlock()
	if err := l.ops.wake(s.socket); err != nil {
		// Its stream may have a hole now. A reset is the honest outcome.
		l.counters.add(dropUnwoken, 1)
		l.log.Error("could not wake a socket, so ending it", "handoff", logID(s.Handoff), "flow", s.socket.flow, "error", err)
		l.discard(s)
	}
	var until time.Duration
	if s.socket.since == 0 || now()-s.socket.since > longFreeze {
		until = now() + answerPatience
	}
	l.resumeOnceAnswered(s, until)
}

// After a longFreeze a socket's user timeout may be used up, and its next timer may come sooner than its client's
// answer. So its timeouts stay suspended till then. Its verdict waits too, or another loan could begin meanwhile.
const longFreeze, answerPatience, answerCheckEvery = 500 * time.Millisecond, 3 * time.Second, 20 * time.Millisecond

func (l *loop) resumeOnceAnswered(s settlement, until time.Duration) {
	if until != 0 && s.socket.fd != workerlink.NoFD && l.ops.repair.Endangered(s.socket.fd) && now() < until {
		l.ops.errands.later(answerCheckEvery, s.socket.user, func() { l.resumeOnceAnswered(s, until) })
		return
	}
	l.ops.unsuspend(s.socket)
	s.worker.resume(s.Verdict)
	l.ops.closeLater(s.socket)
}

func (l *loop) release(a handoff.Release) {
	all := make([]settlement, len(a.Loans))
	for i, loan := range a.Loans {
		all[i] = l.take(handoff.Verdict{Loan: loan})
		all[i].discard = a.Discard && all[i].socket != nil
	}
	settleAll[handoff.Release](l, a.Handoff, all, func(s settlement) {
		if s.discard { // which was frozen, so this is not the loop
			l.discard(s)
			l.ops.closeLater(s.socket)
		} else {
			l.ops.letGo(s.socket)
		}
		s.worker.release(s.Loan)
	})
}

func (l *loop) discard(s settlement) {
	if err := l.ops.repair.Discard(s.socket.fd); err != nil {
		l.log.Error("could not discard a socket", "handoff", logID(s.Handoff), "flow", s.socket.flow, "error", err)
	}
}
