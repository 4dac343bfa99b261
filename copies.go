//go:build linux

package relay

import (
	"cmp"
	"errors"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/keeper"
	"github.com/tidewater/relay/internal/workerlink"
)

const (
	// maxCopyWait is how long anything waits for an agent that takes no copy.
	maxCopyWait = time.Second
	// recopyPause keeps an agent that refuses copies from being sent all at each call. A restart takes longer.
	recopyPause = 100 * time.Millisecond
)

// A process may exit at any time once its listener is closed. So the agent gets a copy of
// each socket that no application is serving: see package keeper. The copies go out in the
// background, and the table, which never blocks, is written before a socket changes.
type copies struct {
	listener *listener

	mu         sync.Mutex // taken after a socket's, and before no other
	table      *keeper.Table
	conn       *net.UnixConn // the agent takes its end for our exit
	withdrawn  bool
	rows       map[*socket]uint32
	lastRow    uint32
	queue      []func() (*workerlink.Message, int)
	sent       int
	progressed time.Time
}

// startCopying is called by Close, and again whenever an agent may have come or gone.
func (l *listener) startCopying() {
	if !l.isClosed() || !l.everLinked.Load() || l.stationary.Load() {
		return
	}
	l.copyTurn.Lock()
	defer l.copyTurn.Unlock()
	old := l.copies.Load()
	if good, _ := old.condition(); good { // to send them again would leave a moment in which an exit loses them
		return
	}
	old.withdraw()
	l.copies.Store(&copies{listener: l, rows: map[*socket]uint32{}})
	for _, s := range l.held() {
		s.mu.Lock()
		s.updateCopy()
		s.mu.Unlock()
	}
}

// condition reports whether an agent has the copies or will get them, and if not, whether their link has ended.
func (c *copies) condition() (good, ended bool) {
	if c == nil {
		return false, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn == nil || c.withdrawn {
		return !c.withdrawn, c.conn != nil
	}
	raw, _ := c.conn.SyscallConn() // fails only for nil
	_ = raw.Control(func(fd uintptr) {
		state := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		_, err := unix.Poll(state, 0)
		ended = err == nil && state[0].Revents != 0 // it is interrupted only if nothing has happened
	})
	return !ended, ended
}

// updateCopy must be called when a socket has changed, before it is touched or the agent is told.
func (s *socket) updateCopy() { s.describeCopy(0) }

func (s *socket) describeCopy(failure syscall.Errno) {
	c := s.listener.copies.Load()
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	row, wanted := c.rows[s], s.conn == nil && !s.closed && !s.gone && !s.checking
	switch {
	case c.withdrawn || row == 0 && !wanted:
		return
	case !wanted:
		delete(c.rows, s)
		c.failLocked(c.table.Write(row, keeper.Row{}))
		c.sendLocked(func() (*workerlink.Message, int) { return closedMessage(s), workerlink.NoFD })
		return
	case row == 0:
		if c.lastRow++; c.lastRow == 1 {
			c.failLocked(c.open())
		}
		row, c.rows[s] = c.lastRow, c.lastRow
		c.sendLocked(func() (*workerlink.Message, int) { return c.copyOf(s, row) })
	}
	if !c.withdrawn {
		c.failLocked(c.table.Write(row, keeper.Row{
			Held: true, Suspended: s.suspended, Handoff: s.handoff, Epoch: s.epoch,
			Unflushed: uint32(len(s.unflushed)), Failure: uint32(cmp.Or(s.errno(), failure)),
		}))
	}
}

// resetDespiteCopies sends the reset now. A close would leave it until a paused agent had closed its copy.
func (s *socket) resetDespiteCopies() {
	if s.listener.copies.Load() != nil {
		nowhere := unix.RawSockaddr{Family: unix.AF_UNSPEC}
		_, _, _ = unix.Syscall(unix.SYS_CONNECT, uintptr(s.fd), uintptr(unsafe.Pointer(&nowhere)), unsafe.Sizeof(nowhere))
	}
}

// copyOf returns nil if that copy is no longer wanted, or cannot be made.
func (c *copies) copyOf(s *socket, row uint32) (*workerlink.Message, int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c.mu.Lock()
	wanted := c.rows[s] == row && !c.withdrawn
	c.mu.Unlock()
	if !wanted || len(s.state)+len(s.unread)+len(s.unflushed) > maxCargo {
		return nil, workerlink.NoFD
	}
	fd, err := s.listener.spares.duplicate(s.fd)
	if err != nil {
		return nil, workerlink.NoFD
	}
	return copyMessage(s, row), fd
}

// open cannot block: a Unix socket connects or fails at once.
func (c *copies) open() (err error) {
	l := c.listener
	if c.table, err = keeper.NewTable(); err != nil {
		return err
	}
	// The first, if there is one, takes copies while the agent is being restarted too.
	for _, path := range []string{l.config.Agent + keeper.SocketSuffix, l.config.Agent} {
		if c.conn, err = net.DialUnix("unix", nil, &net.UnixAddr{Net: "unix", Name: path}); err == nil {
			break
		}
	}
	if err != nil {
		return err
	}
	_ = c.conn.SetWriteBuffer(1 << 30) // as much as the host allows, for an agent that is not reading
	table, noTable := workerlink.Duplicate(c.table.FD())
	beacon, noBeacon := l.beacon.Duplicate()
	c.sendLocked(func() (*workerlink.Message, int) { return keepMessage(l), table })
	c.sendLocked(func() (*workerlink.Message, int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if !c.withdrawn {
			c.failLocked(c.table.Lock()) // only now, since closing the duplicate would have undone it
		}
		return litMessage(), beacon
	})
	return errors.Join(noTable, noBeacon)
}

func (c *copies) sendLocked(next func() (*workerlink.Message, int)) {
	if c.withdrawn {
		return
	}
	if c.queue = append(c.queue, next); len(c.queue) == 1 {
		c.progressed = time.Now()
		go c.sendQueued()
	}
}

func (c *copies) sendQueued() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.queue) > 0 { // even if it is withdrawn, so that each descriptor is closed
		next := c.queue[0]
		c.mu.Unlock()
		var err error
		if m, fd := next(); m != nil {
			if err = workerlink.SendFirst(c.conn, m, fd); fd != workerlink.NoFD {
				workerlink.CloseDescriptor(fd)
				c.listener.spares.refill() // it may have been one of them
			}
		}
		c.mu.Lock()
		c.queue, c.sent, c.progressed = c.queue[1:], c.sent+1, time.Now()
		c.failLocked(err)
	}
}

