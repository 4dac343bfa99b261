package agent

import (
	"fmt"
	"slices"
)

// A worker that names no beacon has its process stand in for one. That lasts from its first client until the process
// ends, or its link does with nothing at stake. It is pinned, so that the next agent waits for the worker too.

type beaconless struct {
	Port uint16
	PID  int
}

func (w *worker) asBeaconless() beaconless { return beaconless{w.port, w.pid} }

func (b beaconless) name() string { return fmt.Sprintf("%d/pid-%d", b.Port, b.PID) }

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
	l.setBeaconless(slices.DeleteFunc(slices.Clone(l.beaconless), func(b beaconless) bool { return b == w.asBeaconless() }))
}

// livingBeaconless forgets the others, before their process IDs are used again.
func (l *loop) livingBeaconless() []beaconless {
	l.setBeaconless(slices.DeleteFunc(slices.Clone(l.beaconless), func(b beaconless) bool { return !l.table.Runs(b.PID) }))
	return slices.Clone(l.beaconless)
}

func (l *loop) setBeaconless(all []beaconless) {
	if slices.Equal(all, l.beaconless) {
		return
	}
	l.beaconless = all
	if err := l.memory.change(func(m *memo) { m.Beaconless = all }); err != nil {
		l.log.Error("could not pin which workers have no beacon", "error", err)
	}
}
