package relayws

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/internal/worker"
)

// An Upgrader makes WebSockets inside the handlers of a server that relayhttp serves.
// So they share its port, router and middleware:
//
//	upgrader := &relayws.Upgrader{MovedIn: chat}
//	mux.HandleFunc("/ws", func(w http.ResponseWriter, r *http.Request) {
//		if c, err := upgrader.Upgrade(w, r); err == nil {
//			defer c.Close()
//			chat(c)
//		}
//	})
//	relayhttp.Serve(server, upgrader.Listener(ln))
type Upgrader struct {
	// Config's Path, Handler and HandshakeTimeout are not used: the server has its own.
	Config

	// MovedIn serves a connection that has moved here, or is back from an aborted handoff,
	// on a goroutine of its own. The request is not repeated, so the connection's State must
	// have what the handler needs. When it returns without a Handoff, the connection is closed.
	MovedIn func(*Conn)

	// Parked leaves the connection open when MovedIn returns, for [relay.ServeParkedConn].
	//
	// It is off since MovedIn must then park or close every connection itself. Turn it on for many idle ones: a secure WebSocket took 6.5 kB
	// parked, against 15.8 with goroutines, though a push took 19.3 µs against 16.3. See journal/decisions/parked-connections.md.
	Parked bool

	// CheckState, if set, vets that state before a move here commits.
	CheckState func(state []byte) error

	defaults  sync.Once
	listening atomic.Bool
	token     atomic.Pointer[byte]
}

func (u *Upgrader) config() *Config {
	u.defaults.Do(u.setDefaults)
	return &u.Config
}

// Upgrade answers r with a WebSocket, and sends the headers that w has so far, such as
// cookies, or a subprotocol that the client has offered. If it fails,
// it has answered with an error. To refuse in any other way, do not call it.
func (u *Upgrader) Upgrade(w http.ResponseWriter, r *http.Request) (*Conn, error) {
	facts, status := u.config().negotiate(r)
	if status != http.StatusSwitchingProtocols {
		refuse(w, status)
		return nil, fmt.Errorf("relayws: the upgrade was refused: %s", http.StatusText(status))
	}
	if chosen := w.Header().Get("Sec-WebSocket-Protocol"); slices.Contains(tokens(r.Header, "Sec-WebSocket-Protocol"), chosen) {
		facts.subprotocol = chosen
	}
	hijacked, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		refuse(w, http.StatusInternalServerError)
		return nil, fmt.Errorf("relayws: %w", err)
	}
	served, ok := hijacked.(layer.Hijacked)
	if !ok {
		return nil, errors.Join(errors.New("relayws: an Upgrader needs a server that relayhttp.Serve serves"), hijacked.Close())
	}
	inner, release := served.Movable()
	defer release()
	if uriTooLong(r, inner) { // only the connection knows the limit, so w can no longer answer
		_, err := io.WriteString(inner, "HTTP/1.1 414 URI Too Long\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
		return nil, errors.Join(errors.New("relayws: the upgrade was refused: its URI is too long to travel"), err, inner.Close())
	}
	if u.isShadowedOn(served.Listener()) {
		inner.Pin("its listener belongs to another relayws.Upgrader; " + shareOne)
	} else if u.MovedIn == nil || !u.listening.Load() {
		inner.Pin("its relayws.Upgrader has no MovedIn, or no Listener")
	}
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	inner.Unread(early)
	if _, err := io.WriteString(inner, acceptance(r, facts, w.Header())); err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	return &Conn{inner: inner, config: u.config(), facts: facts}, nil
}

// Listener returns one that takes the WebSockets that move here out of inner, for
// MovedIn, and passes every other connection on.
//
// A listener can have one Upgrader, since nothing says which has made a connection that arrives. The WebSockets
// of any other stay where they are, and a drain names them. For several routes, have MovedIn look at [Conn.RequestURI].
func (u *Upgrader) Listener(inner relay.Listener) relay.Listener {
	if !u.claim(inner) {
		u.config().Logger.Error("relayws: this listener has an Upgrader already, so the WebSockets of a second cannot move; "+shareOne, "listener", inner.Addr())
		return inner
	}
	u.listening.Store(true)
	l := &sharedListener{inner, u}
	l.CheckState(nil)
	return l
}

type sharedListener struct {
	relay.Listener
	upgrader *Upgrader
}

func (l *sharedListener) CheckState(others func([]byte) error) {
	l.Listener.CheckState(func(state []byte) error {
		if format.Names(state) {
			return l.upgrader.check(state)
		} else if others != nil {
			return others(state)
		}
		return nil
	})
}

func (u *Upgrader) check(state []byte) error {
	own, upper, err := format.Unwrap(state)
	if err == nil {
		err = u.config().checkState(own)
	}
	if err == nil {
		err = worker.CheckLayer(u.CheckState, upper)
	}
	switch {
	case err == nil && u.MovedIn == nil:
		return errors.New("relayws: the Upgrader has no MovedIn")
	case err == nil && u.CheckState != nil:
		return u.CheckState(upper)
	}
	return err
}

func (l *sharedListener) Accept() (net.Conn, error) { return l.AcceptConn() }

func (l *sharedListener) AcceptConn() (relay.Conn, error) {
	for {
		c, err := l.Listener.AcceptConn()
		if err != nil || !format.Names(c.State()) {
			return c, err
		}
		go l.upgrader.resume(c)
	}
}

var _ worker.Wrapper = (*sharedListener)(nil)

func (l *sharedListener) Inner() net.Listener { return l.Listener }

func (u *Upgrader) resume(inner relay.Conn) {
	c, parked := inner, false
	defer func() {
		if v := recover(); v != nil {
			u.config().Logger.Error("relayws: MovedIn panicked", "client", inner.RemoteAddr(), "panic", v, "stack", string(debug.Stack()))
			layer.Base(inner).AbandonIfResuming(errors.New("its MovedIn panicked"))
		}
		if !parked {
			_ = c.Close()
		}
	}()
	own, upper, _ := format.Unwrap(inner.State()) // check has passed it, or this process saved it
	restored, err := u.config().restore(inner, own, upper)
	if err != nil {
		u.config().Logger.Error("relayws: closing a connection that could not be restored", "client", inner.RemoteAddr(), "error", err)
		layer.Base(inner).Abandon(err)
		return
	}
	if c = restored; u.CheckState == nil {
		layer.Base(inner).Unchecked()
	}
	u.MovedIn(restored.(*Conn))
	parked = u.Parked
}
