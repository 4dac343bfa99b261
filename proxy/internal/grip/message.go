package grip

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unicode/utf8"
)

// A Kind says what to do with a message.
type Kind byte

// To an HTTP stream, Text and Binary are both just bytes.
const (
	Text   Kind = 'T'
	Binary Kind = 'B'
	Ping   Kind = 'P'
	Pong   Kind = 'O'
	Close  Kind = 'C' // its content is a WebSocket's status and reason, or empty
)

// A Message is on its way to a client.
type Message struct {
	Kind    Kind
	Content []byte
}

// Closing returns the message that ends a connection.
func Closing(status uint16, reason string) Message {
	return Message{Close, append(binary.BigEndian.AppendUint16(nil, status), reason...)}
}

// maxControl is the most that a ping, pong or close frame holds.
const maxControl = 125

// Check returns why no WebSocket frame could carry m.
func (m Message) Check() error {
	switch c := m.Content; {
	case m.Kind == Text && !utf8.Valid(c):
		return errors.New("a text message must be UTF-8")
	case m.Kind != Text && m.Kind != Binary && len(c) > maxControl:
		return fmt.Errorf("a ping or pong holds at most %d bytes, and a close's reason %d", maxControl, maxControl-2)
	case m.Kind == Close && len(c) > 0 && (len(c) < 2 || !isCloseStatus(binary.BigEndian.Uint16(c)) || !utf8.Valid(c[2:])):
		return errors.New("a close needs a code of 1000 to 1003, 1007 to 1014 or 3000 to 4999, and a reason in UTF-8")
	}
	return nil
}

// isCloseStatus includes 0 and 1005, which both say that there is none.
func isCloseStatus(s uint16) bool {
	return s == 0 || s >= 1000 && s <= 1014 && s != 1004 && s != 1006 || s >= 3000 && s <= 4999
}

const recordHeader = 5

// Record returns m as the log keeps it.
func (m Message) Record() []byte {
	return append(binary.BigEndian.AppendUint32([]byte{byte(m.Kind)}, uint32(len(m.Content))), m.Content...)
}

// CutRecord takes the first of some records that lie end to end.
func CutRecord(records []byte) (m Message, rest []byte, ok bool) {
	if len(records) < recordHeader {
		return m, nil, false
	}
	size, rest := binary.BigEndian.Uint32(records[1:]), records[recordHeader:]
	if uint64(size) > uint64(len(rest)) {
		return m, nil, false
	}
	return Message{Kind(records[0]), rest[:size]}, rest[size:], true
}
