//go:build linux

package worker

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"
)

// Linux answers input that a closed socket will never read with a reset, so that the client cannot think that it
// was read. So does the library, but it delivers the output first, which Linux would drop.

// linger is how long to wait for a client to close its own half, as Linux does.
func (c *Config) linger() time.Duration { return cmp.Or(c.Linger, time.Minute) }

// maxStall is as long as TCP waits for a silent client. A steady reader shows no
// progress until it has freed much of its buffer, which can take minutes.
const maxStall = 15 * time.Minute

// stall is how long to wait for a client to take more.
func (c *Config) stall() time.Duration { return cmp.Or(c.Linger, maxStall) }

// maxDeliveryLook is how late the library may notice that a client has had its last byte.
const maxDeliveryLook = time.Second

// linger sees a closing socket to its end, unless it is suspended first. It takes mu.
func (s *socket) linger() {
	s.mu.Lock()
	ended := s.awaitEnd() && s.awaitHostLegs()
	s.lingering = false
	s.vacated.Broadcast()
	if ended {
		s.enter(gone)
	}
	s.mu.Unlock()
	if ended {
		s.listener.dispose([]*socket{s}, func() { s.listener.send(closedMessage(s)) })
	}
}

// awaitEnd reports whether the descriptor should now be closed. Only the client taking our bytes counts as
// progress. Time does not count while this process is paused, or the client is silent: it may be this host
// that is cut off, and TCP has its own timeout. The wait of a Write that a move took over comes on top.
func (s *socket) awaitEnd() bool {
	interval := s.closingClient.within(s.listener.config.linger()) / 4
	began := time.Now()
	left, idle, looked := -1, time.Duration(0), began
	for s.usable() {
		now := time.Now()
		if idle, looked = idle+min(now.Sub(looked), interval), now; s.broken == nil && s.ended() {
			return true
		}
		if n := s.undelivered(); n != left || n > 0 && (s.unanswered() || s.closingClient != nil && s.isKeptIn()) {
			left, idle = n, 0
		}
		if s.broken != nil || s.discarded && left == 0 || idle-s.patience >= s.closingClient.within(s.idleLimit(left)) {
			s.giveUp(left)
			return true
		}
		s.refuseInput()
		s.vacated.Broadcast()
		pause := interval
		if left > 0 { // nothing wakes a reader at the last acknowledgement
			pause = min(time.Millisecond+now.Sub(began)/4, maxDeliveryLook, interval)
		}
		if nextLook := now.Add(pause); s.in.take() {
			_ = s.in.poll(&nextLook, (*socket).discard)
		}
	}
	return false
}

func (s *socket) idleLimit(undelivered int) time.Duration {
	if undelivered == 0 || s.discarded { // then all that it sends meanwhile is lost
		return s.listener.config.linger()
	}
	return s.listener.config.stall()
}

// sink is never written: MSG_TRUNC makes TCP drop the bytes instead.
var sink [1 << 20]byte

// discard drops some input, since the client may not read until it has sent that. It reports whether to look at the socket again.
func (s *socket) discard() bool {
	n, _, _ := unix.Recvfrom(s.fd, sink[:], unix.MSG_TRUNC)
	s.discarded = s.discarded || n > 0 && !s.warned
	return n > 0 || s.ended()
}

// ExpectFarewell is part of [Base].
func (c *Conn) ExpectFarewell() { _ = c.do("close", func(s *socket) { s.warned = true }) }

// refuseInput has the kernel answer any more input with a reset, if that would cost no output.
func (s *socket) refuseInput() {
	if s.finSent && !s.warned && s.undelivered() <= 1 {
		_ = unix.Shutdown(s.fd, unix.SHUT_RD) // fails only if the connection has ended
	}
}

// AwaitDelivery is part of [Stoppable].
func (l *Listener) AwaitDelivery() {
	for _, s := range l.held() {
		s.awaitDelivery()
	}
}

// awaitDelivery waits while a closed socket's client is taking its last bytes. It takes mu.
func (s *socket) awaitDelivery() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.state == closing && !s.isOver() && (s.undelivered() > 0 || s.discarded) {
		s.vacated.Wait()
	}
}

// giveUp prepares a socket to be closed without leaving an orphan for long. A client gets a reset if it lacks some
// of its bytes, so that it cannot mistake the rest for the whole, or if some of its own were not read.
func (s *socket) giveUp(undelivered int) {
	if c := s.closingClient; c != nil && c.stall > 0 {
		c.stalled = s.broken == nil && !s.discarded
	} else if undelivered > 0 && s.broken == nil {
		s.listener.config.Logger.Warn("relay: reset a closed connection whose client had stopped reading",
			"client", s.client, "undelivered", undelivered, "total", s.listener.givenUp.Add(1))
	}
	if undelivered > 0 || s.broken != nil || s.discarded {
		s.setLingerOption(&unix.Linger{Onoff: 1})
	} else {
		_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_LINGER2, 1)
	}
}
