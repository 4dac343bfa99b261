package agent

import (
	"errors"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// answers are what one worker has said, in one go, to the Yield or the Adopt of one handoff.
type answers struct {
	from    *worker
	handoff handoff.ID
	all     []answer
}

// An answer is for one group.
type answer struct {
	socket   handoff.SocketID
	declined reason.Reason
	lent     *socket // nil unless its worker has yielded it; closed if it is declined too
	size     int
	owner    owner
}

func (l *loop) hearAnswers(as answers) {
	heard := make(handoff.Answers, 0, len(as.all))
	for _, a := range as.all {
		loan := handoff.Loan{Handoff: as.handoff, Worker: as.from.id, Socket: a.socket}
		if finished := a.lent.isFinished(); a.lent == nil || l.takeLoan(as.from, loan, &a) {
			heard = append(heard, handoff.Answered{Loan: loan, Declined: a.declined, Size: a.size, Finished: finished})
		}
	}
	if len(heard) > 0 {
		l.step(heard)
	}
}

// isFinished reports whether the application has closed s and all its legs.
func (s *socket) isFinished() bool {
	for m := range s.members {
		if !m.cargo.GetClosed() {
			return false
		}
	}
	return s != nil
}

// takeLoan reports whether the loan was still wanted.
func (l *loop) takeLoan(w *worker, loan handoff.Loan, a *answer) bool {
	sock := l.borrowed[keyOf(loan)]
	if sock == nil || sock.lender != w.id || sock.kept || sock.fd != workerlink.NoFD {
		l.ops.letGo(a.lent) // too late, and its verdict has been sent
		return false
	}
	if a.lent.fd == workerlink.NoFD && !a.lent.kept {
		return true
	}
	asked, group := sock.group(), a.lent.group()
	err := compareGroups(asked, group)
	if a.lent.kept && !sock.mayKeep {
		err = errors.New("its worker has kept the descriptor, which is needed")
	}
	if err != nil {
		a.declined = socketTrouble(err)
		l.ops.letGo(a.lent)
		return true
	}
	sock.size = a.size
	for i, m := range asked {
		m.kept, m.keepAlive = group[i].kept, group[i].keepAlive
		m.fd, m.user, m.owner, m.cargo = group[i].fd, w.uid, a.owner, group[i].cargo
		// With a backlog its SO_LINGER is its worker's, and must be there even if the next dies before it can set that.
		if m.cargo.GetUntouched() && len(m.cargo.GetUnflushed()) == 0 && !l.layout.IsLeg(m.flow) {
			m.inherited = w.inherited
		}
	}
	return true
}
