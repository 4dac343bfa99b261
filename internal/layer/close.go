package layer

import (
	"errors"
	"net"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
)

// A closed layer holds nothing for long. It lets each handshake finish, because the client may have sent more
// and seen that acknowledged. Then it gives the connection back to the listener beneath, which finds it a home.

// Close waits as the inner Close does, and that waits for what this layer withholds.
func (l *listener) Close() error {
	l.close()
	err := l.Listener.Close()
	for l.tookMore() {
		if again := l.Listener.Close(); !errors.Is(again, net.ErrClosed) {
			err = again
		}
	}
	return err
}

// tookMore reports whether a connection has come out of the inner Accept since the last call.
// The inner Close may have counted that as served, before it was withheld.
func (l *listener) tookMore() (took bool) {
	l.taking.Lock()
	defer l.taking.Unlock()
	took, l.took = l.took, false
	return took
}

// acceptClosed takes connections only while somebody calls Accept, so that other workers can have the rest.
func (l *listener) acceptClosed() (relay.Conn, error) {
	for {
		a, err := l.take()
		if errors.Is(err, net.ErrClosed) {
			return l.acceptForeign(err)
		} else if err != nil {
			return nil, err
		} else if a.conn != nil {
			a.release()
			return a.conn, nil
		}
	}
}

// acceptForeign waits for the connections that cannot be given back.
func (l *listener) acceptForeign(failure error) (relay.Conn, error) {
	defer l.noteForeign(0) // for another caller
	for l.foreign.Load() > 0 {
		select {
		case conn := <-l.ready:
			return conn, nil
		case <-l.foreignChanged:
		}
	}
	return nil, failure
}

func (l *listener) noteForeign(more int32) {
	l.foreign.Add(more)
	select {
	case l.foreignChanged <- struct{}{}:
	default:
	}
}

// An arrival is a connection that has come out of the inner Accept, and not yet out of ours.
type arrival struct {
	conn    relay.Conn
	closing <-chan struct{} // of the listener at the bottom, which may be closed without ours; nil if conn is foreign
	release func()
}

func (l *listener) withhold(inner relay.Conn) (a arrival) {
	if a.closing, a.release = Base(inner).Withhold(); a.closing == nil {
		l.noteForeign(1)
		a.release = func() { l.noteForeign(-1) }
	}
	return a
}

// deliver gives a connection to Accept, or back if the listener is closed.
func (l *listener) deliver(a arrival) {
	defer a.release()
	select {
	case <-a.closing:
	default:
		select {
		case l.ready <- a.conn:
			return
		case <-l.closing.Done():
		case <-a.closing:
		}
	}
	l.close()
	if a.closing == nil {
		select {
		case l.ready <- a.conn:
			return
		case <-time.After(lookInterval): // nobody calls Accept any more
		}
	}
	if !a.conn.Resumed() {
		Base(a.conn).Unclaim()
	}
	if a.conn.Resumed() || a.closing != nil {
		_ = a.conn.Handoff(a.conn.State())
	}
	_ = a.conn.Close()
}

var _ worker.Wrapper = (*listener)(nil)

func (l *listener) Inner() net.Listener { return l.Listener }
