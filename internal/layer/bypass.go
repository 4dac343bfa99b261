package layer

import (
	"context"
	"errors"

	"github.com/tidewater/relay"
)

// bypasses reports whether a connection with this state has done without the layer.
func (l *listener) bypasses(state []byte) bool {
	return l.protocol.Bypassed != nil && !l.protocol.Format.Names(state) && l.protocol.Bypassed(state)
}

// screen has a new connection looked at before any handshake. It does not stay meanwhile, since the look consumes nothing.
func (l *listener) screen(inner relay.Conn, a arrival, look func() (bypass bool, err error)) {
	var bypass bool
	conn := l.handshake(inner, a.closing, nil, func(context.Context, relay.Conn) (_ relay.Conn, err error) {
		if bypass, err = look(); errors.Is(err, relay.ErrMoving) {
			Base(inner).Unclaim()
			return nil, inner.Handoff(nil)
		}
		return inner, err
	})
	switch {
	case conn == nil:
		release := inner.Stay() // no move is to blame
		_ = inner.Close()
		a.release()
		release()
	case bypass:
		a.conn = inner
		l.deliver(a)
	default:
		overdue, release := Base(inner).StayForHandshake()
		l.greet(inner, a, overdue, release)
	}
}
