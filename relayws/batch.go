package relayws

import (
	"net"

	"github.com/tidewater/relay/internal/layer"
)

// longestHeader is that of a frame from the server, which is not masked.
const longestHeader = 10

// WriteMessages is WriteMessage for several messages, in as few writes to the
// inner connection as it can. If any is invalid, none is sent.
func (c *Conn) WriteMessages(typ MessageType, messages ...[]byte) error {
	size := 0
	for _, p := range messages {
		size += longestHeader + len(p)
		if err := checkOutgoing(typ, p); err != nil {
			return err
		}
	}
	c.lockWriting()
	defer c.guard.Writing.Unlock()
	if c.guard.Spent() {
		return net.ErrClosed
	}
	c.sendPongs()
	if err := layer.CheckRoom(c, size); err != nil {
		return err
	}
	for len(messages) > 0 {
		sent, err := c.sendFrames(opcode(typ), messages)
		if err != nil {
			return err
		}
		messages = messages[sent:]
	}
	return nil
}

// sendFrames sends the frames that fit in one buffer, and at least one.
func (c *Conn) sendFrames(op opcode, payloads [][]byte) (sent int, err error) {
	buffer := layer.Borrow()
	defer buffer.Return()
	frames := buffer[:0]
	for ; sent < len(payloads) && len(frames)+longestHeader+len(payloads[sent]) <= len(buffer); sent++ {
		first, payload := c.deflated(op, payloads[sent])
		frames = append(appendHeader(frames, first, len(payload)), payload...)
	}
	if sent == 0 {
		return 1, c.sendFrame(c.deflated(op, payloads[0]))
	}
	if err := c.writable(); err != nil {
		return 0, err
	}
	_, c.writeErr = c.inner.Write(frames)
	return sent, c.writeErr
}
