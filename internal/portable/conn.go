package portable

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// tcp leaves out the methods of net.TCPConn that would go round Read.
type tcp interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// A Conn is never asked to move.
type Conn struct {
	tcp
	forget func()

	mu       sync.Mutex
	unread   []byte
	legs     []*Conn
	consumed sync.Cond
	parking
}

func (c *Conn) Resumed() bool           { return false }
func (c *Conn) State() []byte           { return nil }
func (c *Conn) Moving() <-chan struct{} { return nil }
func (c *Conn) Pin(string)              {}
func (c *Conn) Abandon(error)           {}
func (c *Conn) AbandonIfUntried(error)  {}
func (c *Conn) AbandonIfResuming(error) {}
func (c *Conn) AwaitTakeUp() bool       { return false }
func (c *Conn) TakeUp()                 {}
func (c *Conn) Stay() func()            { return func() {} }

func (c *Conn) Handoff([]byte) error {
	return fmt.Errorf("relay: connections move only on Linux: %w", errors.ErrUnsupported)
}

func (c *Conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.closed:
		return 0, net.ErrClosed
	case len(c.unread) > 0 || len(p) == 0:
		n := copy(p, c.unread)
		c.unread = c.unread[n:]
		c.consumed.Signal()
		return n, nil
	case c.waker != nil:
		if n := c.takeInput(p); n > 0 { // readAhead may be late
			return n, nil
		}
		return 0, c.noInput()
	}
	c.mu.Unlock()
	defer c.mu.Lock()
	return c.tcp.Read(p)
}

func (c *Conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.waker != nil {
		defer c.mu.Unlock()
		return c.writeNow(p)
	}
	c.mu.Unlock()
	return c.tcp.Write(p)
}

func (c *Conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *Conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.deadline = t; c.waker != nil {
		c.waker.WakeAt(t)
		return nil
	}
	return c.tcp.SetReadDeadline(t)
}

func (c *Conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waker != nil {
		return nil
	}
	return c.tcp.SetWriteDeadline(t)
}

func (c *Conn) CloseWrite() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	return c.endWith(c.tcp.CloseWrite)
}

func (c *Conn) Unread(p []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unread = slices.Concat(p, c.unread)
}

func (c *Conn) Close() error {
	defer c.forget()
	defer c.closeLegs()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.consumed.Signal()
	c.waker.WakeAt(time.Time{})
	c.waker.Wake()
	_ = c.tcp.SetWriteDeadline(time.Now().Add(time.Minute)) // for the backlog
	return c.endWith(c.tcp.Close)
}
