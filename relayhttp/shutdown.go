package relayhttp

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

// A stopping says that a server's Shutdown or Close has been called, which net/http shows only by closing a listener.
type stopping struct {
	begun chan struct{}
	begin func()
}

func newStopping() *stopping {
	begun := make(chan struct{})
	return &stopping{begun, sync.OnceFunc(func() { close(begun) })}
}

const (
	// shutdownLag is how long net/http may drop requests before it has closed a listener.
	shutdownLag = 100 * time.Millisecond
	// hookLag is how long it may take from changing a connection's state to calling ConnState.
	hookLag = 500 * time.Millisecond
)

func (c *conn) meetsShutdown() bool {
	c.mu.Lock()
	dropped := c.current != nil && !c.spoilt // or else the application has closed it
	c.mu.Unlock()
	if dropped {
		select {
		case <-c.listener.stopping.begun:
		case <-time.After(shutdownLag):
		}
	}
	select {
	case <-c.listener.stopping.begun:
		return true
	default:
		return c.listener.shut.Load()
	}
}

// mayBeIdle is true from the end of a response. Shutdown can find a connection idle before ConnState has said so.
func (c *conn) mayBeIdle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.raw && c.current != nil && c.current.over && !c.current.last && c.framing.part == atEnd && !c.writing.Load()
}

// noteLast spares the wait for ConnState, which net/http does not call behind a response that ends its connection.
func (x *exchange) noteLast(p []byte) {
	select {
	case <-x.conn.listener.stopping.begun:
		head, _, whole := bytes.Cut(p, []byte("\r\n\r\n"))
		has := func(text string) bool { return bytes.Contains(head, []byte(text)) }
		x.last = x.last || bytes.HasPrefix(head, []byte("HTTP/1.1 ")) && has("\r\nConnection: close") ||
			whole && bytes.HasPrefix(head, []byte("HTTP/1.0 ")) && !has("\r\nConnection: keep-alive")
	default:
	}
}

// passOn is called when net/http closes the connection. After Shutdown it does so though a request
// has arrived, even one that it has read. That has been acknowledged, so another worker must have it.
func (c *conn) passOn() {
	if !c.meetsShutdown() {
		return
	} else if passable, _ := layer.Passable(c.inner); !passable {
		return
	}
	for began := time.Now(); c.mayBeIdle() && time.Since(began) < hookLag; {
		time.Sleep(time.Millisecond)
	}
	if !c.leave() {
		return
	}
	c.reading.Lock()
	defer c.reading.Unlock()
	c.mu.Lock()
	head, saved, used := c.framing.head, c.saved, c.used
	if c.current != nil {
		saved = c.current.resumed
	}
	c.mu.Unlock()

	if saved != nil {
		if c.skip(len(saved.head) - len(head)) { // which newConn put there
			_ = c.inner.Handoff(saved.marshal())
		}
	} else if c.inner.Unread(head); c.hasInput() {
		_ = c.inner.Handoff(marshalIdle(used))
	}
}

// passOnIfStopping is called when net/http has read a request. Go 1.24 would serve it after Shutdown, and drop any behind it.
func (c *conn) passOnIfStopping() {
	select {
	case <-c.listener.stopping.begun:
		c.mu.Lock()
		untouched := c.current != nil && !c.raw && !c.spoilt
		c.mu.Unlock()
		if passable, _ := layer.Passable(c.inner); untouched && passable {
			_ = c.Close()
		}
	default:
	}
}

// leave reports whether the next request is untouched. If so it ends net/http's Read, and lets it do no more.
func (c *conn) leave() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leaving = !c.raw && !c.spoilt; c.leaving {
		_ = c.inner.SetReadDeadline(time.Unix(1, 0))
	}
	return c.leaving
}

func (c *conn) skip(n int) bool {
	_ = c.inner.SetReadDeadline(time.Time{})
	_, err := io.CopyN(io.Discard, c.inner, int64(n))
	return err == nil
}

// hasInput cannot wait, since the deadline has passed. A connection that is asked to move may go too.
func (c *conn) hasInput() bool {
	var next [1]byte
	n, err := c.inner.Read(next[:])
	c.inner.Unread(next[:n])
	_, beneath := layer.Passable(c.inner)
	return n > 0 || beneath || errors.Is(err, relay.ErrMoving)
}
