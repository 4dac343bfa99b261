package gateway

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"io"
	"sync"
)

const (
	maxLine    = 64 << 10 // with its newline
	idleBuffer = 512
)

// idleBuffers are lent only while a client has input, so that one which arrives or rests has none.
var idleBuffers = sync.Pool{New: func() any { return new([idleBuffer]byte) }}

// An input splits a stream into lines, and tallies those that it hands out.
// Going back to a copy undoes any calls of next since, but not a fill.
type input struct {
	buf   []byte
	start int // buf[start:] is pending
	count uint64
	crc   uint32
}

func (in *input) pending() []byte { return in.buf[in.start:] }

func (in *input) discard() { in.buf, in.start = nil, 0 }

// rest gives the buffer up, unless something is pending. Lines that were handed out must not be used again.
func (in *input) rest() {
	if len(in.pending()) > 0 {
		return
	} else if cap(in.buf) == idleBuffer {
		idleBuffers.Put((*[idleBuffer]byte)(in.buf[:idleBuffer]))
	}
	in.discard()
}

func (in *input) hasLine() bool { return len(in.peek()) > 0 }

// peek returns the next line, with its newline; empty if it has not all come.
func (in *input) peek() []byte {
	return in.pending()[:bytes.IndexByte(in.pending(), '\n')+1]
}

// next consumes the line that peek returns.
func (in *input) next() []byte {
	line := in.peek()
	in.start += len(line)
	in.count += uint64(len(line))
	in.crc = crc32.Update(in.crc, crc32.IEEETable, line)
	return line
}

// fill reads all that has come, up to a buffer's worth, and returns what stopped it. Whole lines may be
// pending all the same. TLS gives a record at a time, and to stop at the first line
// would allow a publisher only one PUB for each round trip to the backbone.
func (in *input) fill(r io.Reader) (err error) {
	for err == nil && len(in.pending()) < maxLine {
		in.makeRoom()
		var n int
		n, err = r.Read(in.buf[len(in.buf):cap(in.buf)])
		in.buf = in.buf[:len(in.buf)+n]
	}
	return cmp.Or(err, errTooLong)
}

// makeRoom moves what is pending to the front of a buffer that is large while
// the client has much to say, and small once it has gone quiet.
func (in *input) makeRoom() {
	pending, size := in.pending(), cap(in.buf)
	switch {
	case len(pending) == 0:
		size = idleBuffer
	case len(in.buf) == size:
		size = min(4*size, maxLine)
	}
	switch {
	case size == cap(in.buf) && in.start == 0:
		return
	case size == cap(in.buf):
	case size == idleBuffer:
		in.buf = idleBuffers.Get().(*[idleBuffer]byte)[:0]
	default:
		in.buf = make([]byte, 0, size)
	}
	in.buf, in.start = append(in.buf[:0], pending...), 0
}
