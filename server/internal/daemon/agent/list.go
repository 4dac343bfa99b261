package agent

import (
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
)

// acceptPatience is how long a busy worker gets to empty its accept queue. A list of sockets takes much longer.
const acceptPatience = 4 * time.Millisecond

func (l *loop) listSockets(a handoff.ListSockets) error {
	begun := now()
	// A worker with no link cannot be polled for what it has accepted.
	if a.IfQueued && len(l.absentWorkers(l.node.Unlinked)) == 0 {
		if emptied, err := l.awaitAccepts(); emptied || err != nil {
			return err
		}
	}
	sockets, err := l.table.Connections()
	var listed handoff.Listed
	for _, seen := range l.observations(sockets) {
		if seen.State == handoff.TimeWait {
			listed.Ended = append(listed.Ended, seen.Flow)
		} else {
			listed.Flows = append(listed.Flows, seen.Flow)
		}
	}
	listed.Took = now() - begun
	l.queued = append(l.queued, listed)
	return err
}

// awaitAccepts reports whether each accept queue was seen empty, so that all that was in it at the call has been accepted.
func (l *loop) awaitAccepts() (emptied bool, _ error) {
	var queues acceptQueues
	err := queues.look(l.table)
	for begun := now(); err == nil && len(queues.waiting) > 0 && now()-begun < acceptPatience; {
		time.Sleep(acceptPatience / 8)
		err = queues.look(l.table)
	}
	return len(queues.waiting) == 0, err
}
