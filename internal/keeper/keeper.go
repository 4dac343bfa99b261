//go:build linux

package keeper

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	wl "github.com/tidewater/relay/internal/workerlink"
)

const (
	maxBytes = 256 << 20
	maxKeep  = 4 << 10
	// maxIdle is how long a client with nothing unread waits for a worker. It is then better off reconnecting.
	maxIdle = time.Minute
)

// A Keeper keeps the copies of all of a host's workers, within one bound.
type Keeper struct {
	maxIdle time.Duration

	mu             sync.Mutex
	sockets, bytes int // the room that is left
}

// New returns a keeper with room for so many sockets.
func New(sockets int) *Keeper { return &Keeper{maxIdle: maxIdle, sockets: sockets, bytes: maxBytes} }

// take gives room back if its arguments are negative.
func (k *Keeper) take(sockets, bytes int) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if sockets > k.sockets || bytes > k.bytes {
		return false
	}
	k.sockets, k.bytes = k.sockets-sockets, k.bytes-bytes
	return true
}

// A listener is what is kept of one worker's. It belongs to the goroutine in Keep, except in speak.
type listener struct {
	*Keeper
	Agent
	keep    *wl.Keep
	beacon  int
	sockets map[uint64]*socket
	full    bool // it has said that there is no room

	turn      sync.Mutex  // guards sockets in speak
	table     *Table      // for the next agent, or nil
	stale     atomic.Bool // the shelf has sockets that have gone
	unshelved error       // why the next agent would get nothing
}

type socket struct {
	*wl.Copy
	fd, size  int
	suspended bool
}

// Keep takes over table, and serves a link whose first message was keep. It returns when it has no socket left, or
// ctx has ended.
func (k *Keeper) Keep(ctx context.Context, link interface {
	Receive() (*wl.Message, int, error)
}, keep *wl.Keep, table int, agent Agent,
) error {
	l := &listener{Keeper: k, Agent: agent, keep: keep, beacon: wl.NoFD, sockets: map[uint64]*socket{}}
	defer l.close()
	last := &Table{table}
	err := l.collect(link.Receive, last)
	if l.Inherited { // so the link that systemd has stays true. A worker's table is not written: that could be made to wait
		l.table = last
	} else {
		wl.CloseDescriptor(table)
	}
	if err != nil || len(l.sockets) == 0 {
		return err
	}
	l.Log.Warn("a worker has exited without Retire, so the agent keeps its connections: start another before you stop the agent", "connections", len(l.sockets))
	l.stale.Store(false)
	if l.unshelved = l.openShelf(); l.unshelved != nil && l.Shelved && !l.Inherited {
		_ = l.Shelf(nil) // the worker's link would not say which sockets have gone
	}
	l.speak(ctx)
	left := len(l.sockets)
	if l.table != nil && left == 0 {
		_ = l.Shelf(nil)
	} else if l.table != nil && (l.stale.Load() || l.unshelved != nil) {
		l.unshelved = l.shelve()
	}
	if left > 0 && l.unshelved != nil {
		l.Log.Error("closing connections that no worker has taken", "connections", left, "error", l.unshelved)
	} else if left > 0 {
		l.Log.Warn("leaving connections that no worker has taken: they are closed unless systemd is restarting the agent", "connections", left)
	}
	return nil
}

// collect returns nil when the worker has gone, and leaves only the copies that are good.
func (l *listener) collect(receive func() (*wl.Message, int, error), table *Table) error {
	if hello := l.keep.GetHello(); hello == nil || hello.GetListening() || proto.Size(l.keep) > maxKeep || !table.inMemory() {
		return errors.New("malformed Keep")
	}
	for {
		m, fd, err := receive()
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return err
		}
		if err := l.note(m, fd); err != nil {
			if fd != wl.NoFD {
				wl.CloseDescriptor(fd)
			}
			return err
		}
	}
	if table.isLocked() {
		return errors.New("the link has ended, and its worker has not")
	}
	for cookie, s := range l.sockets {
		if !s.update(table.read(s.GetRow())) {
			l.drop(cookie)
		}
	}
	return nil
}

// note keeps fd, unless it fails.
func (l *listener) note(m *wl.Message, fd int) error {
	switch c := m.GetCopy(); {
	case m.GetClosed() != nil:
		l.drop(m.GetClosed().GetSocket())
	case m.GetLit() != nil && l.beacon == wl.NoFD && isLoneUnixSocket(fd):
		l.beacon = fd
	case c.GetCargo() != nil && isConnection(fd, c.GetOpened().GetSocket()):
		l.drop(c.GetOpened().GetSocket())
		if !l.Moves(c.GetOpened()) { // it would wait for ever
			wl.CloseDescriptor(fd)
			break
		}
		if size := proto.Size(c); l.take(1, size) {
			l.sockets[c.GetOpened().GetSocket()] = &socket{Copy: c, fd: fd, size: size}
			break
		}
		if wl.CloseDescriptor(fd); !l.full {
			l.full = true
			l.Log.Warn("no room to keep all of a worker's connections, so it must not exit without Retire")
		}
	default:
		return fmt.Errorf("a bad %T among copies", m.GetBody())
	}
	return nil
}

func isConnection(fd int, cookie uint64) bool {
	own, err := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_COOKIE)
	return err == nil && own == cookie && option(fd, unix.SO_PROTOCOL) == unix.IPPROTO_TCP && option(fd, unix.SO_ACCEPTCONN) == 0
}

// isLoneUnixSocket is false of the link itself, which would then never end.
func isLoneUnixSocket(fd int) bool {
	_, err := unix.Getpeername(fd)
	return errors.Is(err, unix.ENOTCONN) && option(fd, unix.SO_DOMAIN) == unix.AF_UNIX && option(fd, unix.SO_ACCEPTCONN) == 0
}

func option(fd, name int) int {
	value, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, name)
	if err != nil {
		return -1
	}
	return value
}

// update reports whether the copy is good.
func (s *socket) update(r Row) bool {
	sent := len(s.Cargo.GetUnflushed()) - int(r.Unflushed)
	if !r.Held || sent < 0 {
		return false
	}
	if !r.Suspended || r.Handoff != s.Handoff {
		s.Ticket = nil
	}
	s.suspended, s.Handoff, s.Opened.Epoch = r.Suspended, r.Handoff, r.Epoch
	s.Cargo.Unflushed, s.Cargo.Failure = s.Cargo.Unflushed[sent:], r.Failure
	return true
}

func (l *listener) drop(cookie uint64) {
	if s := l.sockets[cookie]; s != nil {
		l.record(s, Row{})
		l.stale.Store(true)
		delete(l.sockets, cookie)
		wl.CloseDescriptor(s.fd)
		l.take(-1, -s.size)
	}
}

func (l *listener) close() {
	l.closeTable() // first, for the rest are the next agent's
	for cookie := range l.sockets {
		l.drop(cookie)
	}
	if l.beacon != wl.NoFD {
		wl.CloseDescriptor(l.beacon)
	}
}
