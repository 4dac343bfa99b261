package layer

import (
	"io"
	"sync"
)

// BufferSize has room for two full TLS records.
const BufferSize = 40 << 10

// A Buffer is borrowed for as long as bytes are on their way through a layer.
type Buffer [BufferSize]byte

var buffers = sync.Pool{New: func() any { return new(Buffer) }}

// Borrow returns a Buffer with arbitrary contents.
func Borrow() *Buffer { return buffers.Get().(*Buffer) }

// Return gives the Buffer back.
func (b *Buffer) Return() { buffers.Put(b) }

// A smallBuffer has room for a typical message.
type smallBuffer [640]byte

var smallBuffers = sync.Pool{New: func() any { return new(smallBuffer) }}

// Input reads ahead for a parser. An idle connection holds no Buffer: it waits for the start of
// a record or frame in a small one, and once a read has found nothing it has not even that. It must not be copied.
type Input struct {
	data     []byte // read and not yet taken; its capacity runs to the end of its array
	borrowed *Buffer
	small    *smallBuffer
	parked   bool
}

// Park says that no read will wait, so that each may as well have a whole Buffer.
func (in *Input) Park() { in.parked = true }

// Bytes returns what has been read and not yet taken.
func (in *Input) Bytes() []byte { return in.data }

// Take consumes n bytes. They are the caller's, to read or overwrite, until the next Fill.
func (in *Input) Take(n int) []byte {
	taken := in.data[:n:n]
	in.data = in.data[n:]
	return taken
}

// Fill reads from r until Bytes has at least n, which must fit in a Buffer.
// An error loses nothing, so Fill may be called again after a timeout.
func (in *Input) Fill(r io.Reader, n int) error {
	for len(in.data) < n {
		if in.parked || len(in.data) > 0 && cap(in.data) < n {
			in.moveToBuffer()
		} else if len(in.data) == 0 {
			in.moveToSmall()
		}
		got, err := r.Read(in.data[len(in.data):cap(in.data)])
		if in.data = in.data[:len(in.data)+got]; in.parked {
			in.shrink()
		}
		if err != nil && len(in.data) < n {
			if len(in.data) == 0 {
				in.data = nil
				in.returnSmall()
			}
			return err
		}
	}
	return nil
}

// shrink keeps no more than the data needs, since the application may not read again for long.
func (in *Input) shrink() {
	if len(in.data) == 0 {
		in.borrowed.Return()
		in.data, in.borrowed = nil, nil
	} else if len(in.data) <= len(smallBuffer{}) {
		in.moveToSmall()
	}
}

func (in *Input) moveToBuffer() {
	if in.borrowed == nil {
		in.borrowed = Borrow()
	}
	in.data = append(in.borrowed[:0], in.data...)
	in.returnSmall()
}

func (in *Input) returnSmall() {
	if in.small != nil {
		smallBuffers.Put(in.small)
		in.small = nil
	}
}

func (in *Input) moveToSmall() {
	if in.small == nil {
		in.small = smallBuffers.Get().(*smallBuffer)
	}
	if in.data = append(in.small[:0], in.data...); in.borrowed != nil {
		in.borrowed.Return()
		in.borrowed = nil
	}
}
