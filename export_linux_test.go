package relay

import "runtime"

// IsWriting reports whether a Write is waiting.
func IsWriting(c Conn) bool {
	return c.(*conn).socket.is(func(s *socket) bool { return len(s.writing) > 0 })
}

// IsListening reports whether ln's listening socket is open.
func IsListening(ln Listener) bool {
	select {
	case <-ln.(*listener).deaf:
		return false
	default:
		return true
	}
}

// Suspended counts the sockets of ln that wait for a verdict.
func Suspended(ln Listener) (n int) {
	for _, s := range ln.(*listener).held() {
		if s.is(func(s *socket) bool { return s.suspended }) {
			n++
		}
	}
	return n
}

// Attended reports whether somebody waits for what comes back to ln after its Close.
func Attended(ln Listener) bool { return ln.(*listener).attendants.Load() > 0 }

// CopyAgainSlowly has c's listener begin its copies again, as if their link had ended. It cannot get past c until finish.
func CopyAgainSlowly(c Conn) (finish func()) {
	s := c.(*conn).socket
	old := s.listener.copies.Load()
	s.mu.Lock()
	old.withdraw()
	go s.listener.startCopying()
	for s.listener.copies.Load() == old {
		runtime.Gosched()
	}
	return s.mu.Unlock
}

// Told reports whether a move has closed c's Moving, without a call that the application could make.
func Told(c Conn) (told bool) {
	own := c.(*conn)
	_ = own.do("read", func(*socket) { told = own.told })
	return told
}

// HideFromPoller keeps the poller from ever hearing of c, as if it were late. Call it before Park.
func HideFromPoller(c Conn) {
	_ = c.(*conn).do("park", func(s *socket) { s.watched = true })
}
