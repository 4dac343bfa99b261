// Package portable is what package relay does where connections cannot move.
// It is built on Linux too, so that it is tested.
package portable

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
)

// A Listener is an ordinary one, with the methods of a relay.Listener.
type Listener struct {
	*net.TCPListener

	mu       sync.Mutex
	open     int
	retiring bool
	done     context.Context // ends when it is closed, or has retired
	end      context.CancelFunc
}

// Listen listens on a TCP network.
func Listen(config net.ListenConfig, network, address string) (*Listener, error) {
	ln, err := config.Listen(context.Background(), network, address)
	if err != nil {
		return nil, err
	}
	l := &Listener{TCPListener: ln.(*net.TCPListener)}
	l.done, l.end = context.WithCancel(context.Background())
	return l, nil
}

func (l *Listener) CheckState(func([]byte) error) {}

func (l *Listener) Draining() <-chan struct{} { return nil }

func (l *Listener) Accept() (net.Conn, error) {
	c, err := l.AcceptConn()
	if err != nil {
		return nil, err
	}
	return c, nil
}

func (l *Listener) AcceptConn() (*Conn, error) {
	c, err := l.AcceptTCP()
	if errors.Is(err, net.ErrClosed) {
		<-l.done.Done()
	}
	if err != nil {
		return nil, err
	}
	l.update(func() { l.open++ })
	conn := &Conn{tcp: c, forget: sync.OnceFunc(func() { l.update(func() { l.open-- }) })}
	conn.consumed.L = &conn.mu
	return conn, nil
}

// Retire has nobody to hand the connections to, so it waits for them to end.
func (l *Listener) Retire(ctx context.Context) error {
	_ = l.TCPListener.Close()
	l.update(func() { l.retiring = true })
	select {
	case <-l.done.Done():
		return nil
	case <-ctx.Done():
		return fmt.Errorf("relay: retire: connections remain: %w", context.Cause(ctx))
	}
}

func (l *Listener) Close() error {
	l.end()
	return l.TCPListener.Close()
}

func (l *Listener) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if change(); l.retiring && l.open == 0 {
		l.end()
	}
}
