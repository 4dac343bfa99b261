package relayhttp

import (
	"bytes"
	"context"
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
	dropped := (c.current != nil || c.answered) && !c.spoilt // or else the application has closed it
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
		return c.listener.shut.happened()
	}
}

// awaitIdle is needed because Shutdown can find a connection idle before ConnState has said so.
func (c *conn) awaitIdle() {
	c.mu.Lock()
	x, likely := c.current, c.mayBeIdle()
	settled, settle := context.WithTimeout(context.Background(), hookLag)
	defer settle()
	if likely {
		x.settle = settle
	}
	c.mu.Unlock()
	if likely {
		<-settled.Done()
	}
}

// endDoubt is called, with mu held, when net/http calls ConnState or goes on writing.
func (x *exchange) endDoubt() {
	if x != nil && x.settle != nil {
		x.settle()
	}
}

// mayBeIdle is true from the end of a response. It is called with mu held.
func (c *conn) mayBeIdle() bool {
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

// wrapped is true if the application's wrapper leaves only the methods of a relay.Conn.
func (c *conn) wrapped() bool {
	_, foreign := layer.Base(c.inner).(layer.Foreign)
	return foreign
}

// passOn is called when net/http closes the connection. After Shutdown it does so though a request
// has arrived, even one that it has read. That has been acknowledged, so it must find a home.
func (c *conn) passOn() {
	if c.late.Load() || !c.meetsShutdown() {
		return
	}
	c.awaitIdle()
	if !c.leave() {
		return
	}
	// Shutdown may be the caller, so Handoff must not wait. Before Close it would bring the connection straight back.
	if c.lingers = c.wrapped(); c.lingers {
		go func() {
			select {
			case <-c.listener.settled.Done():
			case <-c.inner.Moving(): // the inner Accept waits for it
			}
			c.handOffRequest()
			_ = c.end()
		}()
		return
	}
	closing, release := layer.Base(c.inner).Withhold()
	defer release()
	<-closing
	c.handOffRequest()
}

// handOffRequest does nothing if no request has begun to arrive.
func (c *conn) handOffRequest() {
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
		return
	}
	if c.wrapped() { // a parked Read asks the kernel, and does not wait
		_ = c.inner.SetReadDeadline(time.Time{})
		c.inner.Park(func() {})
	}
	if c.inner.Unread(head); c.hasInput() {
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
		if untouched && !c.late.Load() {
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

// hasInput waits as a Read does. A connection that is asked to move may go too.
func (c *conn) hasInput() bool {
	var next [1]byte
	n, err := c.inner.Read(next[:])
	c.inner.Unread(next[:n])
	return n > 0 || layer.Base(c.inner).HasInput() || errors.Is(err, relay.ErrMoving)
}

// isBetweenRequests is for a connection that no server has yet. It has been answered, and has sent nothing since.
func (c *conn) isBetweenRequests() bool {
	if !c.used || c.saved != nil {
		return false
	}
	deadline := time.Unix(1, 0)
	if c.wrapped() { // only a Read that has time asks the kernel
		deadline = time.Now().Add(time.Millisecond)
	}
	_ = c.inner.SetReadDeadline(deadline)
	idle := !c.hasInput()
	_ = c.inner.SetReadDeadline(time.Time{})
	return idle
}
