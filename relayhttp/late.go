package relayhttp

import (
	"net"
	"sync"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

// A lateListener accepts what comes back to a listener that has been closed. Its own
// Close ends Accept at once, because Shutdown waits for that whatever its context says.
type lateListener struct {
	relay.Listener
	conns  chan relay.Conn
	start  sync.Once
	closed chan struct{}
	close  func()
}

func newLateListener(ln relay.Listener) *lateListener {
	l := &lateListener{Listener: ln, conns: make(chan relay.Conn), closed: make(chan struct{})}
	l.close = sync.OnceFunc(func() { close(l.closed) })
	return l
}

func (l *lateListener) AcceptConn() (relay.Conn, error) {
	l.start.Do(func() { go l.pump() })
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *lateListener) pump() {
	defer l.close()
	for c := layer.AcceptLate(l.Listener); c != nil; c = layer.AcceptLate(l.Listener) {
		select {
		case l.conns <- c:
		case <-l.closed:
			layer.GiveBack(c)
			return
		}
	}
}

func (l *lateListener) Close() error {
	l.close()
	_ = l.Listener.Close() // which waits for what has come back to be passed on
	return nil
}
