package relaytls

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
)

// maxIdleRecords bounds the work that a peer can cause with records that carry
// no data: empty ones, warnings and key updates.
const maxIdleRecords = 32

// Read returns application data, or [relay.ErrMoving]. Neither that nor a
// timeout loses anything, even in the middle of a record.
//
// The stream ends with io.EOF after close_notify and, as in crypto/tls, after
// a FIN between records. An alert in either direction wraps a [tls.AlertError].
func (c *Conn) Read(p []byte) (int, error) {
	c.guard.Reading.Lock()
	defer c.guard.Reading.Unlock()
	if err := c.readable(); err != nil || len(p) == 0 {
		return 0, err
	}
	for len(c.plaintext) == 0 {
		if c.peerClosed {
			return 0, io.EOF
		}
		if err := c.readRecord(); err != nil {
			return 0, c.readFailed(err)
		}
	}
	n := copy(p, c.plaintext)
	if c.plaintext = c.plaintext[n:]; len(c.plaintext) == 0 {
		c.plaintext = nil // let go of what it pointed into
	}
	return n, nil
}

// CloseNotified reports whether Read has met close_notify. After io.EOF, that tells the peer's own end from a bare FIN.
func (c *Conn) CloseNotified() bool {
	c.guard.Reading.Lock()
	defer c.guard.Reading.Unlock()
	return c.peerClosed
}

// Unread puts back bytes that were read but not consumed.
func (c *Conn) Unread(p []byte) {
	c.guard.Reading.Lock()
	defer c.guard.Reading.Unlock()
	c.plaintext = slices.Concat(p, c.plaintext)
}

func (c *Conn) readable() error {
	switch {
	case c.guard.Spent():
		return net.ErrClosed
	case layer.Moving(c.inner):
		return relay.ErrMoving
	case len(c.plaintext) == 0:
		return c.readErr
	}
	return nil
}

func (c *Conn) readFailed(err error) error {
	switch {
	case c.guard.Spent() && layer.Interrupted(err):
		return net.ErrClosed
	case !layer.Interrupted(err) && !errors.Is(err, io.EOF):
		c.readErr = err
	}
	return err
}

// readRecord reads one record and acts on it.
func (c *Conn) readRecord() error {
	record, err := c.nextRecord()
	if err != nil {
		return err
	}
	typ, content, err := c.in.open(record)
	if err != nil {
		alert := alertInternalError
		errors.As(err, &alert)
		return c.abort(alert)
	}
	switch {
	case len(c.keyUpdate) > 0 && typ != typeHandshake:
		return c.abort(alertUnexpectedMessage)
	case typ == typeData && len(content) > 0:
		c.idleRecords.Store(0)
		c.plaintext = content
		return nil
	case c.idleRecords.Add(1) > maxIdleRecords:
		return c.abort(alertUnexpectedMessage)
	case typ == typeData:
		return nil
	case typ == typeAlert:
		return c.receiveAlert(content)
	case typ == typeHandshake && len(content) > 0:
		return c.receiveHandshake(content)
	}
	return c.abort(alertUnexpectedMessage)
}

// nextRecord consumes nothing until it has a whole record.
func (c *Conn) nextRecord() ([]byte, error) {
	if err := c.fill(headerSize); err != nil {
		return nil, err
	}
	header := c.input.Bytes()
	size := recordSize(header)
	if binary.BigEndian.Uint16(header[1:]) != tls.VersionTLS12 {
		return nil, c.abort(alertProtocolVersion)
	}
	if size > maxRecord {
		return nil, c.abort(alertRecordOverflow)
	}
	if err := c.fill(size); err != nil {
		return nil, err
	}
	return c.input.Take(size), nil
}

func (c *Conn) fill(n int) error {
	err := c.input.Fill(c.inner, n)
	if errors.Is(err, io.EOF) && len(c.input.Bytes())+len(c.keyUpdate) > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}

// A KeyUpdate is this header and one byte: whether the receiver must update too.
var keyUpdateHeader = []byte{24, 0, 0, 1}

const (
	updateNotRequested = 0
	updateRequested    = 1
)

// receiveHandshake takes in part of a handshake message. The only one that a
// client may send once the handshake is over is the KeyUpdate of TLS 1.3. A server may also send tickets.
func (c *Conn) receiveHandshake(fragment []byte) error {
	if !c.in.suite.tls13 {
		return c.abort(alertNoRenegotiation)
	}
	message := append(c.keyUpdate, fragment...)
	if c.isClient {
		if message = skipTickets(message); len(message) > maxTicket {
			return c.abort(alertDecodeError)
		} else if len(message) == 0 || message[0] == typeTicket {
			c.keyUpdate = message
			return nil
		}
	}
	header := message[:min(len(message), len(keyUpdateHeader))]
	request := message[len(header):]
	switch {
	case header[0] != keyUpdateHeader[0]:
		return c.abort(alertUnexpectedMessage)
	case !bytes.HasPrefix(keyUpdateHeader, header):
		return c.abort(alertDecodeError)
	case len(request) == 0:
		c.keyUpdate = message
		return nil
	case len(request) > 1: // a change of keys must end its record
		return c.abort(alertUnexpectedMessage)
	case request[0] == updateRequested:
		// The answer need only precede our next data, so Read never waits to write.
		c.updateOwed.Store(true)
	case request[0] != updateNotRequested:
		return c.abort(alertIllegalParameter)
	}
	c.keyUpdate = nil
	if c.in.update() != nil {
		return c.abort(alertInternalError)
	}
	return nil
}
