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

// Input reads ahead for a parser. It waits for the start of a record or frame
// in a small array of its own, and borrows a Buffer only when it has part of
// one, so an idle connection holds none. It must not be copied.
type Input struct {
	data     []byte // read and not yet taken; its capacity runs to the end of its array
	borrowed *Buffer
	small    [640]byte // a typical message, and each layer of an idle connection pays for it
}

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
		in.makeRoom(n)
		got, err := r.Read(in.data[len(in.data):cap(in.data)])
		in.data = in.data[:len(in.data)+got]
		if err != nil && len(in.data) < n {
			return err
		}
	}
	return nil
}

func (in *Input) makeRoom(n int) {
	switch {
	case len(in.data) == 0:
		if in.borrowed != nil {
			in.borrowed.Return()
			in.borrowed = nil
		}
		in.data = in.small[:0]
	case cap(in.data) < n:
		if in.borrowed == nil {
			in.borrowed = Borrow()
		}
		in.data = append(in.borrowed[:0], in.data...)
	}
}
