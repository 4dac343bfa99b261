package relayws

import (
	"errors"
	"fmt"
	"net"
	"unicode/utf8"

	"github.com/tidewater/relay/internal/layer"
)

// ErrInvalidText is returned for a Text message that is not UTF-8, which would
// make the client drop the connection. Nothing is sent.
var ErrInvalidText = errors.New("relayws: a text message must be UTF-8")

var errCloseSent = fmt.Errorf("relayws: write after the close frame: %w", net.ErrClosed)

// WriteMessage sends one message. A write that fails or times out may leave
// half a frame on the wire, so every later one fails too.
// But one that a parked connection has no room for writes nothing, and does no harm.
func (c *Conn) WriteMessage(typ MessageType, p []byte) error {
	if err := checkOutgoing(typ, p); err != nil {
		return err
	}
	return c.write(c.deflated(opcode(typ), p))
}

func checkOutgoing(typ MessageType, p []byte) error {
	switch {
	case typ != Text && typ != Binary:
		return fmt.Errorf("relayws: unknown message type %d", typ)
	case typ == Text && !utf8.Valid(p):
		return ErrInvalidText
	}
	return nil
}

// Write sends p as one message of [Config.WriteType].
func (c *Conn) Write(p []byte) (int, error) {
	if err := c.WriteMessage(c.config.WriteType, p); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (c *Conn) write(op opcode, payload []byte) error {
	c.lockWriting()
	defer c.guard.Writing.Unlock()
	if c.guard.Spent() {
		return net.ErrClosed
	}
	c.sendPongs()
	if err := layer.CheckRoom(c, len(payload)); err != nil {
		return err
	}
	return c.sendFrame(op, payload)
}

func (c *Conn) writable() error {
	if c.writeErr == nil && c.closeSent {
		return errCloseSent
	}
	return c.writeErr
}

// sendFrame and sendFrames are the only writers, and run with guard.Writing
// held. So whenever Handoff gets that lock, either the inner connection has
// only whole frames, or writeErr is set.
func (c *Conn) sendFrame(op opcode, payload []byte) error {
	if err := c.writable(); err != nil {
		return err
	}
	buffer := layer.Borrow()
	defer buffer.Return()
	header := appendHeader(buffer[:0], op, len(payload))
	n := copy(buffer[len(header):], payload)
	_, c.writeErr = c.inner.Write(buffer[:len(header)+n])
	if c.writeErr == nil && n < len(payload) {
		_, c.writeErr = c.inner.Write(payload[n:])
	}
	return c.writeErr
}
