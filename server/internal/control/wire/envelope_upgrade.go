package wire

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A fleet below wire version 4 may have agents that take no streams. Its messages go by gRPC, in an Envelope.

// Deliver sends messages to the agent at addr, each as soon as it comes. It returns nil if all have arrived.
func (p *Pool) Deliver(ctx context.Context, addr netip.Addr, messages iter.Seq[*Envelope]) error {
	return p.Call(addr, func(c grpc.ClientConnInterface) error {
		stream, err := NewAgentClient(c).Deliver(ctx)
		if err != nil {
			return err
		}
		for env := range messages {
			if err := stream.Send(env); errors.Is(err, io.EOF) {
				break // the answer says why
			} else if err != nil {
				return err
			}
		}
		_, err = stream.CloseAndRecv()
		return err
	})
}

// EncodeMessage is the inverse of [DecodeMessage].
func EncodeMessage(m handoff.Message) *Envelope {
	env := &Envelope{From: EncodePeer(m.From), To: EncodePeer(m.To), Id: uint64(m.ID)}
	switch b := m.Body.(type) {
	case handoff.Offer:
		env.Receipts = !b.NoReceipt
		services, openPorts := encodeServices(b.Services)
		env.Body = &Envelope_Offer{&Offer{
			Claims: encodeClaims(b.Claims), FollowUp: b.FollowUp, Patient: b.Patient, AllServices: b.AllServices,
			Demand: each(b.Demand, encodeDemand), Services: services, OpenPorts: openPorts,
		}}
	case handoff.Admit:
		env.Body, env.Floor, env.ExtraNs = &Envelope_Admit{uint64(b.Handoff)}, uint32(b.Floor), int64(b.Extra)
		env.Room, env.Receipts = uint32(b.Room), !b.NoReceipt
	case handoff.Refuse:
		env.Body = &Envelope_Refuse{&Refuse{Reason: EncodeReason(b.Reason), Owner: b.Owner.AsSlice(), Epoch: uint32(b.Epoch), Disowned: b.Disowned}}
	case handoff.Prepare:
		env.Body = &Envelope_Prepare{encodePrepare(b)}
	case handoff.Vote:
		env.Body = &Envelope_Vote{&Vote{
			Refused: each(b.Refused, func(r handoff.Refusal) *Refusal {
				return &Refusal{Flow: encodeFlow(r.Flow), Reason: EncodeReason(r.Reason)}
			}),
		}}
	case handoff.Decision:
		env.Body = &Envelope_Commit{b.Commit}
	case handoff.Ack:
		env.Body = &Envelope_Ack{&Empty{}}
	case handoff.Receipt:
		env.Body = &Envelope_Receipt{&Receipt{Served: uint32(b.Served), Ended: uint32(b.Ended), Unconfirmed: uint32(b.Unconfirmed), Why: EncodeReason(b.Why)}}
	case handoff.Query:
		env.Body = &Envelope_Query{&Empty{}}
	case handoff.Recall:
		env.Body = &Envelope_Recall{encodeClaims([]steering.Claim{b.Claim})}
	case handoff.List:
		env.Body = &Envelope_List{&List{
			Claim: encodeClaims([]steering.Claim{b.Claim}), Superseded: each(b.Superseded, encodeFlow), Rivals: each(b.Rivals, encodeFlow),
		}}
	case handoff.Held:
		env.Body = &Envelope_Held{&Held{
			Claim: encodeClaims([]steering.Claim{b.Claim}), Reclaim: b.Reclaim, Flows: each(b.Flows, encodeHeldFlow), Ended: each(b.Ended, encodeEnded),
		}}
	}
	return env
}

func encodeHeldFlow(h handoff.HeldFlow) *HeldFlow {
	return &HeldFlow{Flow: encodeFlow(h.Flow), State: uint32(h.State), AgeNs: int64(h.Age), Hearing: uint32(h.Hearing), Oldest: h.Oldest}
}

func encodeConn(c handoff.Conn) *Conn {
	out := &Conn{Flows: encodeFlow(c.Flow), Epoch: uint32(c.Epoch), Snapshot: c.Snapshot, Wildcard: c.Wildcard}
	for _, leg := range c.Legs {
		out.Flows = append(out.Flows, encodeFlow(leg)...)
	}
	if c.Service.IsValid() {
		out.Service = c.Service.String()
	}
	return out
}

