package wire

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A codec appends fields to its bytes, or takes them from the front. It stores through
// a pointer only when it is reading, since the agent's loop shares what is being written.
type codec struct {
	decoder
	bytes   []byte
	reading bool
}

// take returns nil once anything is wrong.
func (c *codec) take(n uint64) (taken []byte) {
	if c.check(n <= uint64(len(c.bytes)), "it is cut short"); c.err != nil {
		return nil
	}
	taken, c.bytes = c.bytes[:n:n], c.bytes[n:]
	return taken
}

type integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64
}

func number[T integer](c *codec, v *T) {
	if !c.reading {
		c.bytes = binary.AppendUvarint(c.bytes, uint64(*v))
		return
	}
	read, size := binary.Uvarint(c.bytes)
	if c.check(size > 0, "it is cut short"); c.take(uint64(size)) == nil {
		return
	}
	if *v = T(read); uint64(*v) != read {
		c.check(false, "%d is out of range", read)
	}
}

func atMost[T integer](c *codec, v *T, most uint64, complaint string) {
	if number(c, v); uint64(*v) > most {
		c.check(false, complaint, *v)
	}
}

// list believes a length only as far as the items arrive.
func list[T any](c *codec, all *[]T, item func(*codec, *T)) {
	n := len(*all)
	if c.count(&n); c.reading && n > 0 && c.err == nil {
		*all = make([]T, 0, min(n, 256))
	}
	for i := 0; i < n && (!c.reading || c.err == nil); i++ {
		if c.reading {
			var zero T
			*all = append(*all, zero)
		}
		item(c, &(*all)[i])
	}
}

func (c *codec) count(n *int) { atMost(c, n, math.MaxInt32, "a count of %d") }

func (c *codec) duration(d *time.Duration) { atMost(c, d, uint64(time.Hour), "a duration of %d ns") }

func (c *codec) epoch(e *steering.Epoch) {
	atMost(c, e, uint64(steering.MaxEpoch), "epoch %d is out of range")
}

func (c *codec) bucket(b *steering.Bucket) {
	if number(c, b); c.reading {
		c.decoder.bucket(uint32(*b))
	}
}

// flag packs up to seven in a byte.
func (c *codec) flag(flags ...*bool) {
	var bits uint8
	for i, set := range flags {
		if *set {
			bits |= 1 << i
		}
	}
	if atMost(c, &bits, 1<<len(flags)-1, "unknown flags among %#x"); c.reading {
		for i, set := range flags {
			*set = bits&(1<<i) != 0
		}
	}
}

func (c *codec) blob(b *[]byte) {
	n := uint64(len(*b))
	if number(c, &n); !c.reading {
		c.bytes = append(c.bytes, *b...)
	} else if n > 0 {
		*b = c.take(n)
	}
}

func (c *codec) text(s *string) {
	b := []byte(*s)
	if c.blob(&b); c.reading {
		*s = string(b)
	}
}

func (c *codec) flow(f *steering.Flow) {
	if !c.reading {
		key := f.Key()
		c.bytes = append(c.bytes, key[:]...)
	} else if key := c.take(uint64(len(steering.FlowKey{}))); key != nil {
		*f = steering.FlowKey(key).Flow()
	}
}

// anyAddr takes the zero address too.
func (c *codec) anyAddr(a *netip.Addr) {
	b := a.AsSlice()
	if c.blob(&b); c.reading {
		if *a, _ = netip.AddrFromSlice(b); len(b) > 0 && !a.IsValid() {
			c.check(false, "an address of %d bytes", len(b))
		}
	}
}

func (c *codec) gateway(a *netip.Addr) {
	c.anyAddr(a)
	c.checkGateway(*a)
}

func (c *codec) addrPort(a *netip.AddrPort) {
	addr, port := a.Addr(), a.Port()
	c.anyAddr(&addr)
	if number(c, &port); c.reading && addr.IsValid() {
		*a = netip.AddrPortFrom(addr, port)
	}
}

// reason accepts the codes of newer versions, as [reason.Other].
func (c *codec) reason(r *reason.Reason) {
	code, text := int(r.Code), r.Text
	c.count(&code)
	if c.text(&text); c.reading {
		*r = reason.Known(code).Because(text)
	}
}

// objection insists on a code, since a zero reason would be taken for consent.
func (c *codec) objection(r *reason.Reason) {
	c.reason(r)
	c.check(r.Given(), "a refusal without a reason")
}
