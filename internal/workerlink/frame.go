package workerlink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
)

// A frame is the flat form of a Batch, or of a run of its entries. All numbers are big-endian.
//
//	frame:  flatBit + length (4) | step (1) | flags (1) | entries (2) | handoff (8) | entry...
//	entry:  socket (8) | parts (2) | those of its parts that have bytes, in the order of their bits

const (
	flatBit   = 1 << 31
	frameHead = 12
	// maxEntries lets one call pass a frame's descriptors.
	maxEntries = maxRights
	// fullFrame is the size past which only a lone entry goes, so that most frames are decoded where they were read.
	fullFrame = readSize - headerSize
)

// parts says what an entry has. A bit that is not known ends the link, so Hello must announce any that is added.
type parts uint16

const (
	isLeg      parts = 1 << iota
	hasFD            // no bytes
	hasEpoch         // 4
	hasEnds          // two addresses, each behind a length of 1
	hasService       // one, likewise
	hasCargo         // this and the rest are each behind a length of 4
	hasTicket
	hasReason
	inPlace // no bytes, nor has the next
	keepAlive
)

// fits reports whether an entry of this step may have p.
func (s Step) fits(p parts) bool {
	within := func(must, may parts) bool { return p&must == must && p&^(must|may) == 0 }
	switch s {
	case StepYield, StepRelease, StepLend, StepReleased:
		return p == 0
	case StepResume:
		return within(0, hasEpoch)
	case StepAdopt:
		return within(hasFD, isLeg|hasEnds|hasService|hasCargo|hasTicket)
	case StepAnswer:
		return within(hasFD, isLeg|hasCargo) || within(inPlace, isLeg|hasCargo|keepAlive) || within(0, hasReason)
	case StepLent:
		return within(hasFD, isLeg|hasCargo) || p == hasReason
	default:
		return false
	}
}

func (p parts) when(set bool) parts {
	if set {
		return p
	}
	return 0
}

func (e *Entry) parts(leg bool) parts {
	return isLeg.when(leg) | hasFD.when(e.HasFD) | hasEpoch.when(e.Epoch != 0) |
		hasEnds.when(e.Client.IsValid() || e.Service.IsValid()) | hasService.when(e.GroupService.IsValid()) |
		hasCargo.when(e.Cargo != nil) | hasTicket.when(len(e.Ticket) > 0) | hasReason.when(e.Declined) |
		inPlace.when(e.InPlace) | keepAlive.when(e.KeepAlive)
}

var order = binary.BigEndian

func appendHead(p []byte, b *Batch) []byte {
	return order.AppendUint64(append(order.AppendUint32(p, flatBit|frameHead), byte(b.Step), byte(b.Flags), 0, 0), b.Handoff)
}

// continues reports whether an entry of b, of some size, may join a frame that begins with its length.
func continues(frame []byte, b *Batch, size int) bool {
	head := frame[headerSize:]
	return Step(head[0]) == b.Step && Flags(head[1]) == b.Flags && order.Uint64(head[4:]) == b.Handoff &&
		order.Uint16(head[2:]) < maxEntries && len(head)+size <= fullFrame
}

// countEntry brings a frame's head up to date with the entry that has been appended to it.
func countEntry(frame []byte) {
	head := frame[headerSize:]
	order.PutUint32(frame, flatBit|uint32(len(head)))
	order.PutUint16(head[2:], order.Uint16(head[2:])+1)
}

func appendEntry(p []byte, e *Entry, has parts) (_ []byte, err error) {
	p = order.AppendUint16(order.AppendUint64(p, e.Socket), uint16(has))
	if has&hasEpoch != 0 {
		p = order.AppendUint32(p, e.Epoch)
	}
	if has&hasEnds != 0 {
		p = appendAddress(appendAddress(p, e.Client), e.Service)
	}
	if has&hasService != 0 {
		p = appendAddress(p, e.GroupService)
	}
	if has&hasCargo != 0 {
		start := len(p) + 4
		if p, err = (proto.MarshalOptions{}).MarshalAppend(order.AppendUint32(p, 0), e.Cargo); err != nil {
			return nil, err
		}
		order.PutUint32(p[start-4:], uint32(len(p)-start))
	}
	if has&hasTicket != 0 {
		p = append(order.AppendUint32(p, uint32(len(e.Ticket))), e.Ticket...)
	}
	if has&hasReason != 0 {
		p = append(order.AppendUint32(p, uint32(len(e.Reason))), e.Reason...)
	}
	return p, nil
}

