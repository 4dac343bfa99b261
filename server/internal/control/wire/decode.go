package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A decoder keeps its first complaint, so that its callers need not check each field.
type decoder struct {
	buckets uint32
	err     error
}

func (d *decoder) check(ok bool, format string, args ...any) {
	if !ok && d.err == nil {
		d.err = fmt.Errorf(format, args...)
	}
}

func (d *decoder) result(what string) error {
	if d.err != nil {
		return fmt.Errorf("malformed %s: %w", what, d.err)
	}
	return nil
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

// DecodeHoldings checks and decodes holdings for a fleet with this many buckets.
func DecodeHoldings(in *Holdings, buckets uint32) (steering.Holdings, error) {
	d := &decoder{buckets: buckets}
	h := steering.Holdings{Owner: d.peer(in.GetOwner()), Claims: d.claims(in.GetClaims()), Expected: d.claims(in.GetExpected())}
	h.Inherited, h.CommittedAt = d.claims(in.GetInherited()), in.GetCommittedAt()
	h.Commits = each(in.GetCommits(), func(c *StoredCommit) steering.Commit {
		return steering.Commit{Target: d.peer(c.GetTarget()), ID: c.GetId()}
	})
	for _, group := range in.GetIntents() {
		target := d.peer(group.GetTarget())
		for _, c := range d.claims(group.GetClaims()) {
			h.Intents = append(h.Intents, steering.Intent{Claim: c, Target: target, Committed: group.GetCommitted()})
		}
	}
	for _, b := range in.GetWithStragglers() {
		h.WithStragglers = append(h.WithStragglers, d.bucket(b))
	}
	return h, d.result("holdings")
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

func (d *decoder) demand(in *Demand) handoff.Demand {
	d.check(in.GetPort() <= math.MaxUint16, "port %d", in.GetPort())
	vip, ok := netip.AddrFromSlice(in.GetVip())
	d.check(ok || len(in.GetVip()) == 0, "a VIP of %d bytes", len(in.GetVip()))
	return handoff.Demand{Port: uint16(in.GetPort()), Conns: int(in.GetConns()), VIP: vip, User: in.GetUser(), Bound: in.GetBound(), Wildcard: in.GetWildcard()}
}

func (d *decoder) claims(in *Claims) []steering.Claim {
	buckets, epochs := in.GetBuckets(), in.GetEpochs()
	if d.check(len(buckets) == len(epochs), "%d buckets with %d epochs", len(buckets), len(epochs)); d.err != nil || len(buckets) == 0 {
		return nil
	}
	claims := make([]steering.Claim, len(buckets))
	for i, b := range buckets {
		claims[i] = steering.Claim{Bucket: d.bucket(b), Epoch: d.epoch(epochs[i])}
	}
	return claims
}

func (d *decoder) claim(what string, in *Claims) steering.Claim {
	claims := d.claims(in)
	if d.check(len(claims) == 1, "a %s of %d buckets", what, len(claims)); d.err != nil {
		return steering.Claim{}
	}
	return claims[0]
}

func (d *decoder) bucket(b uint32) steering.Bucket {
	if b >= d.buckets {
		d.check(false, "bucket %d in a fleet of %d", b, d.buckets)
	}
	return steering.Bucket(b)
}

func (d *decoder) epoch(e uint32) steering.Epoch {
	if steering.Epoch(e) > steering.MaxEpoch {
		d.check(false, "epoch %d is out of range", e)
	}
	return steering.Epoch(e)
}

func (d *decoder) duration(ns int64) time.Duration {
	d.check(ns >= 0 && time.Duration(ns) <= time.Hour, "a duration of %d ns", ns)
	return time.Duration(ns)
}

func (d *decoder) peer(p *Peer) steering.Peer {
	return steering.Peer{Addr: d.addr(p.GetAddr()), Incarnation: p.GetIncarnation()}
}

func (d *decoder) addr(b []byte) netip.Addr {
	addr, _ := netip.AddrFromSlice(b)
	d.check(addr.Is4() && !addr.IsUnspecified(), "%v is not a gateway's address", addr)
	return addr
}

func (d *decoder) flow(b []byte) steering.Flow {
	var key steering.FlowKey
	d.check(len(b) == len(key), "a flow of %d bytes", len(b))
	copy(key[:], b)
	return key.Flow()
}
