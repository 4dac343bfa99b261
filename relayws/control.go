package relayws

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// maxPongsOwed bounds the queue. Older pings may go unanswered (RFC 6455, section 5.5.3).
	maxPongsOwed = 16
	// maxBacklogForPongs keeps a client that pings and never reads from filling a backlog.
	maxBacklogForPongs = 64 << 10
	// pongRetry is how often a pong looks whether such a backlog has been sent.
	pongRetry = 100 * time.Millisecond
)

// control is what reading and writing share. Its lock is never held across I/O,
// so that a read does not wait for a client that is not reading.
type control struct {
	mu            sync.Mutex
	pongsOwed     [][]byte
	answering     bool // a goroutine is on its way to send them
	lastPong      []byte
	closed        *CloseError // the client's close frame
	writeDeadline time.Time   // the application's
	ponging       bool        // pongs are being sent between its writes
	waiting       int         // of its writes, for guard.Writing
}

// Ping sends a ping of at most 125 bytes. The answer, which may arrive on
// another host, shows in LastPong.
func (c *Conn) Ping(payload []byte) error { return c.writeControl(opPing, payload) }

// Pong sends a pong of at most 125 bytes, as a heartbeat that needs no answer. Reads answer pings without it.
func (c *Conn) Pong(payload []byte) error { return c.writeControl(opPong, payload) }

func (c *Conn) writeControl(op opcode, payload []byte) error {
	if len(payload) > maxControlPayload {
		return fmt.Errorf("relayws: a ping or pong holds at most %d bytes", maxControlPayload)
	}
	return c.write(op, payload)
}

// LastPong returns the payload of the last pong that a read has come across.
func (c *Conn) LastPong() []byte {
	c.control.mu.Lock()
	defer c.control.mu.Unlock()
	return bytes.Clone(c.control.lastPong)
}

// SetDeadline sets the deadlines for reading and writing.
func (c *Conn) SetDeadline(t time.Time) error {
	if err := c.SetReadDeadline(t); err != nil {
		return err
	}
	return c.SetWriteDeadline(t)
}

// SetWriteDeadline sets the deadline for the application's writes.
// One that has passed does not keep pings from being answered.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	return c.reviseDeadline(func() { c.control.writeDeadline = t })
}

func (c *Conn) receiveControl(op opcode, payload []byte) (err error) {
	if op == opPong && c.config.OnPong != nil {
		defer c.config.OnPong(c, bytes.Clone(payload)) // once the lock is free
	}
	c.control.mu.Lock()
	defer c.control.mu.Unlock()
	switch op {
	case opPing:
		c.owePong(bytes.Clone(payload))
	case opPong:
		c.control.lastPong = bytes.Clone(payload)
	default:
		c.control.closed, err = parseClose(payload)
	}
	return err
}

func (c *Conn) owePong(payload []byte) {
	if len(c.control.pongsOwed) == maxPongsOwed {
		c.control.pongsOwed = slices.Delete(c.control.pongsOwed, 0, 1)
	}
	c.control.pongsOwed = append(c.control.pongsOwed, payload)
	if !c.control.answering {
		c.control.answering = true
		go c.answerPings()
	}
}

func (c *Conn) answerPings() {
	c.guard.Writing.Lock()
	defer c.guard.Writing.Unlock()
	if c.guard.Spent() {
		return // Handoff and Close send their own
	}
	// So does the next write, but there may be none after a backlog has been sent.
	if c.Backlog() >= maxBacklogForPongs {
		time.AfterFunc(pongRetry, c.answerPings)
		return
	}
	c.control.mu.Lock()
	c.control.answering = false
	c.control.mu.Unlock()
	c.sendPongsPatiently()
}

// sendPongsPatiently is sendPongs for when the application is not writing. They have no deadline until
// a write waits behind them, since to time out would break a connection whose client is only slow.
func (c *Conn) sendPongsPatiently() {
	_ = c.reviseDeadline(func() { c.control.ponging = true })
	c.sendPongs()
	_ = c.reviseDeadline(func() { c.control.ponging = false })
}

// lockWriting takes guard.Writing for a write of the application's.
func (c *Conn) lockWriting() {
	if !c.guard.Writing.TryLock() {
		c.noteWaiting(1)
		c.guard.Writing.Lock()
		c.noteWaiting(-1)
	}
}

func (c *Conn) noteWaiting(more int) {
	c.control.mu.Lock()
	defer c.control.mu.Unlock()
	if c.control.waiting += more; c.control.ponging && !c.control.writeDeadline.IsZero() {
		_ = c.inner.SetWriteDeadline(c.control.writeDeadline) // it fails only if the write will
	}
}

// reviseDeadline makes a change to control, and sets the deadline that then holds.
func (c *Conn) reviseDeadline(change func()) error {
	c.control.mu.Lock()
	defer c.control.mu.Unlock()
	if change(); c.control.ponging && c.control.waiting == 0 {
		return c.inner.SetWriteDeadline(time.Time{})
	}
	return c.inner.SetWriteDeadline(c.control.writeDeadline)
}

// sendPongs runs with guard.Writing held. A failure shows in writeErr.
func (c *Conn) sendPongs() {
	c.control.mu.Lock()
	owed := c.control.pongsOwed
	c.control.pongsOwed = nil
	c.control.mu.Unlock()
	for _, payload := range owed {
		_ = c.sendFrame(opPong, payload)
	}
}

func (c *control) closeReceived() *CloseError {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.closed
}
