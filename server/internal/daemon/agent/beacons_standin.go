package agent

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/daemon/agent/member"
)

// A worker that names no beacon has its process stand in for one. That lasts from its first client until the process
// ends, or its link does with nothing at stake. It is pinned, so that the next agent waits for the worker too.
//
// That misses a process in another PID namespace, a child, and clients that come while there is no link.
// So the gate also notes each socket of that port until it is closed (unclosed.go).

func (w *worker) asBeaconless() member.Beaconless { return member.Beaconless{Port: w.port, PID: w.pid} }

// standIn begins that once w has finished its greeting and has had a client, before the Node hears of either.
func (s *reader) standIn(w *worker, hasClient bool) {
	if s.hadClient = s.hadClient || hasClient; w.beaconless && s.ready && s.hadClient && !s.stoodIn {
		s.stoodIn = true
		s.heard = append(s.heard, task{run: func(l *loop) { l.noteBeaconless(w) }})
	}
}

func (l *loop) noteBeaconless(w *worker) {
	if b := w.asBeaconless(); (w.proven || l.portOwners[w.port] == w.uid) && l.workers[w.id] != nil && !slices.Contains(l.beaconless, b) {
		l.setBeaconless(append(l.livingBeaconless(), b))
	}
}

// forgetBeaconless is called as w's link ends, before the Node hears of that.
func (l *loop) forgetBeaconless(w *worker) {
	if w == nil || !w.beaconless || l.node.AtStake(w.id) || l.mail.ctx.Err() != nil {
		return
	}
	for _, other := range l.workers {
		if other != w && other.asBeaconless() == w.asBeaconless() {
			return
		}
	}
	l.setBeaconless(slices.DeleteFunc(slices.Clone(l.beaconless), func(b member.Beaconless) bool { return b == w.asBeaconless() }))
}

// livingBeaconless forgets the others, before their process IDs are used again.
func (l *loop) livingBeaconless() []member.Beaconless {
	l.setBeaconless(slices.DeleteFunc(slices.Clone(l.beaconless), func(b member.Beaconless) bool { return !l.table.Runs(b.PID) }))
	return slices.Clone(l.beaconless)
}

func (l *loop) setBeaconless(all []member.Beaconless) {
	if slices.Equal(all, l.beaconless) {
		return
	}
	l.beaconless = all
	if err := l.memory.Change(func(m *member.Memo) { m.Beaconless = all }); err != nil {
		l.log.Error("could not pin which workers have no beacon", "error", err)
	}
}

func (l *loop) watchBeaconless(w *worker) error {
	if _, owned := l.portOwners[w.port]; !owned || !w.beaconless {
		return nil
	}
	if err := l.notes.WatchPort(w.port); err != nil {
		return fmt.Errorf("the worker has no beacon, and the gate cannot follow its sockets: %w", err)
	}
	return nil
}

// noteAdopted is for a socket that may bring input, and have ended already.
func (l *loop) noteAdopted(w *worker, s *socket) {
	if !w.beaconless {
		return
	}
	if err := l.notes.NoteUnclosed(s.fd, cookieOf(s.id), w.port); err != nil {
		l.log.Error("could not note a socket of a worker that has no beacon", "error", err)
	}
}

// hasUnseenHolder reports whether some process may hold a worker's socket that no link has reported. It takes
// two looks to say no, if there is any such socket, since each is one for a moment as it begins and as it ends.
func (l *loop) hasUnseenHolder() bool {
	noted, err := l.notes.Unclosed()
	before, lasting := l.unreported, err != nil
	if time.Since(l.unreportedAt) > maxLookGap {
		before = nil
	}
	l.unreported, l.unreportedAt = map[uint64]bool{}, time.Now()
	for cookie, port := range noted {
		_, owned := l.portOwners[port]
		if (owned || !slices.Contains(l.listedPorts, port)) && !l.node.IsReported(socketID(port, cookie)) {
			l.unreported[cookie], lasting = true, lasting || before == nil || before[cookie]
		}
	}
	return lasting
}

// maxLookGap is several of the Node's pauses between surveys, and less than it waits for the first.
const maxLookGap = 30 * time.Second