func appendAddress(p []byte, a netip.AddrPort) []byte {
	ip := a.Addr().As16()
	size := a.Addr().BitLen() / 8
	return order.AppendUint16(append(append(p, byte(size)), ip[len(ip)-size:]...), a.Port())
}

// A frameReader decodes one frame, and keeps no reference to it. After a fault it returns zeros.
type frameReader struct {
	rest    []byte
	left    int // entries
	err     error
	cargoes []Cargo // one allocation serves the whole frame
	tickets []byte  // likewise
}

var errShort = errors.New("it ends in the middle of an entry")

func (r *frameReader) fail(err error) {
	if r.err == nil {
		r.rest, r.err = nil, fmt.Errorf("%w: a batch: %w", ErrMalformed, err)
	}
}

func (r *frameReader) take(n uint64) (p []byte) {
	if n > uint64(len(r.rest)) {
		r.fail(errShort)
		return nil
	}
	p, r.rest = r.rest[:n], r.rest[n:]
	return p
}

func (r *frameReader) number(size uint64) (n uint64) {
	for _, b := range r.take(size) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (r *frameReader) address() netip.AddrPort {
	raw := r.take(r.number(1))
	ip, ok := netip.AddrFromSlice(raw)
	if !ok && len(raw) > 0 {
		r.fail(fmt.Errorf("an address of %d bytes", len(raw)))
	}
	if port := uint16(r.number(2)); ok {
		return netip.AddrPortFrom(ip, port)
	}
	return netip.AddrPort{}
}

func (r *frameReader) head(b *Batch) {
	b.Step, b.Flags = Step(r.number(1)), Flags(r.number(1))
	r.left, b.Handoff = int(r.number(2)), r.number(8)
	if r.left == 0 || r.left > maxEntries {
		r.fail(fmt.Errorf("it has %d entries, and may have 1 to %d", r.left, maxEntries))
	}
}

// entry leaves the descriptor to its caller.
func (r *frameReader) entry(step Step) (e Entry, leg bool) {
	e.Socket = r.number(8)
	has := parts(r.number(2))
	if !step.fits(has) || e.Socket == 0 {
		r.fail(fmt.Errorf("step %d cannot have socket %d with parts %#x", step, e.Socket, has))
	}
	e.HasFD, e.Declined, e.InPlace, e.KeepAlive = has&hasFD != 0, has&hasReason != 0, has&inPlace != 0, has&keepAlive != 0
	if has&hasEpoch != 0 {
		e.Epoch = uint32(r.number(4))
	}
	if has&hasEnds != 0 {
		e.Client, e.Service = r.address(), r.address()
	}
	if has&hasService != 0 {
		e.GroupService = r.address()
	}
	if has&hasCargo != 0 {
		e.Cargo = r.cargo()
	}
	if has&hasTicket != 0 {
		e.Ticket = r.ticket()
	}
	if e.Declined {
		if e.Reason = string(r.take(r.number(4))); !utf8.ValidString(e.Reason) { // it could not be passed on
			r.fail(errors.New("a reason is not UTF-8"))
		}
	}
	if r.left--; r.left == 0 && len(r.rest) > 0 {
		r.fail(fmt.Errorf("%d bytes follow its last entry", len(r.rest)))
	}
	return e, has&isLeg != 0
}

func (r *frameReader) cargo() *Cargo {
	if len(r.cargoes) == 0 {
		r.cargoes = make([]Cargo, r.left)
	}
	c := &r.cargoes[0]
	r.cargoes = r.cargoes[1:]
	if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(r.take(r.number(4)), c); err != nil {
		r.fail(err)
	}
	return c
}

func (r *frameReader) ticket() []byte {
	t := r.take(r.number(4))
	if len(t) > cap(r.tickets)-len(r.tickets) {
		r.tickets = make([]byte, 0, min(len(t)*r.left, len(t)+len(r.rest)))
	}
	start := len(r.tickets)
	r.tickets = append(r.tickets, t...)
	return r.tickets[start:len(r.tickets):len(r.tickets)]
}
