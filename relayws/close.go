package relayws

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"unicode/utf8"

	"github.com/tidewater/relay"

	"github.com/tidewater/relay/internal/layer"
)

// A Status is the code in a close frame (RFC 6455, section 7.4).
type Status uint16

// The statuses that this package sends or treats specially, and some that
// applications often want. 4000 to 4999 are free for their own use.
const (
	StatusNormal          Status = 1000
	StatusGoingAway       Status = 1001
	StatusProtocolError   Status = 1002
	StatusUnsupportedData Status = 1003
	StatusNone            Status = 1005 // stands for a close frame with no status
	StatusInvalidPayload  Status = 1007
	StatusPolicyViolation Status = 1008
	StatusMessageTooBig   Status = 1009
	StatusInternalError   Status = 1011
)

const statusSize = 2

// sendable reports whether a close frame may carry s.
func (s Status) sendable() bool {
	return s >= 1000 && s <= 1003 || s >= 1007 && s <= 1014 || s >= 3000 && s <= 4999
}

// A CloseError is the close frame that ended the incoming messages.
type CloseError struct {
	Status Status
	Reason string
	Local  bool // the server sent it, because the client broke the protocol or a limit
}

func (e *CloseError) Error() string {
	side := "client"
	if e.Local {
		side = "server"
	}
	return fmt.Sprintf("relayws: closed by the %s with status %d %q", side, e.Status, e.Reason)
}

func protocolError(reason string) error {
	return &CloseError{Status: StatusProtocolError, Reason: reason, Local: true}
}

func tooBig() error {
	return &CloseError{Status: StatusMessageTooBig, Reason: "message is too big", Local: true}
}

func invalidText() error {
	return &CloseError{Status: StatusInvalidPayload, Reason: "text is not UTF-8", Local: true}
}

func closeErrorOf(err error) (e *CloseError) {
	errors.As(err, &e)
	return e
}

// streamError turns an ordinary close into the end of the stream.
func streamError(err error) error {
	if errors.Is(err, relay.ErrWouldBlock) {
		return err // which is common, and errors.As is slow
	}
	if e := closeErrorOf(err); e != nil &&
		(e.Status == StatusNormal || e.Status == StatusGoingAway || e.Status == StatusNone) {
		return io.EOF
	}
	return err
}

func parseClose(payload []byte) (*CloseError, error) {
	if len(payload) == 0 {
		return &CloseError{Status: StatusNone}, nil
	}
	if len(payload) < statusSize || !Status(binary.BigEndian.Uint16(payload)).sendable() {
		return nil, protocolError("invalid close status")
	}
	if !utf8.Valid(payload[statusSize:]) {
		return nil, invalidText()
	}
	return &CloseError{Status: Status(binary.BigEndian.Uint16(payload)), Reason: string(payload[statusSize:])}, nil
}

func closePayload(status Status, reason string) []byte {
	if status == StatusNone {
		return nil
	}
	return append(binary.BigEndian.AppendUint16(nil, uint16(status)), reason...)
}

// Close sends a close frame and closes the connection. It waits a second for a client
// that is not reading, and leaves the rest to the library. After Handoff it does nothing.
//
// A client's close frame is not answered until Close or CloseWrite, so the
// application can first send what it still owes.
func (c *Conn) Close() error { return c.CloseWithStatus(c.partingStatus(), "") }

// CloseWithStatus is Close with a status, and a reason of at most 123 bytes of
// UTF-8. If those cannot be sent, it closes with [StatusInternalError] and says so.
func (c *Conn) CloseWithStatus(status Status, reason string) error {
	if !validClose(status, reason) {
		return errors.Join(errInvalidClose, c.CloseWithStatus(StatusInternalError, ""))
	}
	return c.guard.Close(c.inner, func() bool {
		if _ = c.sendClose(status, reason); c.closeSent && c.writeErr == nil {
			layer.Base(c.inner).ExpectFarewell()
		}
		return c.violated
	})
}

// CloseWrite sends a close frame. Reads go on until the client's arrives.
func (c *Conn) CloseWrite() error { return c.CloseWriteWithStatus(c.partingStatus(), "") }

// CloseWriteWithStatus is CloseWrite with a status and a reason, as CloseWithStatus takes them.
func (c *Conn) CloseWriteWithStatus(status Status, reason string) error {
	if !validClose(status, reason) {
		return errors.Join(errInvalidClose, c.CloseWriteWithStatus(StatusInternalError, ""))
	}
	c.lockWriting()
	defer c.guard.Writing.Unlock()
	if c.guard.Spent() {
		return net.ErrClosed
	}
	return c.sendClose(status, reason)
}

var errInvalidClose = errors.New("relayws: invalid close status or reason")

func validClose(status Status, reason string) bool {
	return (status == StatusNone || status.sendable()) && len(reason) <= maxControlPayload-statusSize && utf8.ValidString(reason)
}

// partingStatus echoes the client's, if it closed first.
func (c *Conn) partingStatus() Status {
	if closed := c.control.closeReceived(); closed != nil {
		return closed.Status
	}
	return StatusNormal
}

func (c *Conn) sendClose(status Status, reason string) error {
	if c.closeSent {
		return nil
	}
	c.sendPongs()
	err := c.sendFrame(opClose, closePayload(status, reason))
	c.closeSent = err == nil
	return err
}
