package relayws

import (
	"cmp"
	"errors"
	"io"
	"net"
	"slices"
	"unicode/utf8"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

// incoming is the parser's state between any two bytes, but for a header or a
// control frame that is incomplete: those stay in the input until they are whole.
type incoming struct {
	frame       frame       // the current data frame, if any of it is left
	partial     []byte      // of the message that is arriving
	partialType MessageType // zero between messages
	deflated    bool        // that message is
	ready       []byte      // what the application has yet to read of the last whole message
	readyType   MessageType
	hasReady    bool // tells an empty message from none
}

// ReadMessage returns the next message, which the caller may keep. It answers
// pings on the way. After Read or Unread it returns what is left over first.
//
// Neither [relay.ErrMoving] nor a timeout loses anything, even in the middle of
// a frame. When the client closes or breaks the protocol, the error is a
// [*CloseError]; if it just goes away, io.ErrUnexpectedEOF.
func (c *Conn) ReadMessage() (MessageType, []byte, error) {
	c.guard.Reading.Lock()
	defer c.guard.Reading.Unlock()
	if err := c.readable(); err != nil {
		return 0, nil, err
	}
	if err := c.awaitMessage(); err != nil {
		return 0, nil, err
	}
	in := &c.incoming
	message := slices.Clip(in.ready)
	in.ready, in.hasReady = nil, false
	return in.readyType, message, nil
}

// Read reads the payloads of the messages as one stream. It returns io.EOF
// when the client closes in the ordinary way, and otherwise fails as ReadMessage does.
func (c *Conn) Read(p []byte) (n int, err error) {
	c.guard.Reading.Lock()
	defer c.guard.Reading.Unlock()
	if err := c.readable(); err != nil {
		return 0, err
	}
	for in := &c.incoming; n == 0 && len(p) > 0; {
		if err := c.awaitMessage(); err != nil {
			return 0, streamError(err)
		}
		n = copy(p, in.ready)
		if in.ready = in.ready[n:]; len(in.ready) == 0 {
			in.ready, in.hasReady = nil, false
		}
	}
	return n, nil
}

// Unread puts back bytes that were read but not consumed. They join what is
// left of the last message, or else count as a message of its type.
func (c *Conn) Unread(p []byte) {
	c.guard.Reading.Lock()
	defer c.guard.Reading.Unlock()
	if in := &c.incoming; len(p) > 0 {
		in.ready, in.hasReady = slices.Concat(p, in.ready), true
		in.readyType = cmp.Or(in.readyType, Binary)
	}
}

func (c *Conn) readable() error {
	switch {
	case c.guard.Spent():
		return net.ErrClosed
	case layer.Moving(c.inner):
		return relay.ErrMoving
	case !c.incoming.hasReady:
		return c.readErr
	}
	return nil
}

func (c *Conn) awaitMessage() error {
	for !c.incoming.hasReady {
		if closed := c.control.closeReceived(); closed != nil {
			return closed
		}
		if err := c.advance(); err != nil {
			return c.readFailed(err)
		}
	}
	return nil
}

func (c *Conn) readFailed(err error) error {
	if errors.Is(err, relay.ErrWouldBlock) {
		return err
	}
	if violation := closeErrorOf(err); violation != nil {
		c.readErr = violation
		c.guard.LastWords(c.inner, func() { c.violated, _ = true, c.sendClose(violation.Status, violation.Reason) })
		return violation
	}
	switch {
	case errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF // and again on the next read, wherever that is
	case !layer.Interrupted(err):
		c.readErr = err
	case c.guard.Spent():
		return net.ErrClosed
	}
	return err
}

// advance consumes a header, a control frame or some payload.
func (c *Conn) advance() error {
	if c.incoming.frame.left > 0 {
		return c.readPayload()
	}
	f, size, err := c.peekHeader()
	if err != nil {
		return err
	}
	if !f.op.control() {
		c.input.Take(size)
		return c.incoming.beginFrame(f, c.config.MaxMessageSize)
	}
	end := size + int(f.left)
	if err := c.input.Fill(c.inner, end); err != nil {
		return err
	}
	payload := c.input.Take(end)[size:]
	f.unmask(payload)
	return c.receiveControl(f.op, payload)
}

func (c *Conn) peekHeader() (f frame, size int, err error) {
	if err := c.input.Fill(c.inner, minHeaderSize); err != nil {
		return f, 0, err
	}
	if size, err = headerSize(c.input.Bytes(), c.facts.deflate); err != nil {
		return f, 0, err
	}
	if err := c.input.Fill(c.inner, size); err != nil {
		return f, 0, err
	}
	f, err = parseHeader(c.input.Bytes()[:size])
	return f, size, err
}

// readPayload grows the message a buffer at a time, not by what the header
// promised, so that a client must send the bytes that it makes us hold.
func (c *Conn) readPayload() (err error) {
	in := &c.incoming
	had, want := len(in.partial), int(min(in.frame.left, layer.BufferSize))
	if buffered := len(c.input.Bytes()); buffered > 0 {
		in.partial = append(in.partial, c.input.Take(min(want, buffered))...)
	} else {
		var n int
		in.partial = slices.Grow(in.partial, want)
		n, err = c.inner.Read(in.partial[had : had+want])
		in.partial = in.partial[:had+n]
	}
	if len(in.partial) == had {
		return err
	}
	in.frame.unmask(in.partial[had:])
	return in.endFrame(c.config.MaxMessageSize)
}

func (in *incoming) beginFrame(f frame, limit int) error {
	switch {
	case f.op == opContinuation && in.partialType == 0:
		return protocolError("continuation of nothing")
	case f.op != opContinuation && in.partialType != 0:
		return protocolError("message inside another")
	case f.left+uint64(len(in.partial)) > uint64(limit):
		return tooBig()
	case f.op != opContinuation:
		in.partialType, in.deflated = MessageType(f.op), f.deflated
	}
	in.frame = f
	return in.endFrame(limit)
}

// endFrame makes the message ready, if its last frame is complete.
func (in *incoming) endFrame(limit int) (err error) {
	if in.frame.left > 0 || !in.frame.final {
		return nil
	}
	if in.deflated {
		if in.partial, err = inflate(in.partial, limit); err != nil {
			return err
		}
	}
	if in.partialType == Text && !utf8.Valid(in.partial) {
		return invalidText()
	}
	*in = incoming{ready: in.partial, readyType: in.partialType, hasReady: true}
	return nil
}
