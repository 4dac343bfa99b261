package layer

import (
	"net"
	"time"

	"github.com/tidewater/relay"
)

// closeGrace is how long a closed listener waits for a handshake, or for a call of Accept.
const closeGrace = time.Second

// Close lets the handshakes finish, because a client that has done its part of one
// may have sent more, and seen that acknowledged. They go to the host's other workers.
func (l *listener) Close() error {
	l.closeTurn.Lock()
	defer l.closeTurn.Unlock()
	l.close()
	err := l.Listener.Close()
	for began := time.Now(); l.handshakes.Load() > 0 && time.Since(began) < closeGrace; {
		time.Sleep(2 * time.Millisecond)
	}
	if l.gaveBack.Swap(false) {
		_ = l.Listener.Close() // which waits for them to be passed on
	}
	return err
}

// deliver gives conn to Accept. Once the listener is closed, that is only for one that has been served before.
func (l *listener) deliver(conn relay.Conn) {
	if l.closing.Err() == nil {
		select {
		case l.ready <- conn:
			return
		case <-l.closing.Done():
		}
	}
	if conn.Resumed() {
		select {
		case l.ready <- conn:
			return
		case <-time.After(closeGrace):
			l.stop(net.ErrClosed)
		}
	}
	l.giveBack(conn)
}

// giveBack lets the agent find conn another worker. If it is new, it stays so, but has the layers' state.
func (l *listener) giveBack(conn relay.Conn) {
	defer conn.Close()
	if !conn.Resumed() {
		b := baseOf(conn)
		if b == nil {
			return
		}
		b.Unclaim()
	}
	if conn.Handoff(conn.State()) == nil {
		l.gaveBack.Store(true)
	}
}
