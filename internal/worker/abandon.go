//go:build linux

package worker

import (
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A move can end a connection in two places: where the application closes it instead of handing it off,
// and where it cannot carry on from the state. Either way the agent is told, and the drain fails.

var (
	errClosedInstead   = errors.New("it was closed when asked to move; answer ErrMoving with Handoff")
	errClosedOnArrival = errors.New("it was closed as it arrived; refuse such a state in CheckState, or call Stay first if it had finished")
)

// aMoment is how long an application is taken to need to act on a client's end, or on a connection that has just resumed.
const aMoment = time.Second

// closeMoving leaves a token in the channel, which shows whether anybody has received from it. A download that
// ends just as a move asks for it makes the very same calls as a handler that gives up because of the move.
func (c *Conn) closeMoving() {
	c.moving <- struct{}{}
	close(c.moving)
}

func (c *Conn) sawMoving() bool { return c.told && c.moving != nil && len(c.moving) == 0 }

// closesForMove reports whether it is a move that makes the application close c.
func (c *Conn) closesForMove() bool {
	return c.told && c.stays == 0 && (c.readMoving || c.quit || c.sawMoving() && !c.followsClientsEnd())
}

// closesOnArrival reports whether a Close now would show that the application cannot carry on from c's state. A connection that has
// finished makes the same calls, so the application tells them apart: it refuses the first kind in CheckState, or calls Stay for the second.
func (c *Conn) closesOnArrival() bool {
	s := c.socket
	used := func(m *socket) bool { return m.conn != nil && m.conn.tried }
	return c.unchecked && s.adopted && !c.told && c.stayedAt == 0 && s.isResuming() && !slices.ContainsFunc(s.members(), used)
}

// Unchecked is part of [Base].
func (c *Conn) Unchecked() {
	_ = c.do("resume", func(s *socket) { c.unchecked = !s.writeClosed }) // one that has said all has nothing to lose
}

// followsClientsEnd reports whether the client has just ended its stream, and has been sent nothing since that was read.
func (c *Conn) followsClientsEnd() bool {
	info := c.socket.tcpInfo()
	return c.readLast && info.State == unix.BPF_TCP_CLOSE_WAIT && time.Duration(info.Last_ack_recv)*time.Millisecond < aMoment
}

// Abandon is part of [Base].
func (c *Conn) Abandon(why error) { _ = c.do("close", func(*socket) { c.client().abandon(why) }) }

// AbandonIfResuming is Abandon for a failure that is the move's only if the application has yet to take c up.
func (c *Conn) AbandonIfResuming(why error) {
	_ = c.do("close", func(s *socket) {
		if s.resumedAt != 0 {
			c.abandon(why)
		}
	})
}

// AbandonIfUntried is AbandonIfResuming for a failure that the client's input may have caused, if a layer had some buffered.
func (c *Conn) AbandonIfUntried(why error) {
	_ = c.do("close", func(s *socket) {
		if s.resumedAt != 0 && !c.tried && c.stays == 0 {
			c.abandon(why)
		}
	})
}

func (c *Conn) abandon(why error) {
	s := c.socket
	if c.abandoned || !c.quit && slices.ContainsFunc(s.members(), (*socket).isOver) {
		return
	}
	c.abandoned = true
	s.listener.config.Logger.Error("relay: a move has ended a connection", "client", s.client, "reason", why)
	s.listener.reportAbandoned(s, s.adopted && !c.told)
	s.decline(reasonAbandoned)
}

func (l *Listener) reportAbandoned(s *socket, arrived bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if arrived {
		l.cutOffAt = time.Now()
	}
	l.sendLocked(abandonedMessage(s, arrived))
}

// Resuming is part of [Base].
func (c *Conn) Resuming() (done func()) {
	_ = c.do("resume", func(*socket) { c.resuming++ })
	return sync.OnceFunc(func() {
		_ = c.do("resume", func(s *socket) { c.resuming, s.resumedAt = c.resuming-1, 0 })
	})
}

// TakeUp says that the application has carried on with c, though it may have neither read nor written.
func (c *Conn) TakeUp() { _ = c.do("resume", func(s *socket) { s.resumedAt = 0 }) }

// isResuming reports whether a move has brought the socket, and may yet turn out to have ended it.
// The application's first Read or Write says that it has not.
func (s *socket) isResuming() bool {
	if c := s.conn; c != nil && c.resuming > 0 {
		return true
	}
	return s.usable() && !s.closed && s.resumedAt != 0 && time.Since(processStart)-s.resumedAt < aMoment
}
