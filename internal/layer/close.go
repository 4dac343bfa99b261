package layer

import (
	"net"
	"time"

	"github.com/tidewater/relay"
)

const (
	// closeGrace is how long Close waits for a handshake, and a connection then for a call of Accept.
	closeGrace = time.Second
	// lastHandshake is how long Accept waits for them. Shutdown of net/http waits as long for a new client.
	lastHandshake = 5 * time.Second
)

// Close lets the handshakes finish, because a client that has done its part of one
// may have sent more, and seen that acknowledged. They go to Accept, or else to the host's other workers.
func (l *listener) Close() error {
	l.closeTurn.Lock()
	defer l.closeTurn.Unlock()
	l.close()
	err := l.Listener.Close()
	l.awaitHandshakes(closeGrace)
	if l.gaveBack.Swap(false) {
		_ = l.Listener.Close() // which waits for them to be passed on
	}
	return err
}

func (l *listener) awaitHandshakes(limit time.Duration) {
	for began := time.Now(); l.delivering.Load() > 0 || l.handshakes.Load() > 0 && time.Since(began) < limit; {
		time.Sleep(2 * time.Millisecond)
	}
}

// deliver gives conn to Accept, unless the listener is closed and nobody calls that any more.
func (l *listener) deliver(conn relay.Conn) {
	select {
	case l.ready <- conn:
		return
	case <-l.closing.Done():
	}
	l.delivering.Add(1)
	defer l.delivering.Add(-1)
	select {
	case l.ready <- conn:
		return
	case <-l.ctx.Done():
	case <-time.After(closeGrace):
		l.stop(net.ErrClosed)
	}
	if GiveBack(conn) {
		l.gaveBack.Store(true)
	}
}

// GiveBack lets the agent find another worker for a connection that Accept has just returned.
// If it is new, it stays so, but has the layers' state. If that cannot be done, it is closed.
func GiveBack(conn relay.Conn) bool {
	defer conn.Close()
	if !conn.Resumed() {
		b := baseOf(conn)
		if b == nil {
			return false
		}
		b.Unclaim()
	}
	return conn.Handoff(conn.State()) == nil
}

// endSilence lets the agent find another worker for a client that has yet to begin its handshake.
// It returns false if the client has just begun, so that the handshake must go on here.
func (l *listener) endSilence(c relay.Conn) bool {
	b, ok := baseOf(c).(interface{ GiveBackIfSilent() bool })
	if passable, _ := Passable(c); !ok || !passable {
		return true
	}
	l.gaveBack.Store(true) // first, since the handshake may end at once
	return b.GiveBackIfSilent()
}

// AcceptLate waits for a connection that comes back after ln's Accept has failed. It returns nil if no more can.
func AcceptLate(ln relay.Listener) relay.Conn {
	if late, ok := ln.(interface{ AcceptLate() relay.Conn }); ok {
		return late.AcceptLate()
	}
	return nil
}

// AcceptLate passes on that of package relay.
func (l *listener) AcceptLate() (conn relay.Conn) {
	for conn == nil {
		switch inner := AcceptLate(l.Listener); {
		case inner == nil:
			return nil
		case hasState(inner):
			conn = l.resume(inner)
		default:
			l.admit(inner, true) // which gives it back, with a state
		}
	}
	return conn
}

// Undelivered counts the bytes of ln's closed connections that their clients have not acknowledged.
func Undelivered(ln relay.Listener) int {
	if counter, ok := ln.(interface{ Undelivered() int }); ok {
		return counter.Undelivered()
	}
	return 0
}

// Undelivered passes on that of package relay.
func (l *listener) Undelivered() int { return Undelivered(l.Listener) }