func encodePrepare(p handoff.Prepare) *Prepare {
	return &Prepare{
		WaitedNs: int64(p.Waited),
		Conns:    each(p.Conns, encodeConn),
		Stragglers: each(p.Stragglers, func(s handoff.Straggler) *Straggler {
			return &Straggler{Flow: encodeFlow(s.Flow), Epoch: uint32(s.Epoch), Holder: s.Holder.AsSlice()}
		}),
		Quiet: each(p.Quiet, func(q handoff.Quiet) *Quiet {
			return &Quiet{Bucket: uint32(q.Bucket), Holders: each(q.Holders, EncodePeer)}
		}),
		Ended: each(p.Ended, encodeEnded), Earlier: each(p.Earlier, encodeEnded), Openings: each(p.Openings, encodeOpening),
	}
}

func encodeOpening(o steering.Opening) *Opening {
	terms, _ := binary.Append(nil, binary.BigEndian, o.Terms) // every field has a fixed size
	return &Opening{Flow: encodeFlow(o.Flow), Terms: terms}
}

func encodeEnded(e handoff.Ended) *Ended {
	return &Ended{Flow: encodeFlow(e.Flow), ForNs: int64(e.For), Seq: e.Seq, Ack: e.Ack, Clock: e.Clock}
}

func encodeFlow(f steering.Flow) []byte {
	key := f.Key()
	return key[:]
}

// DecodeMessage checks and decodes a message for a fleet with this many buckets.
func DecodeMessage(env *Envelope, buckets uint32) (handoff.Message, error) {
	d := &decoder{buckets: buckets}
	m := handoff.Message{From: d.peer(env.GetFrom()), To: d.peer(env.GetTo()), ID: handoff.ID(env.GetId())}
	d.check(m.From.Incarnation != 0, "the sender has no incarnation")
	switch b := env.GetBody().(type) {
	case *Envelope_Offer:
		m.Body = handoff.Offer{
			Claims: d.claims(b.Offer.GetClaims()), FollowUp: b.Offer.GetFollowUp(), Patient: b.Offer.GetPatient(), AllServices: b.Offer.GetAllServices(),
			Demand: each(b.Offer.GetDemand(), d.demand), Services: d.services(b.Offer.GetServices(), b.Offer.GetOpenPorts()), NoReceipt: !env.GetReceipts(),
		}
	case *Envelope_Admit:
		m.Body = handoff.Admit{
			Handoff: handoff.ID(b.Admit), Floor: d.epoch(env.GetFloor()), Extra: time.Duration(env.GetExtraNs()), Room: int(env.GetRoom()),
			NoReceipt: !env.GetReceipts(),
		}
	case *Envelope_Refuse:
		m.Body = d.refuse(b.Refuse)
	case *Envelope_Prepare:
		m.Body = d.prepare(b.Prepare)
	case *Envelope_Vote:
		m.Body = handoff.Vote{Refused: each(b.Vote.GetRefused(), func(r *Refusal) handoff.Refusal {
			return handoff.Refusal{Flow: d.flow(r.GetFlow()), Reason: d.refusal(r.GetReason())}
		})}
	case *Envelope_Commit:
		m.Body = handoff.Decision{Commit: b.Commit}
	case *Envelope_Ack:
		m.Body = handoff.Ack{}
	case *Envelope_Receipt:
		r := b.Receipt
		m.Body = handoff.Receipt{Served: int(r.GetServed()), Ended: int(r.GetEnded()), Unconfirmed: int(r.GetUnconfirmed()), Why: DecodeReason(r.GetWhy())}
	case *Envelope_Query:
		m.Body = handoff.Query{}
	case *Envelope_Recall:
		m.Body = handoff.Recall{Claim: d.claim("recall", b.Recall)}
	case *Envelope_List:
		m.Body = handoff.List{
			Claim:      d.claim("request for a list", b.List.GetClaim()),
			Superseded: each(b.List.GetSuperseded(), d.flow), Rivals: each(b.List.GetRivals(), d.flow),
		}
	case *Envelope_Held:
		m.Body = handoff.Held{
			Claim: d.claim("list", b.Held.GetClaim()), Reclaim: b.Held.GetReclaim(),
			Flows: each(b.Held.GetFlows(), d.heldFlow), Ended: each(b.Held.GetEnded(), d.ended),
		}
	default:
		d.check(false, "it has no body that this version knows")
	}
	return m, d.result("message")
}

