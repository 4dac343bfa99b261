package layer

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// Failures are why a layer can no longer read, or write. They travel, because
// the client's earlier input is still to be read, and the layer must not start again.
type Failures struct{ Read, Write error }

// causes are what errors.Is still finds after a move. Their order is part of the state.
var causes = []error{nil, os.ErrDeadlineExceeded, io.ErrUnexpectedEOF, syscall.ECONNRESET, syscall.EPIPE}

// An earlierFailure happened before a move.
type earlierFailure struct {
	text  string
	cause error
}

func (f *earlierFailure) Error() string { return f.text }
func (f *earlierFailure) Unwrap() error { return f.cause }

// Encode ends a layer's state. It adds nothing for a sound connection, so a
// build that knows nothing of failures refuses only those that have one.
func (f Failures) Encode(e *Encoder) {
	if f.Read != nil || f.Write != nil {
		f.EncodeAlways(e)
	}
}

// EncodeAlways is Encode, for a state in which more follows.
func (f Failures) EncodeAlways(e *Encoder) {
	encodeFailure(e, f.Read)
	encodeFailure(e, f.Write)
}

func encodeFailure(e *Encoder, err error) {
	if e.Bool(err != nil); err == nil {
		return
	}
	cause := len(causes) - 1
	for cause > 0 && !errors.Is(err, causes[cause]) {
		cause--
	}
	e.Uint(uint64(cause))
	e.Bytes([]byte(err.Error()))
}

// DecodeFailures undoes Encode.
func DecodeFailures(d *Decoder) Failures {
	if d.Done() {
		return Failures{}
	}
	return Failures{Read: decodeFailure(d), Write: decodeFailure(d)}
}

func decodeFailure(d *Decoder) error {
	if !d.Bool() {
		return nil
	}
	return &earlierFailure{cause: causes[d.Uint(uint64(len(causes)-1))], text: string(d.Bytes())}
}
