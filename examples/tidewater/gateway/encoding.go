package gateway

import (
	"errors"
	"fmt"
	"slices"

	pw "google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewater/relay/fanout"
)

// A state is encoded as a protobuf, but by hand. Generated code makes four objects for
// each topic, when it saves, checks and restores alike, and that was most of Tidewater's part in a move.

const stateVersion = 1

// The fields of a state.
const (
	fieldVersion = 1 + iota
	fieldID
	fieldSession
	fieldCount
	fieldCRC   // fixed32
	fieldPlace // one for each topic: 1 is its name, and 2 the message after which the client is owed the rest
	fieldClosing
	fieldMark // likewise, in any order: 2 is the log in which that number means so
	fieldPublishing
	fieldPublishingSince
)

// A state is all of Tidewater that travels with a connection.
type state struct {
	id        string // random; names this connection's requests to other services
	session   string // empty before LOGIN
	count     uint64 // bytes of requests that have been carried out
	crc       uint32 // of those bytes
	closing   bool   // the last reply has been written
	positions []fanout.Position

	publishingMs      int64 // for how long the next PUB has been tried
	publishingSinceMs int64 // when that began, in Unix time by the log's clock
}

func (s *state) encode() []byte {
	size := 64 + len(s.id) + len(s.session)
	for _, p := range s.positions {
		size += 2*len(p.Topic) + 56
	}
	b := appendNumber(make([]byte, 0, size), fieldVersion, stateVersion)
	b = appendBytes(appendBytes(b, fieldID, s.id), fieldSession, s.session)
	b = appendNumber(b, fieldCount, s.count)
	b = pw.AppendFixed32(pw.AppendTag(b, fieldCRC, pw.Fixed32Type), s.crc)
	var entry, mark [128]byte
	for _, p := range s.positions {
		b = appendBytes(b, fieldPlace, appendNumber(appendBytes(entry[:0], 1, p.Topic), 2, p.After))
	}
	b = appendNumber(b, fieldClosing, pw.EncodeBool(s.closing))
	for _, p := range s.positions {
		log, _ := p.Mark.AppendBinary(mark[:0])
		b = appendBytes(b, fieldMark, appendBytes(appendBytes(entry[:0], 1, p.Topic), 2, log))
	}
	b = appendNumber(b, fieldPublishing, uint64(s.publishingMs))
	return appendNumber(b, fieldPublishingSince, uint64(s.publishingSinceMs))
}

func appendNumber(b []byte, field pw.Number, v uint64) []byte {
	if v == 0 {
		return b
	}
	return pw.AppendVarint(pw.AppendTag(b, field, pw.VarintType), v)
}

func appendBytes[T string | []byte](b []byte, field pw.Number, v T) []byte {
	return append(pw.AppendVarint(pw.AppendTag(b, field, pw.BytesType), uint64(len(v))), v...)
}

// checkState runs on the target before a move commits, so a connection that
// this build could not serve stays where it is. It builds nothing.
func checkState(saved []byte) error {
	_, err := vet(saved)
	return err
}

func vet(saved []byte) (topics int, err error) {
	var version uint64
	whole := eachField(saved, func(field pw.Number, v uint64, b []byte) {
		switch field {
		case fieldVersion:
			version = v
		case fieldPlace, fieldMark:
			if _, _, _, ok := decodeEntry(b); !ok {
				err = errMalformedState
			} else if field == fieldPlace {
				topics++
			}
		}
	})
	if !whole {
		err = errMalformedState
	} else if len(saved) > 0 && version != stateVersion {
		err = fmt.Errorf("tidewater state: version %d, want %d", version, stateVersion)
	}
	return topics, err
}

var errMalformedState = errors.New("tidewater state: it is malformed")

// parseState returns the zero state for a new connection.
func parseState(saved []byte) (s state, _ error) {
	topics, err := vet(saved)
	if err != nil {
		return s, err
	}
	s.positions = make([]fanout.Position, 0, topics)
	eachField(saved, s.decodeField)
	next := 0 // marks are usually in the order of their topics
	eachField(saved, func(field pw.Number, _ uint64, b []byte) {
		if field != fieldMark {
			return
		}
		topic, _, mark, _ := decodeEntry(b)
		isIt := func(p fanout.Position) bool { return p.Topic == string(topic) }
		if next == len(s.positions) || !isIt(s.positions[next]) {
			next = slices.IndexFunc(s.positions, isIt)
		}
		if next >= 0 {
			s.positions[next].Mark = mark
		}
		next++
	})
	return s, nil
}

func (s *state) decodeField(field pw.Number, v uint64, b []byte) {
	switch field {
	case fieldID:
		s.id = string(b)
	case fieldSession:
		s.session = string(b)
	case fieldCount:
		s.count = v
	case fieldCRC:
		s.crc = uint32(v)
	case fieldPlace:
		topic, after, _, _ := decodeEntry(b)
		s.positions = append(s.positions, fanout.Position{Topic: string(topic), After: after})
	case fieldClosing:
		s.closing = v != 0
	case fieldPublishing:
		s.publishingMs = int64(v)
	case fieldPublishingSince:
		s.publishingSinceMs = int64(v)
	}
}

// decodeEntry reads a place or a mark.
func decodeEntry(entry []byte) (topic []byte, after uint64, mark fanout.Mark, ok bool) {
	var log []byte
	whole := eachField(entry, func(field pw.Number, v uint64, b []byte) {
		switch field {
		case 1:
			topic = b
		case 2:
			after, log = v, b
		}
	})
	ok = whole && mark.UnmarshalBinary(log) == nil
	return topic, after, mark, ok
}

// eachField calls f with each field's number or bytes, and reports whether the message was well formed.
func eachField(message []byte, f func(field pw.Number, v uint64, b []byte)) bool {
	for len(message) > 0 {
		field, kind, n := pw.ConsumeTag(message)
		if n < 0 {
			return false
		}
		var v uint64
		var b []byte
		switch message = message[n:]; kind {
		case pw.VarintType:
			v, n = pw.ConsumeVarint(message)
		case pw.BytesType:
			b, n = pw.ConsumeBytes(message)
		case pw.Fixed32Type:
			var v32 uint32
			v32, n = pw.ConsumeFixed32(message)
			v = uint64(v32)
		default:
			n = pw.ConsumeFieldValue(field, kind, message)
		}
		if n < 0 {
			return false
		}
		f(field, v, b)
		message = message[n:]
	}
	return true
}
