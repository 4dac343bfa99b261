package fanout

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
)

// A Mark names a log, and one message that it held. A log that comes back empty or older uses its numbers again,
// so a number alone says nothing. One that still holds the marked message also has all that came before.
// The zero Mark is taken on trust.
type Mark struct {
	Log   uint64 // the log's identity
	Run   uint64 // the router that read it. One router's marks are all of one unbroken history
	Seq   uint64
	Stamp uint64 // that message's
}

// lostMark is held by no log. A subscriber that has missed something leaves with it.
var lostMark = Mark{Seq: unknown}

const markBytes = 32

var errBadMark = errors.New("fanout: a mark is malformed")

// AppendBinary never fails.
func (m Mark) AppendBinary(b []byte) ([]byte, error) {
	for _, field := range [...]uint64{m.Log, m.Run, m.Seq, m.Stamp} {
		b = binary.BigEndian.AppendUint64(b, field)
	}
	return b, nil
}

// UnmarshalBinary takes what AppendBinary made, or nothing for the zero Mark.
func (m *Mark) UnmarshalBinary(b []byte) error {
	switch field := binary.BigEndian.Uint64; len(b) {
	case 0:
		*m = Mark{}
	case markBytes:
		*m = Mark{field(b), field(b[8:]), field(b[16:]), field(b[24:])}
	default:
		return errBadMark
	}
	return nil
}

// MarshalText keeps a mark short in JSON.
func (m Mark) MarshalText() ([]byte, error) {
	b, err := m.AppendBinary(make([]byte, 0, markBytes))
	return base64.RawURLEncoding.AppendEncode(nil, b), err
}

// UnmarshalText takes what MarshalText made.
func (m *Mark) UnmarshalText(text []byte) error {
	b, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err != nil {
		return errBadMark
	}
	return m.UnmarshalBinary(b)
}

// A Witness is an [Archive] that can tell whether it has gone back. Any other is trusted never to.
type Witness interface {
	// Holds reports whether the log is the marked one, and has the marked message.
	Holds(ctx context.Context, m Mark) (bool, error)
}
