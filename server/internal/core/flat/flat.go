// Package flat encodes a struct as its fields, one after another, with no tags and no reflection.
// One function lists the fields, and serves both to write and to read them.
package flat

import (
	"encoding/binary"
	"errors"
	"net/netip"
)

// ErrMalformed marks bytes that no Writer could have made of the same fields.
var ErrMalformed = errors.New("not the fields that were expected")

var order = binary.LittleEndian

// A Coder writes each field that it is shown, or reads into it. After a flaw it reads only zeros.
type Coder struct {
	buf     []byte // what has been written, or has yet to be read
	reading bool
	flawed  bool
}

// Writer appends to buf. It never writes to a field.
func Writer(buf []byte) Coder { return Coder{buf: buf} }

// Reader reads data, of which the fields that are bytes will be parts.
func Reader(data []byte) Coder { return Coder{buf: data, reading: true} }

// Reading tells a Reader from a Writer.
func (c *Coder) Reading() bool { return c.reading }

// Written returns a Writer's buffer.
func (c *Coder) Written() []byte { return c.buf }

// Flawed reports whether a Reader has run out, or met what no Writer makes.
func (c *Coder) Flawed() bool { return c.flawed }

// End fails unless a Reader has found every field, and nothing more.
func (c *Coder) End() error {
	if c.flawed || len(c.buf) > 0 {
		return ErrMalformed
	}
	return nil
}

// take returns nil if there are fewer than n bytes.
func (c *Coder) take(n uint64) []byte {
	if c.flawed = c.flawed || n > uint64(len(c.buf)); c.flawed || n == 0 {
		return nil
	}
	taken := c.buf[:n:n]
	c.buf = c.buf[n:]
	return taken
}

func (c *Coder) number(v uint64, size int) uint64 {
	if !c.reading {
		c.buf = append(c.buf, order.AppendUint64(make([]byte, 0, 8), v)[:size]...)
		return v
	}
	var all [8]byte
	copy(all[:], c.take(uint64(size)))
	return order.Uint64(all[:])
}

// Uint8s codes one byte for each.
func (c *Coder) Uint8s(fields ...*uint8) {
	for _, f := range fields {
		if v := c.number(uint64(*f), 1); c.reading {
			*f = uint8(v)
		}
	}
}

// Uint32s codes four bytes for each.
func (c *Coder) Uint32s(fields ...*uint32) {
	for _, f := range fields {
		if !c.reading {
			c.buf = order.AppendUint32(c.buf, *f)
		} else if b := c.take(4); b != nil {
			*f = order.Uint32(b)
		}
	}
}

// Uint64 codes eight bytes.
func (c *Coder) Uint64(f *uint64) {
	if v := c.number(*f, 8); c.reading {
		*f = v
	}
}

// Bools codes up to eight in one byte.
func (c *Coder) Bools(fields ...*bool) {
	var bits uint8
	for i, f := range fields {
		if *f {
			bits |= 1 << i
		}
	}
	if c.Uint8s(&bits); c.reading {
		for i, f := range fields {
			*f = bits>>i&1 != 0
		}
	}
}

// Bytes codes a length and then the bytes.
func (c *Coder) Bytes(f *[]byte) {
	if size := c.number(uint64(len(*f)), 4); c.reading {
		*f = c.take(size)
	} else {
		c.buf = append(c.buf, *f...)
	}
}

// AppendBytes is [Coder.Bytes] for a Writer, of what add appends. It saves a copy.
func (c *Coder) AppendBytes(add func([]byte) []byte) {
	at := len(c.buf)
	c.buf = add(order.AppendUint32(c.buf, 0))
	order.PutUint32(c.buf[at:], uint32(len(c.buf)-at-4))
}

// String is coded as bytes are.
func (c *Coder) String(f *string) {
	if size := c.number(uint64(len(*f)), 4); c.reading {
		*f = string(c.take(size))
	} else {
		c.buf = append(c.buf, *f...)
	}
}

// AddrPort codes an address with no zone, or none.
func (c *Coder) AddrPort(f *netip.AddrPort) {
	size, port := c.number(uint64(f.Addr().BitLen()/8), 1), c.number(uint64(f.Port()), 2)
	if !c.reading {
		all := f.Addr().As16()
		c.buf = append(c.buf, all[16-size:]...)
		return
	}
	addr, valid := netip.AddrFromSlice(c.take(size))
	c.flawed = c.flawed || !valid && size > 0
	*f = netip.AddrPortFrom(addr, uint16(port))
}

// Length codes that of a list of at most 255, which a Reader then makes. The caller codes the items.
func Length[T any](c *Coder, list *[]T) {
	if n := c.number(uint64(len(*list)), 1); c.reading && n > 0 {
		*list = make([]T, n)
	}
}
