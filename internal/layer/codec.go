package layer

import (
	"encoding/binary"
	"math"
)

// An Encoder builds a layer's own state: numbers as varints, and byte strings
// after their lengths.
type Encoder []byte

// Uint appends a number.
func (e *Encoder) Uint(v uint64) { *e = binary.AppendUvarint(*e, v) }

// Bool appends a flag.
func (e *Encoder) Bool(v bool) {
	if v {
		e.Uint(1)
	} else {
		e.Uint(0)
	}
}

// Bytes appends a byte string.
func (e *Encoder) Bytes(p []byte) {
	e.Uint(uint64(len(p)))
	*e = append(*e, p...)
}

// A Decoder reads what an Encoder built. After a bad field it returns zeros,
// so its caller need only ask Done at the end.
type Decoder struct {
	rest []byte
	bad  bool
}

// NewDecoder returns a Decoder of p, which it never modifies.
func NewDecoder(p []byte) *Decoder { return &Decoder{rest: p} }

// Uint reads a number that must not exceed limit.
func (d *Decoder) Uint(limit uint64) uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 || v > limit {
		d.rest, d.bad = nil, true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

// Uint16 reads a number that must fit in 16 bits.
func (d *Decoder) Uint16() uint16 { return uint16(d.Uint(math.MaxUint16)) }

// Bool reads a flag.
func (d *Decoder) Bool() bool { return d.Uint(1) == 1 }

// Count reads how many items follow, each of at least one byte.
func (d *Decoder) Count() int {
	n := d.Uint(math.MaxInt32)
	if n > uint64(len(d.rest)) {
		d.rest, d.bad = nil, true
		return 0
	}
	return int(n)
}

// Bytes reads a byte string, or nil for an empty one. It points into the
// Decoder's input, but appending to it makes a copy.
func (d *Decoder) Bytes() []byte {
	n := d.Count()
	if n == 0 {
		return nil
	}
	p := d.rest[:n:n]
	d.rest = d.rest[n:]
	return p
}

// Done reports whether every field was good and nothing is left over.
func (d *Decoder) Done() bool { return !d.bad && len(d.rest) == 0 }
