package wire

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A message is flat: its fields follow one another, with no names. Each function here lists those
// of one type, and a [codec] either writes or reads them, so the two directions cannot differ.

// AppendMessage is the inverse of [ParseMessage].
func AppendMessage(to []byte, m handoff.Message) []byte {
	c := &codec{bytes: to}
	c.message(&m)
	return c.bytes
}

// ParseMessage checks and decodes a message for a fleet with this many buckets. Its snapshots are slices of from.
func ParseMessage(from []byte, buckets uint32) (m handoff.Message, _ error) {
	c := &codec{decoder: decoder{buckets: buckets}, bytes: from, reading: true}
	c.message(&m)
	c.check(m.From.Incarnation != 0, "the sender has no incarnation")
	c.check(len(c.bytes) == 0, "it goes on past its last field")
	return m, c.result("message")
}

func (c *codec) message(m *handoff.Message) {
	c.peer(&m.From)
	c.peer(&m.To)
	number(c, &m.ID)
	c.check(body(c, m, 1, (*codec).offer) ||
		body(c, m, 2, (*codec).admit) ||
		body(c, m, 3, (*codec).refuse) ||
		body(c, m, 4, (*codec).prepare) ||
		body(c, m, 5, func(c *codec, v *handoff.Vote) { list(c, &v.Refused, (*codec).refusal) }) ||
		body(c, m, 6, func(c *codec, d *handoff.Decision) { c.flag(&d.Commit) }) ||
		body(c, m, 7, func(*codec, *handoff.Ack) {}) ||
		body(c, m, 8, (*codec).receipt) ||
		body(c, m, 9, func(*codec, *handoff.Query) {}) ||
		body(c, m, 10, func(c *codec, r *handoff.Recall) { c.claim(&r.Claim) }) ||
		body(c, m, 11, (*codec).list) ||
		body(c, m, 12, (*codec).held),
		"it has no body that this version knows")
}

// body reports whether m's is a B, which begins with the byte kind.
func body[B handoff.Body](c *codec, m *handoff.Message, kind byte, fields func(*codec, *B)) bool {
	have, is := m.Body.(B)
	if c.reading {
		is = len(c.bytes) > 0 && c.bytes[0] == kind
	}
	if !is {
		return false
	}
	b := new(have)
	number(c, &kind)
	if fields(c, b); c.reading {
		m.Body = *b
	}
	return true
}

func (c *codec) offer(o *handoff.Offer) {
	list(c, &o.Claims, (*codec).claim)
	list(c, &o.Demand, (*codec).demand)
	list(c, &o.Services, (*codec).demand)
	c.flag(&o.FollowUp, &o.Patient, &o.AllServices, &o.NoReceipt, &o.More)
}

func (c *codec) demand(d *handoff.Demand) {
	number(c, &d.Port)
	c.count(&d.Conns)
	c.anyAddr(&d.VIP)
	c.text(&d.User)
	c.flag(&d.Bound, &d.Wildcard, &d.Open)
}

func (c *codec) admit(a *handoff.Admit) {
	number(c, &a.Handoff)
	c.epoch(&a.Floor)
	number(c, &a.Extra)
	c.count(&a.Room)
	c.flag(&a.NoReceipt)
}

func (c *codec) refuse(r *handoff.Refuse) {
	c.objection(&r.Reason)
	if c.anyAddr(&r.Owner); r.Owner.IsValid() {
		c.checkGateway(r.Owner)
	}
	c.epoch(&r.Epoch)
	c.flag(&r.Disowned)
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
	c.blob(&conn.Snapshot)
	list(c, &conn.Legs, (*codec).flow)
	c.check(len(conn.Legs) <= handoff.MaxLegs, "a client with too many legs")
	c.addrPort(&conn.Service)
	c.flag(&conn.Wildcard)
}

func (c *codec) straggler(s *handoff.Straggler) {
	c.flow(&s.Flow)
	number(c, &s.Epoch)
	c.gateway(&s.Holder)
}

func (c *codec) ended(e *handoff.Ended) {
	c.flow(&e.Flow)
	c.duration(&e.For)
	number(c, &e.Seq)
	number(c, &e.Ack)
	number(c, &e.Clock)
}

func (c *codec) quiet(q *handoff.Quiet) {
	c.bucket(&q.Bucket)
	list(c, &q.Holders, (*codec).peer)
}

func (c *codec) opening(o *steering.Opening) {
	if c.flow(&o.Flow); c.reading {
		_, err := binary.Decode(c.take(uint64(binary.Size(o.Terms))), binary.BigEndian, &o.Terms)
		c.check(err == nil && o.Sent <= 0 && o.Sent > -time.Hour, "a handshake that is cut short, or of an impossible age")
	} else {
		c.bytes, _ = binary.Append(c.bytes, binary.BigEndian, o.Terms) // every field has a fixed size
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
	c.flag(&h.Reclaim)
}

func (c *codec) heldFlow(h *handoff.HeldFlow) {
	c.flow(&h.Flow)
	atMost(c, &h.State, uint64(handoff.TimeWait), "a socket in state %d")
	atMost(c, &h.Age, math.MaxInt64, "an age of %d ns")
	number(c, &h.Hearing)
	c.flag(&h.Oldest)
}

func (c *codec) claim(claim *steering.Claim) {
	c.bucket(&claim.Bucket)
	c.epoch(&claim.Epoch)
}

func (c *codec) peer(p *steering.Peer) {
	c.gateway(&p.Addr)
	number(c, &p.Incarnation)
}
