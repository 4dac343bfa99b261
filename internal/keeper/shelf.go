//go:build linux

package keeper

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	wl "github.com/tidewater/relay/internal/workerlink"
)

const (
	// shelfPatience matters only if the kernel has no room. It is well within what a stopping agent waits.
	shelfPatience = 2 * time.Second
	// reshelvePause is how long a socket that has gone stays open in the old link, unless the link is big.
	reshelvePause = 100 * time.Millisecond
)

// openShelf does what the worker did: it leaves a table, and copies on a link that has ended.
// Nobody reads that link until the next agent does, so this one may stop or crash at any time.
func (l *listener) openShelf() (err error) {
	if l.Shelf == nil {
		return errors.New("nothing holds them for the next agent")
	} else if l.table != nil {
		return l.shelve()
	}
	if l.table, err = NewTable(); err != nil {
		return err
	}
	row := uint32(0)
	for _, s := range l.sockets {
		s.Row, row = row, row+1
		if err := l.table.Write(s.Row, s.row()); err != nil {
			l.closeTable()
			return err
		}
	}
	return l.shelve()
}

func (s *socket) row() Row {
	return Row{
		Held: true, Suspended: s.suspended, Epoch: s.Opened.GetEpoch(), Handoff: s.Handoff,
		Unflushed: uint32(len(s.Cargo.GetUnflushed())), Failure: s.Cargo.GetFailure(),
	}
}

// record must be called before the agent is told of a change.
func (l *listener) record(s *socket, r Row) {
	if l.table != nil {
		_ = l.table.Write(s.Row, r) // the row has its memory, so it cannot fail
	}
}

// closeTable leaves its rows as they are.
func (l *listener) closeTable() {
	if l.table != nil {
		wl.CloseDescriptor(l.table.fd)
		l.table = nil
	}
}

// tendShelf replaces the link when sockets have gone, since a descriptor cannot be taken out of one.
func (l *listener) tendShelf(ctx context.Context) {
	for pause := reshelvePause; rest(ctx, pause); {
		if began := time.Now(); l.stale.Swap(false) {
			l.unshelved = l.shelve()
			pause = max(reshelvePause, 10*time.Since(began))
			if l.unshelved != nil {
				pause = min(pause, relinkPause) // that time went in waiting, not in work
			}
		}
	}
}

// shelve leaves the shelf stale if it fails, so that it is tried again.
func (l *listener) shelve() error {
	err := l.replaceLink()
	if err != nil {
		l.stale.Store(true)
	}
	if err != nil && l.unshelved == nil {
		l.Log.Warn("could not store kept connections, so a crash of the agent may lose them: trying again", "error", err)
	} else if err == nil && l.unshelved != nil {
		l.Log.Info("stored the kept connections")
	}
	return err
}

func (l *listener) replaceLink() error {
	ours, theirs, err := socketPair()
	if err != nil {
		return err
	}
	if err := errors.Join(l.sendCopies(ours), ours.Close()); err != nil {
		return errors.Join(err, theirs.Close())
	}
	return l.Shelf(theirs)
}

// sendCopies takes turn for one socket at a time, so that no move waits for it.
func (l *listener) sendCopies(c *net.UnixConn) error {
	_ = c.SetWriteDeadline(time.Now().Add(shelfPatience))
	_ = c.SetWriteBuffer(2 * maxBytes)
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 2*maxBytes) })
	}
	err := wl.SendFirst(c, &wl.Message{Body: &wl.Message_Keep{Keep: l.keep}}, l.table.fd)
	if err == nil && l.beacon != wl.NoFD {
		err = wl.SendFirst(c, &wl.Message{Body: &wl.Message_Lit{Lit: &wl.Lit{}}}, l.beacon)
	}
	l.turn.Lock()
	cookies := slices.Collect(maps.Keys(l.sockets))
	l.turn.Unlock()
	for _, cookie := range cookies {
		l.turn.Lock()
		if s := l.sockets[cookie]; s != nil && err == nil {
			err = wl.SendFirst(c, &wl.Message{Body: &wl.Message_Copy{Copy: s.Copy}}, s.fd)
		}
		l.turn.Unlock()
	}
	return err
}
