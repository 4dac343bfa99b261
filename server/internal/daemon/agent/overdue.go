package agent

import (
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// settlePatience is how long a worker that holds its socket's lock can keep a handoff's buckets from moving again.
const settlePatience = 2 * time.Second

var errOverdue = reason.Socket.Because("its last handoff is still waiting for it: its worker may be holding its lock")

// overdue has the sockets that a handoff ended without, and for each whether it has had its verdict since.
type overdue map[handoff.SocketID]*atomic.Bool

func (o overdue) has(id handoff.SocketID) bool { return o[id] != nil && !o[id].Load() }

// awaitEarlier is for a socket that its worker has reported on a new link. Two goroutines must not wake it at once.
func (s settlement) awaitEarlier() {
	for s.earlier != nil && !s.earlier.Load() {
		time.Sleep(patienceStep)
	}
}

// leaveOverdue reports whether a handoff may end while some of its sockets wait for their locks. None is
// borrowed again until it has had its verdict. One that is to be discarded is noted as given up, so it is
// fenced whatever its route, and no later agent wakes it. It is not for the loop to call.
func (l *loop) leaveOverdue(id handoff.ID, all []settlement, settled []atomic.Bool) bool {
	late, user := overdue{}, uint32(root)
	for i, s := range all {
		if settled[i].Load() {
			continue
		}
		for _, id := range s.ids() {
			if s.discard && l.ops.fds.NoteGivenUp(cookieOf(id)) != nil {
				return false
			}
		}
		late[s.Socket], user = &settled[i], s.user()
	}
	l.log.Warn("a handoff ends before some of its sockets have had their verdicts; their worker may be holding a lock",
		"handoff", logID(id), "sockets", len(late), "uid", user)
	l.mail.do(func(l *loop) {
		for id, settled := range l.overdue {
			if !settled.Load() {
				late[id] = settled
			}
		}
		l.overdue = late
	})
	return true
}