func (d *decoder) conn(in *Conn) handoff.Conn {
	const size = len(steering.FlowKey{})
	flows := in.GetFlows()
	if d.check(len(flows) >= size && len(flows) <= (1+handoff.MaxLegs)*size, "a flow of %d bytes", len(flows)); d.err != nil {
		return handoff.Conn{}
	}
	c := handoff.Conn{Flow: d.flow(flows[:size]), Epoch: steering.Epoch(in.GetEpoch()), Snapshot: in.GetSnapshot(), Wildcard: in.GetWildcard()}
	for leg := range slices.Chunk(flows[size:], size) {
		c.Legs = append(c.Legs, d.flow(leg))
	}
	d.check(c.Service.UnmarshalText([]byte(in.GetService())) == nil, "a service that is no address and port")
	return c
}

func (d *decoder) prepare(p *Prepare) handoff.Prepare {
	return handoff.Prepare{
		Waited: d.duration(p.GetWaitedNs()),
		Conns:  each(p.GetConns(), d.conn),
		Stragglers: each(p.GetStragglers(), func(s *Straggler) handoff.Straggler {
			return handoff.Straggler{Flow: d.flow(s.GetFlow()), Epoch: steering.Epoch(s.GetEpoch()), Holder: d.addr(s.GetHolder())}
		}),
		Quiet: each(p.GetQuiet(), func(q *Quiet) handoff.Quiet {
			return handoff.Quiet{Bucket: d.bucket(q.GetBucket()), Holders: each(q.GetHolders(), d.peer)}
		}),
		Ended: each(p.GetEnded(), d.ended), Earlier: each(p.GetEarlier(), d.ended), Openings: each(p.GetOpenings(), d.opening),
	}
}

func (d *decoder) opening(in *Opening) steering.Opening {
	o := steering.Opening{Flow: d.flow(in.GetFlow())}
	_, err := binary.Decode(in.GetTerms(), binary.BigEndian, &o.Terms)
	d.check(err == nil && o.Sent <= 0 && o.Sent > -time.Hour, "a handshake that is cut short, or of an impossible age")
	return o
}

func (d *decoder) ended(e *Ended) handoff.Ended {
	last := steering.LastAck{Seq: e.GetSeq(), Ack: e.GetAck(), Clock: e.GetClock()}
	return handoff.Ended{Flow: d.flow(e.GetFlow()), For: d.duration(e.GetForNs()), LastAck: last}
}

func (d *decoder) heldFlow(h *HeldFlow) handoff.HeldFlow {
	d.check(h.GetState() <= uint32(handoff.TimeWait), "a socket in state %d", h.GetState())
	return handoff.HeldFlow{
		Flow: d.flow(h.GetFlow()), State: handoff.KernelState(h.GetState()), Age: d.age(h.GetAgeNs()),
		Hearing: handoff.Hearing(h.GetHearing()), Oldest: h.GetOldest(),
	}
}

func (d *decoder) age(ns int64) time.Duration {
	d.check(ns >= 0, "an age of %d ns", ns)
	return time.Duration(ns)
}

func (d *decoder) refuse(r *Refuse) handoff.Refuse {
	refuse := handoff.Refuse{Reason: d.refusal(r.GetReason()), Epoch: d.epoch(r.GetEpoch()), Disowned: r.GetDisowned()}
	if len(r.GetOwner()) > 0 {
		refuse.Owner = d.addr(r.GetOwner())
	}
	return refuse
}

// refusal insists on a code, since a zero reason would be taken for consent.
func (d *decoder) refusal(in *Reason) reason.Reason {
	why := DecodeReason(in)
	d.check(why.Given(), "a refusal without a reason")
	return why
}

func (d *decoder) claim(what string, in *Claims) steering.Claim {
	claims := d.claims(in)
	if d.check(len(claims) == 1, "a %s of %d buckets", what, len(claims)); d.err != nil {
		return steering.Claim{}
	}
	return claims[0]
}

func (d *decoder) duration(ns int64) time.Duration {
	d.check(ns >= 0 && time.Duration(ns) <= time.Hour, "a duration of %d ns", ns)
	return time.Duration(ns)
}

func (d *decoder) flow(b []byte) steering.Flow {
	var key steering.FlowKey
	d.check(len(b) == len(key), "a flow of %d bytes", len(b))
	copy(key[:], b)
	return key.Flow()
}
