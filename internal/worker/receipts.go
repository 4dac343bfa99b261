//go:build linux

package worker

import (
	"errors"
	"fmt"
	"maps"

	"github.com/tidewater/relay/internal/workerlink"
)

// A worker that retires hears what became of the sockets that it passed on, here or on another host.

// receipts is what has become of the sockets that a listener has passed to other workers. Its mu guards them.
type receipts struct {
	// owed counts sockets by handoff, during Retire. Each handoff counts in open, which keeps the link.
	owed map[uint64]int
	// overdue are those that are no longer waited for. A later Retire does not fail for one that has come since.
	overdue map[uint64]int

	ended, unconfirmed int
	why                string
}

// expectReceipt is called before a socket is released, since it may be the last.
func (l *Listener) expectReceipt(handoff uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.retiring.Load() == 0 || l.open == 0 {
		return
	}
	if l.receipts.owed == nil {
		l.receipts.owed = map[uint64]int{}
	}
	if l.receipts.owed[handoff]++; l.receipts.owed[handoff] == 1 {
		l.open++
	}
}

func (l *Listener) hearReceipt(m *workerlink.Receipt) {
	l.mu.Lock()
	r := &l.receipts
	r.ended, r.unconfirmed = r.ended+int(m.GetEnded()), r.unconfirmed+int(m.GetUnconfirmed())
	if m.GetReason() != "" {
		r.why = m.GetReason()
	}
	_, owed := r.owed[m.GetHandoff()]
	delete(r.owed, m.GetHandoff())
	delete(r.overdue, m.GetHandoff())
	l.mu.Unlock()
	if owed {
		l.descriptorClosed()
	}
}

// giveUpReceipts waits for them no longer.
func (l *Listener) giveUpReceipts() {
	l.mu.Lock()
	r, owed := &l.receipts, l.receipts.owed
	if r.overdue == nil {
		r.overdue = owed
	} else {
		maps.Copy(r.overdue, owed)
	}
	r.owed = nil
	l.mu.Unlock()
	for range owed {
		l.descriptorClosed()
	}
}

// lossSoFar fails unless every socket that was passed on is known to have been served.
func (l *Listener) lossSoFar() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch r := l.receipts; {
	case r.ended > 0:
		return fmt.Errorf("%d connections ended as they arrived at another worker, and their clients were cut off: %s", r.ended, r.why)
	case r.unconfirmed > 0:
		return fmt.Errorf("%d connections have moved, and are not known to be served: %s", r.unconfirmed, r.why)
	case len(r.overdue) > 0:
		return errors.New("some connections have moved, and are not known to be served: the agent sent no receipt for them")
	}
	return nil
}
