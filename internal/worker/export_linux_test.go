package worker

import (
	"net"
	"time"
)

// inner returns the Listener that package relay has wrapped.
func inner(ln net.Listener) *Listener { return Beneath(ln).(interface{ self() *Listener }).self() }

func (l *Listener) self() *Listener { return l }

// IsWriting reports whether a Write is waiting.
func IsWriting(c net.Conn) bool {
	return c.(*Conn).socket.is(func(s *socket) bool { return len(s.writing) > 0 })
}

// IsListening reports whether ln's listening socket is open.
func IsListening(ln net.Listener) bool {
	select {
	case <-inner(ln).listenClosed:
		return false
	default:
		return true
	}
}

// Suspended counts the sockets of ln that wait for a verdict.
func Suspended(ln net.Listener) (n int) {
	for _, s := range inner(ln).held() {
		if s.is(func(s *socket) bool { return s.suspended() }) {
			n++
		}
	}
	return n
}

// CloseAsNewsComes is Close, when news of the agent comes just after it has begun.
func CloseAsNewsComes(ln net.Listener) error {
	inner(ln).markClosed()
	inner(ln).reviewAll()
	return ln.Close()
}

// Held counts the sockets of ln.
func Held(ln net.Listener) int { return len(inner(ln).held()) }

func (s *socket) is(condition func(*socket) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return condition(s)
}

// Told reports whether a move has closed c's Moving, without a call that the application could make.
func Told(c net.Conn) (told bool) {
	own := c.(*Conn)
	_ = own.do("read", func(*socket) { told = own.told })
	return told
}

// HideFromPoller keeps the poller from ever hearing of c, as if it were late. Call it before Park.
func HideFromPoller(c net.Conn) {
	_ = c.(*Conn).do("park", func(s *socket) { s.watched = true })
}

// IdleLimit returns how long a closed connection may now go without progress.
func IdleLimit(c net.Conn) time.Duration {
	s := c.(*Conn).socket
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.idleLimit(s.undelivered())
}

// Descriptor lets a test set an option behind the library's back.
func Descriptor(c net.Conn) int { return c.(*Conn).socket.fd }

// AwaitsWrites reports whether a closed listener has found a backlog to wait for.
func AwaitsWrites(ln net.Listener) bool {
	l := inner(ln)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.writes > 0
}

// WidestAllowed is the largest send buffer that needs no privilege.
func WidestAllowed() int { return widestAllowed() }

// DropPrivilege makes the process widen buffers as an ordinary user does or, on a narrow host, not at all.
func DropPrivilege(narrowHost bool) {
	if unprivileged.Store(true); narrowHost {
		widest.Store(1)
	}
}

// HeldInProcess counts the bytes of c's backlog that the kernel does not have.
func HeldInProcess(c net.Conn) (n int) {
	_ = c.(*Conn).do("write", func(s *socket) { n = len(s.unflushed) })
	return n
}

// Unplugged counts the descriptors that wait to be closed.
func Unplugged() int {
	unplugged.mu.Lock()
	defer unplugged.mu.Unlock()
	return len(unplugged.waiting)
}

// PutOffCloses has them wait as if sockets kept leaving.
func PutOffCloses(fd int) {
	unplugged.add([]descriptor{{fd: fd}})
	unplugged.mu.Lock()
	defer unplugged.mu.Unlock()
	unplugged.last = time.Now().Add(time.Hour)
}
