package wire

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/flat"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/core/version"
)

// A message is flat: its fields follow one another, with no names. Each function here lists those
// of one type, and a [codec] either writes or reads them, so the two directions cannot differ.

// AppendMessage is the inverse of [ParseMessage].
func AppendMessage(to []byte, m handoff.Message) []byte {
	return appendMessage(to, m, version.Wire.Newest)
}

func appendMessage(to []byte, m handoff.Message, agreed uint32) []byte {
	c := &codec{Coder: flat.Writer(to), agreed: agreed}
	c.message(&m)
	return c.Written()
}

// ParseMessage checks and decodes a message for a fleet with this many buckets. Its snapshots are slices of from.
func ParseMessage(from []byte, buckets uint32) (handoff.Message, error) {
	return parseMessage(from, buckets, version.Wire.Newest)
}

func parseMessage(from []byte, buckets, agreed uint32) (m handoff.Message, _ error) {
	c := &codec{flat.Reader(from), decoder{buckets: buckets}, agreed}
	c.message(&m)
	c.check(m.From.Incarnation != 0, "the sender has no incarnation")
	if c.Flawed() || c.err == nil { // what it has made of the zeros after a flaw says nothing
		c.err = c.End()
	}
	return m, c.result("message")
}

// bodies are numbered from 1, in this order.
var bodies = []bodyCodec{
	bodyOf((*codec).offer),
	bodyOf((*codec).admit),
	bodyOf((*codec).refuse),
	bodyOf((*codec).prepare),
	bodyOf(func(c *codec, v *handoff.Vote) { list(c, &v.Refused, (*codec).refusal) }),
	bodyOf(func(c *codec, d *handoff.Decision) { c.Bools(&d.Commit) }),
	bodyOf(func(*codec, *handoff.Ack) {}),
	bodyOf((*codec).receipt),
	bodyOf(func(*codec, *handoff.Query) {}),
	bodyOf(func(c *codec, r *handoff.Recall) { c.claim(&r.Claim) }),
	bodyOf((*codec).list),
	bodyOf((*codec).held),
}

type bodyCodec struct {
	is   func(handoff.Body) bool
	code func(*codec, handoff.Body) handoff.Body
}

func bodyOf[B handoff.Body](fields func(*codec, *B)) bodyCodec {
	return bodyCodec{
		is: func(body handoff.Body) bool { _, is := body.(B); return is },
		code: func(c *codec, body handoff.Body) handoff.Body {
			b, _ := body.(B)
			fields(c, &b)
			return b
		},
	}
}

// message is given a copy.
func (c *codec) message(m *handoff.Message) {
	c.peer(&m.From)
	c.peer(&m.To)
	number(c, &m.ID)
	kind := uint8(1 + slices.IndexFunc(bodies, func(b bodyCodec) bool { return b.is(m.Body) }))
	if c.Uint8s(&kind); kind == 0 || int(kind) > len(bodies) {
		c.check(false, "it has no body that this version knows")
		return
	}
	m.Body = bodies[kind-1].code(c, m.Body)
}

func (c *codec) offer(o *handoff.Offer) {
	list(c, &o.Claims, (*codec).claim)
	list(c, &o.Demand, (*codec).demand)
	list(c, &o.Services, (*codec).demand)
	c.Bools(&o.FollowUp, &o.Patient, &o.AllServices, new(bool), &o.More) // the fourth is unused
}

func (c *codec) demand(d *handoff.Demand) {
	number(c, &d.Port)
	c.count(&d.Conns)
	c.anyAddr(&d.VIP)
	c.String(&d.User)
	c.Bools(&d.Bound, &d.Wildcard, &d.Open)
	if c.since(5) {
		number(c, &d.Routes)
	}
}

func (c *codec) admit(a *handoff.Admit) {
	number(c, &a.Handoff)
	c.epoch(&a.Floor)
	number(c, &a.Extra)
	c.count(&a.Room)
	c.Bools(new(bool)) // unused
}

func (c *codec) refuse(r *handoff.Refuse) {
	c.objection(&r.Reason)
	if c.anyAddr(&r.Owner); r.Owner.IsValid() {
		c.checkGateway(r.Owner)
	}
	c.epoch(&r.Epoch)
	c.Bools(&r.Disowned)
}

func (c *codec) prepare(p *handoff.Prepare) {
	c.duration(&p.Waited)
	list(c, &p.Conns, (*codec).conn)
	list(c, &p.Stragglers, (*codec).straggler)
	list(c, &p.Ended, (*codec).ended)
	list(c, &p.Earlier, (*codec).ended)
	list(c, &p.Quiet, (*codec).quiet)
	list(c, &p.Openings, (*codec).opening)
}

func (c *codec) conn(conn *handoff.Conn) {
	c.flow(&conn.Flow)
	number(c, &conn.Epoch)
	c.Bytes(&conn.Snapshot)
	list(c, &conn.Legs, (*codec).flow)
	c.check(len(conn.Legs) <= handoff.MaxLegs, "a client with too many legs")
	c.AddrPort(&conn.Service)
	c.Bools(&conn.Wildcard)
}

func (c *codec) straggler(s *handoff.Straggler) {
	c.flow(&s.Flow)
	number(c, &s.Epoch)
	c.gateway(&s.Holder)
}

func (c *codec) ended(e *handoff.Ended) {
	c.flow(&e.Flow)
	c.duration(&e.For)
	c.Uint32s(&e.Seq, &e.Ack, &e.Clock)
}

func (c *codec) quiet(q *handoff.Quiet) {
	c.bucket(&q.Bucket)
	list(c, &q.Holders, (*codec).peer)
}

func (c *codec) opening(o *steering.Opening) {
	c.flow(&o.Flow)
	terms, _ := binary.Append(nil, binary.BigEndian, o.Terms) // every field has a fixed size
	if terms = c.fixed(terms, len(terms)); c.Reading() {
		_, err := binary.Decode(terms, binary.BigEndian, &o.Terms)
		c.check(err == nil && o.Sent <= 0 && o.Sent > -time.Hour, "a handshake that is cut short, or of an impossible age")
	}
}

func (c *codec) refusal(r *handoff.Refusal) {
	c.flow(&r.Flow)
	c.objection(&r.Reason)
}

func (c *codec) receipt(r *handoff.Receipt) {
	c.count(&r.Served)
	c.count(&r.Ended)
	c.count(&r.Unconfirmed)
	c.reason(&r.Why)
}

func (c *codec) list(l *handoff.List) {
	c.claim(&l.Claim)
	list(c, &l.Superseded, (*codec).flow)
	list(c, &l.Rivals, (*codec).flow)
}

func (c *codec) held(h *handoff.Held) {
	c.claim(&h.Claim)
	list(c, &h.Flows, (*codec).heldFlow)
	list(c, &h.Ended, (*codec).ended)
	c.Bools(&h.Reclaim)
}

func (c *codec) heldFlow(h *handoff.HeldFlow) {
	c.flow(&h.Flow)
	atMost(c, &h.State, uint64(handoff.TimeWait), "a socket in state %d")
	atMost(c, &h.Age, math.MaxInt64, "an age of %d ns")
	number(c, &h.Hearing)
	c.Bools(&h.Oldest, &h.Answered)
}

func (c *codec) claim(claim *steering.Claim) {
	c.bucket(&claim.Bucket)
	c.epoch(&claim.Epoch)
}

func (c *codec) peer(p *steering.Peer) {
	c.gateway(&p.Addr)
	number(c, &p.Incarnation)
}