// awaitCopies returns when the kernel has the copies that were due. It keeps them for an agent that is paused.
func (l *listener) awaitCopies() {
	if l.copies.Load() == nil || !l.awaitLatestCopies().wentWithAgent() {
		return
	}
	if last := l.recopied.Load(); last == nil || time.Since(*last) > recopyPause {
		for range 2 { // the next agent may come, and go, while this waits
			began := time.Now()
			l.startCopying() // keepLinked would too, but the process may exit first
			if !l.awaitLatestCopies().wentWithAgent() || time.Since(began) < recopyPause {
				break
			}
		}
		now := time.Now()
		l.recopied.Store(&now)
	}
}

func (c *copies) wentWithAgent() bool {
	_, ended := c.condition()
	return ended && strings.HasSuffix(c.conn.RemoteAddr().String(), keeper.SocketSuffix)
}

func (l *listener) awaitLatestCopies() *copies {
	l.copyTurn.Lock()
	c := l.copies.Load()
	l.copyTurn.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	for due := c.sent + len(c.queue); c.sent < due && !c.withdrawn && time.Since(c.progressed) < maxCopyWait; c.mu.Lock() {
		c.mu.Unlock()
		time.Sleep(lookAgain / 10)
	}
	return c
}

func (c *copies) failLocked(err error) {
	if err != nil && !c.withdrawn {
		c.withdrawLocked()
		go c.listener.config.Logger.Warn("relay: the agent cannot keep this listener's connections, so call Retire before you exit", "error", err)
	}
}

func (c *copies) withdraw() {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.withdrawLocked()
	}
}

func (c *copies) withdrawLocked() {
	if c.table != nil && !c.withdrawn {
		c.table.Erase() // first, so that the agent finds nothing to speak for
	}
	if c.withdrawn = true; c.conn != nil {
		_ = c.conn.Close()
	}
}
