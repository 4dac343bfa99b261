package agent

import (
	"cmp"
	"errors"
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
	earlier   *atomic.Bool  // see [overdue]
	spent     *[]*socket    // if it is one of a run, the sockets to close after that
	woken     int           // how many of its group
	pause     time.Duration // before this try to wake it
}

func (l *loop) closeSettled(s settlement) {
	if s.spent == nil {
		l.ops.closeLater(s.socket)
	} else {
		*s.spent = append(*s.spent, s.socket)
	}
}

func (s settlement) user() uint32 {
	if s.socket == nil {
		return root
	}
	return s.socket.user
}

// ids names every socket of the group, as far as it was lent.
func (s settlement) ids() []handoff.SocketID {
	ids := []handoff.SocketID{s.Socket}
	if s.socket != nil {
		for _, leg := range s.socket.legs {
			ids = append(ids, leg.id)
		}
	}
	return ids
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
// once, so its verdict has to be sent at once. Only frozen ones take time, and those in place, if begin is given for them.
func settleAll[A handoff.Action](l *loop, id handoff.ID, all []settlement, begin func() (finish func()), settle func(settlement)) {
	frozen := slices.ContainsFunc(all, func(s settlement) bool { return !s.suspended && s.socket.stopped() })
	if !frozen && begin == nil {
		for i, s := range all {
			settle(s)
			progress[A](i+1, len(all))
		}
		l.queued = append(l.queued, handoff.Settled{Handoff: id})
		return
	}
	l.background.Go(func() {
		finish := func() {}
		if begin != nil {
			finish = begin()
		}
		slices.SortStableFunc(all, func(a, b settlement) int {
			return cmp.Or(cmp.Compare(a.user(), b.user()), cmp.Compare(a.Worker, b.Worker))
		})
		settled := make([]atomic.Bool, len(all))
		settleRun := func(from, to int) {
			spent := make([]*socket, 0, to-from)
			defer func() { l.ops.close(spent...) }() // once the verdicts have left
			for i := from; i < to; i++ {
				s := all[i]
				if s.worker != nil && (i == from || s.worker != all[i-1].worker) {
					s.worker.link.Cork()
					defer s.worker.link.Uncork()
				}
				if !s.suspended { // or it is left to an errand
					s.spent = &spent
				}
				settle(s)
				settled[i].Store(true)
				corkedProgress[A](all[from:i+1], i+1, len(all))
			}
		}
		user := func(i int) uint32 { return all[i].user() }
		withPatience(settlePatience, func() { l.background.share(len(all), socketsPerRun, user, settleRun) }, func(unfinished <-chan struct{}) {
			if unfinished != nil && !l.leaveOverdue(id, all, settled) {
				<-unfinished
			}
			finish()
			l.mail.post(handoff.Settled{Handoff: id})
		})
	})
}

func (l *loop) resume(a handoff.Resume) (err error) {
	all := make([]settlement, len(a.Verdicts))
	for i, v := range a.Verdicts {
		all[i] = l.take(v)
	}
	// A handoff that may yet commit leaves its sockets behind one at a time.
	if len(all) == 1 && !all[0].suspended && all[0].socket != nil && all[0].socket.fenced {
		for _, id := range all[0].ids() {
			err = cmp.Or(err, l.ops.fds.NoteLeftBehind(a.Handoff, cookieOf(id)))
		}
	}
	settleAll[handoff.Resume](l, a.Handoff, all, nil, func(s settlement) {
		switch {
		case s.suspended && s.socket.any(func(m *socket) bool { return m.disconnected || l.ops.fds.GivenUp(m.fd, s.Handoff) }):
			// One is enough, for an agent may have died between two of them.
			for _, id := range s.ids() {
				l.queued = append(l.queued, handoff.Closed{Worker: s.Worker, Socket: id})
			}
			l.ops.errands.do(s.socket.user, func() {
				for _, m := range s.socket.group() {
					if l.ops.repair.Frozen(m.fd) {
						l.discard(s.Handoff, m)
					}
				}
				l.ops.close(s.socket)
			})
			s.worker.release(false, s.Loan)
		case s.suspended && (s.socket.stopped() || s.socket.any(func(m *socket) bool { return m.endangered }) || s.earlier != nil):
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

const firstWakePause, longestWakePause = 10 * time.Millisecond, 2 * time.Second

// wakeAndResume tries for as long as the kernel refuses, since a socket may have input that its client saw acknowledged.
func (l *loop) wakeAndResume(s settlement) {
	s.socket.dumping.Lock()
	defer s.socket.dumping.Unlock()
	if s.socket.inPlace() {
		l.ops.thawInPlace(s.Handoff, s.socket)
	}
	for _, m := range s.socket.group()[s.woken:] {
		if err := l.ops.wake(m); errors.Is(err, errReshaped) || err != nil && m.dormant != nil && m.dormant.Ended {
			l.counters.add(dropUnwoken, 1)
			l.log.Error("could not wake a socket, so ending it", "handoff", logID(s.Handoff), "flow", m.flow, "error", err)
			l.discard(s.Handoff, m)
		} else if err != nil {
			if s.pause == 0 {
				l.log.Error("could not wake a socket, so its client waits for the next try", "handoff", logID(s.Handoff), "flow", m.flow, "error", err)
			}
			l.wakeLater(s)
			return
		}
		s.woken++
	}
	var until time.Duration
	if s.socket.since == 0 || now()-s.socket.since > longFreeze {
		until = now() + answerPatience
	}
	l.resumeOnceAnswered(s, until)
}

// wakeLater gives up once the link has gone. The worker then lends the socket again on its next.
func (l *loop) wakeLater(s settlement) {
	s.spent, s.pause = nil, min(max(2*s.pause, firstWakePause), longestWakePause)
	l.ops.errands.later(s.pause, s.socket.user, func() {
		if call(l.mail, func(l *loop) bool { return l.workers[s.Worker] != nil }) {
			l.wakeAndResume(s)
		} else {
			l.ops.close(s.socket)
		}
	})
}

// After a longFreeze a socket's user timeout may be used up, and its next timer may come sooner than its client's
// answer. So its timeouts stay suspended till then. Its verdict waits too, or another loan could begin meanwhile.
const longFreeze, answerPatience, answerCheckEvery = 500 * time.Millisecond, 3 * time.Second, 20 * time.Millisecond

func (l *loop) resumeOnceAnswered(s settlement, until time.Duration) {
	endangered := func(m *socket) bool { return m.fd != workerlink.NoFD && l.ops.repair.Endangered(m.fd) }
	if until != 0 && s.socket.any(endangered) && now() < until {
		s.spent = nil // its run will be over
		l.ops.errands.later(answerCheckEvery, s.socket.user, func() { l.resumeOnceAnswered(s, until) })
		return
	}
	l.ops.unsuspend(s.socket)
	s.worker.resume(s.Verdict)
	l.closeSettled(s)
}

func (l *loop) release(a handoff.Release) {
	all, lent := make([]settlement, len(a.Loans)), 0
	for i, loan := range a.Loans {
		s := l.take(handoff.Verdict{Loan: loan})
		s.discard = a.Discard && s.socket != nil
		if all[i] = s; !s.discard || !s.socket.inPlace() {
			all[i], all[lent] = all[lent], s
			lent++
		}
	}
	var begin func() func()
	if lent < len(all) {
		begin = func() func() { return l.releaseInPlace(a, all[lent:]) }
	}
	settleAll[handoff.Release](l, a.Handoff, all[:lent], begin, func(s settlement) {
		if s.discard { // which was frozen, so this is not the loop
			l.discard(s.Handoff, s.socket.group()...)
			l.closeSettled(s)
		} else {
			l.ops.letGo(s.socket)
		}
		s.worker.release(a.Receipt, s.Loan)
	})
}

func (l *loop) discard(id handoff.ID, sockets ...*socket) {
	for _, s := range sockets {
		if err := l.ops.repair.Discard(s.fd); err != nil {
			l.log.Error("could not discard a socket", "handoff", logID(id), "flow", s.flow, "error", err)
		}
	}
}
