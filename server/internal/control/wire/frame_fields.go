package wire

import (
	"math"
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/internal/core/flat"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A codec is a [flat.Coder] that also checks what it reads. It stores through a pointer
// only when it is reading, since the agent's loop shares what is being written.
type codec struct {
	flat.Coder
	decoder
	agreed uint32 // the version that both ends speak
}

// since reports whether to code a field that a version has added. Otherwise it arrives as zero.
func (c *codec) since(version uint32) bool { return c.agreed >= version }

type integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64
}

func number[T integer](c *codec, v *T) {
	wide := uint64(*v)
	if c.Uint64(&wide); !c.Reading() {
		return
	}
	if *v = T(wide); uint64(*v) != wide {
		c.check(false, "%d is out of range", wide)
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
	if c.count(&n); c.Reading() && n > 0 {
		*all = make([]T, 0, min(n, 256))
	}
	for i := 0; i < n && !c.Flawed(); i++ {
		if c.Reading() {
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
	if number(c, b); c.Reading() {
		c.decoder.bucket(uint32(*b))
	}
}

// fixed codes so many bytes, and returns nil if there are not.
func (c *codec) fixed(b []byte, size int) []byte {
	if c.Bytes(&b); len(b) != size {
		c.check(false, "a field of %d bytes that should have %d", len(b), size)
		return nil
	}
	return b
}

func (c *codec) flow(f *steering.Flow) {
	key := f.Key()
	if read := c.fixed(key[:], len(key)); read != nil && c.Reading() {
		*f = steering.FlowKey(read).Flow()
	}
}

// anyAddr takes the zero address too.
func (c *codec) anyAddr(a *netip.Addr) {
	both := netip.AddrPortFrom(*a, 0)
	if c.AddrPort(&both); c.Reading() {
		*a = both.Addr()
	}
}

func (c *codec) gateway(a *netip.Addr) {
	c.anyAddr(a)
	c.checkGateway(*a)
}

// reason accepts the codes of newer versions, as [reason.Other].
func (c *codec) reason(r *reason.Reason) {
	code, text := int(r.Code), r.Text
	c.count(&code)
	if c.String(&text); c.Reading() {
		*r = reason.Known(code).Because(text)
	}
}

// objection insists on a code, since a zero reason would be taken for consent.
func (c *codec) objection(r *reason.Reason) {
	c.reason(r)
	c.check(r.Given(), "a refusal without a reason")
}
